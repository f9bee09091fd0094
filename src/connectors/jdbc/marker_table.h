#pragma once

#include <optional>
#include <string>

#include "connectors/jdbc/postgres_table.h"
#include "connectors/sink_committer.h"

namespace lockstep {

struct JdbcSinkOptions : JdbcOptions {
  std::string marker_table_name;  // It needs no quotes, and is in the schema of the sink's table.
  TableId table_id = 0;  // Tells apart the units of several declared tables that name one table of the database.
};

// The row of one sink table in the marker table.
struct MarkerRow {
  std::string job_id;
  uint64_t destination_id = 0;
  int64_t version = 0;                   // Each update increments it.
  CheckpointIdentity last_checkpoint;    // No later checkpoint has begun to publish rows.
  uint64_t published_checkpoint_id = 0;  // All units up to it are visible, and the unit table no longer lists them.
  std::string marker_json;

  PublishedMarker ParseMarker() const;
};

// The two tables that make a sink exactly once (docs/postgresql.md). The marker table has the sink's MarkerRow, which
// changes by compare-and-swap in one statement, so that a paused process holds no lock on it. The unit table lists
// the published parts of OutputUnits.
//
// Invariant: the rows of a part are visible if and only if the unit table lists it or the MarkerRow covers it.
//
// Calls block and throw as those of PostgresConnection do. `options` must outlive the object. Not thread-safe.
class MarkerTable {
 public:
  explicit MarkerTable(const JdbcSinkOptions& options, std::stop_token stop_token = {});

  PostgresConnection& connection() { return connection_; }
  const PostgresTable& sink_table() const { return sink_table_; }

  // Creates both tables and the row, unless they exist.
  void CreateRow(const std::string& job_id, uint64_t destination_id);

  std::optional<MarkerRow> FindRow();

  // Throws JobError unless the row exists and belongs to `job_id`.
  MarkerRow ReadOwnRow(const std::string& job_id);

  // Calls `update` with the result of ReadOwnRow, and stores the row if it returns true. Repeats that after a race.
  void UpdateRow(const std::string& job_id, const std::function<bool(MarkerRow& row)>& update);

  // Begins the transaction for the rows of a part of `unit`, and records the part in it. Returns false, without a
  // transaction, if the part is published. It ends the session of a stale publisher that has begun the same part.
  bool BeginPart(const PublisherOptions& publisher, const OutputUnit& unit, int part_index);

 private:
  bool HasUnitTable();
  void LockUnit(const std::vector<std::string>& unit_key, const std::function<void()>& confirm_ownership);

  const JdbcSinkOptions& options_;
  PostgresConnection connection_;
  const PostgresTable sink_table_;
  const std::string marker_table_name_;  // Both are qualified.
  const std::string unit_table_name_;
};

}  // namespace lockstep
