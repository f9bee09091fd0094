#include "connectors/jdbc/publisher_locks.h"

#include <fmt/ranges.h>

#include <thread>

namespace lockstep {
namespace {

constexpr std::chrono::milliseconds kPollInterval{10};
constexpr int kPollsPerHolderCheck = 100;

bool TryLock(PostgresConnection& connection, const std::string& lock_name) {
  return connection.ExecuteStatement("SELECT pg_try_advisory_xact_lock(hashtextextended($1, 0))", {lock_name})[0][0] ==
         "t";
}

// Ends the user's sessions that hold an advisory lock whose row in pg_locks meets `condition`.
void EndLockHolders(PostgresConnection& connection, std::string_view condition,
                    const std::vector<std::string>& parameters, const PublisherOptions& publisher) {
  publisher.confirm_ownership();
  // A default role of the user has no right to end the user's sessions.
  connection.ExecuteStatement("SAVEPOINT before_role_change");
  connection.ExecuteStatement("SET LOCAL ROLE NONE");
  connection.ExecuteStatement(
      fmt::format("SELECT pg_terminate_backend(pid) FROM pg_locks JOIN pg_stat_activity USING (pid) "
                  "WHERE locktype = 'advisory' AND granted AND usename = session_user "
                  "AND datname = current_database() AND {}",
                  condition),
      parameters);
  connection.ExecuteStatement("ROLLBACK TO before_role_change");
}

}  // namespace

void LockUnit(PostgresConnection& connection, const std::vector<std::string>& unit_key,
              const PublisherOptions& publisher) {
  const std::string lock_name = fmt::format("{}", fmt::join(unit_key, "/"));
  if (TryLock(connection, lock_name)) return;
  EndLockHolders(connection, "objsubid = 1 AND ((classid::bigint << 32) | objid::bigint) = hashtextextended($1, 0)",
                 {lock_name}, publisher);
  connection.ExecuteStatement("SELECT pg_advisory_xact_lock(hashtextextended($1, 0))", {lock_name});
}

void LockDestination(PostgresConnection& connection, uint64_t destination_id, const PublisherOptions& publisher) {
  // A shared lock with two keys tells the attempt of each session, also among copies of the job. A command outside a
  // job has none.
  const bool has_attempt = publisher.attempt_id != 0;
  const std::vector<std::string> attempt_keys = {
      std::to_string(destination_id & INT32_MAX),
      std::to_string((publisher.history.IdentifyCheckpoint(UINT64_MAX).branch_id + publisher.attempt_id) & INT32_MAX)};
  if (has_attempt) connection.ExecuteStatement("SELECT pg_advisory_xact_lock_shared($1::int, $2::int)", attempt_keys);
  const bool ends_stale_holders =
      has_attempt &&
      connection.CanAccess({"pg_locks", "pg_lock_status()", "pg_stat_activity", "pg_stat_get_activity(int)"});
  // A blocking request would not notice that the lock has passed to a stale session.
  for (int poll_count = 1; !TryLock(connection, std::to_string(destination_id)); ++poll_count) {
    connection.CheckStopRequest();
    if (ends_stale_holders && poll_count % kPollsPerHolderCheck == 0) {
      // pg_stat_activity otherwise keeps the sessions of its first use in the transaction.
      connection.ExecuteStatement("SELECT pg_stat_clear_snapshot()");
      EndLockHolders(connection, "objsubid = 2 AND classid = $1::oid AND objid <> $2::oid", attempt_keys, publisher);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace lockstep
