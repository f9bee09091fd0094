#pragma once

#include <string>
#include <vector>

#include "connectors/jdbc/postgres_connection.h"
#include "connectors/sink_committer.h"

// The advisory locks of a sink's transactions. A paused process keeps its locks, so a waiting publisher ends the
// session of a stale one. The functions need an open transaction, and block and throw as PostgresConnection does.
namespace lockstep {

// Identifies the session that writes the part with `unit_key`. The unit table's primary key alone excludes a second
// one.
void LockUnit(PostgresConnection& connection, const std::vector<std::string>& unit_key,
              const PublisherOptions& publisher);

// Waits until no other transaction that has called it for `destination_id` is open. Later statements see their rows.
void LockDestination(PostgresConnection& connection, uint64_t destination_id, const PublisherOptions& publisher);

}  // namespace lockstep
