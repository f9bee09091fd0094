#include "connectors/jdbc/marker_table.h"

#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include "connectors/sink_errors.h"

namespace lockstep {

PublishedMarker MarkerRow::ParseMarker() const { return DecodeMarker(nlohmann::json::parse(marker_json), job_id); }

MarkerTable::MarkerTable(const JdbcSinkOptions& options, std::stop_token stop_token)
    : options_(options),
      connection_(options.endpoint, options.description, std::move(stop_token)),
      sink_table_(DescribePostgresTable(connection_, options)),
      marker_table_name_(sink_table_.schema_name + '.' + options.marker_table_name),
      unit_table_name_(marker_table_name_ + "_units") {}

bool MarkerTable::HasUnitTable() {
  return !connection_.ExecuteStatement("SELECT to_regclass($1)", {unit_table_name_})[0][0].empty();
}

// A regclass follows a table through a rename, a dump and an upgrade, but does not match a new table with its name.
void MarkerTable::CreateRow(const std::string& job_id, uint64_t destination_id) {
  if (!HasUnitTable()) {
    // Without the lock, one of two concurrent CREATE TABLE IF NOT EXISTS statements fails.
    connection_.ExecuteStatement("BEGIN");
    connection_.ExecuteStatement("SET LOCAL idle_in_transaction_session_timeout = '10s'");
    connection_.ExecuteStatement("SELECT pg_advisory_xact_lock(hashtextextended($1, 0))", {marker_table_name_});
    connection_.ExecuteStatement(
        fmt::format("CREATE TABLE IF NOT EXISTS {} (sink_table regclass PRIMARY KEY, job_id text NOT NULL, "
                    "destination_id numeric NOT NULL, version bigint NOT NULL DEFAULT 0, "
                    "last_checkpoint_id bigint NOT NULL DEFAULT 0, last_branch_id numeric NOT NULL DEFAULT 0, "
                    "published_checkpoint_id bigint NOT NULL DEFAULT 0, marker jsonb NOT NULL, "
                    "watermark bigint GENERATED ALWAYS AS ((marker ->> 'watermark')::bigint) STORED)",
                    marker_table_name_));
    connection_.ExecuteStatement(
        fmt::format("CREATE TABLE IF NOT EXISTS {} (destination_id numeric, checkpoint_id bigint, shard_index integer, "
                    "table_id integer, part_index integer, is_permanent boolean NOT NULL, "
                    "PRIMARY KEY (destination_id, checkpoint_id, shard_index, table_id, part_index))",
                    unit_table_name_));
    connection_.ExecuteStatement("COMMIT");
  }
  connection_.ExecuteStatement(
      fmt::format("INSERT INTO {} (sink_table, job_id, destination_id, marker) VALUES ($1, $2, $3, $4) "
                  "ON CONFLICT DO NOTHING",
                  marker_table_name_),
      {sink_table_.qualified_name, job_id, std::to_string(destination_id), EncodeInitialMarker(job_id).dump()});
}

std::optional<MarkerRow> MarkerTable::FindRow() {
  if (!HasUnitTable()) return std::nullopt;
  const std::vector<PostgresRow> rows = connection_.ExecuteStatement(
      fmt::format("SELECT job_id, destination_id, version, last_checkpoint_id, last_branch_id, "
                  "published_checkpoint_id, marker FROM {} WHERE sink_table = $1::regclass",
                  marker_table_name_),
      {sink_table_.qualified_name});
  if (rows.empty()) return std::nullopt;
  const PostgresRow& row = rows.front();
  return MarkerRow{.job_id = row[0],
                   .destination_id = std::stoull(row[1]),
                   .version = std::stoll(row[2]),
                   .last_checkpoint = {std::stoull(row[3]), std::stoull(row[4])},
                   .published_checkpoint_id = std::stoull(row[5]),
                   .marker_json = row[6]};
}

MarkerRow MarkerTable::ReadOwnRow(const std::string& job_id) {
  std::optional<MarkerRow> row = FindRow();
  if (!row) throw MakeMissingClaimError(fmt::format("{} or its row in {}", options_.description, marker_table_name_));
  if (row->job_id != job_id) {
    throw JobError(
        "{} belongs to another job ({}); resume that job with its store, or choose another table. To keep its rows and "
        "add this job's, delete its row from {}, or set another 'sink.marker-table' if both jobs run",
        options_.description, row->job_id, marker_table_name_);
  }
  return *std::move(row);
}

void MarkerTable::UpdateRow(const std::string& job_id, const std::function<bool(MarkerRow& row)>& update) {
  const std::string statement = fmt::format(
      "WITH updated AS (UPDATE {} SET version = version + 1, last_checkpoint_id = $4, last_branch_id = $5, "
      "published_checkpoint_id = $6, marker = $7 "
      "WHERE sink_table = $1::regclass AND destination_id = $2 AND version = $3 RETURNING 1), "
      "deleted AS (DELETE FROM {} USING updated WHERE destination_id = $2 AND checkpoint_id <= $6 AND NOT "
      "is_permanent) "
      "SELECT * FROM updated",
      marker_table_name_, unit_table_name_);
  while (true) {
    MarkerRow row = ReadOwnRow(job_id);
    if (!update(row)) return;
    LOCKSTEP_CHECK(row.published_checkpoint_id <= row.last_checkpoint.checkpoint_id,
                   "checkpoint {} of {} is published before it has begun", row.published_checkpoint_id,
                   options_.description);
    const std::vector<std::string> parameters = {sink_table_.qualified_name,
                                                 std::to_string(row.destination_id),
                                                 std::to_string(row.version),
                                                 std::to_string(row.last_checkpoint.checkpoint_id),
                                                 std::to_string(row.last_checkpoint.branch_id),
                                                 std::to_string(row.published_checkpoint_id),
                                                 row.marker_json};
    if (!connection_.ExecuteStatement(statement, parameters).empty()) return;
  }
}

// The unit table's primary key alone excludes a second publisher. This lock only identifies the session to end, which
// could otherwise block its successor for as long as its process is paused.
void MarkerTable::LockUnit(const std::vector<std::string>& unit_key, const std::function<void()>& confirm_ownership) {
  const std::vector<std::string> lock_name = {fmt::format("{}", fmt::join(unit_key, "/"))};
  if (connection_.ExecuteStatement("SELECT pg_try_advisory_xact_lock(hashtextextended($1, 0))", lock_name)[0][0] ==
      "t") {
    return;
  }
  confirm_ownership();
  connection_.ExecuteStatement(
      "SELECT pg_terminate_backend(pid) FROM pg_locks JOIN pg_stat_activity USING (pid) "
      "WHERE locktype = 'advisory' AND granted AND objsubid = 1 AND usename = current_user AND datname = "
      "current_database() "
      "AND ((classid::bigint << 32) | objid::bigint) = hashtextextended($1, 0)",
      lock_name);
  connection_.ExecuteStatement("SELECT pg_advisory_xact_lock(hashtextextended($1, 0))", lock_name);
}

bool MarkerTable::BeginPart(const PublisherOptions& publisher, const OutputUnit& unit, int part_index) {
  // A command outside a job publishes new rows under an old checkpoint id.
  const bool is_permanent = !publisher.destination_id;
  const uint64_t destination_id =
      is_permanent ? ReadOwnRow(publisher.job_id).destination_id : *publisher.destination_id;
  const std::vector<std::string> unit_key = {std::to_string(destination_id), std::to_string(unit.checkpoint_id),
                                             std::to_string(publisher.shard_index), std::to_string(options_.table_id),
                                             std::to_string(part_index)};
  connection_.ExecuteStatement("BEGIN");
  LockUnit(unit_key, publisher.confirm_ownership);
  const std::string statement =
      fmt::format("INSERT INTO {} VALUES ($1, $2, $3, $4, $5, {}) ON CONFLICT DO NOTHING RETURNING 1", unit_table_name_,
                  is_permanent);
  // The MarkerRow is read after the insertion, so it covers any entry whose deletion has let that succeed.
  if (!connection_.ExecuteStatement(statement, unit_key).empty() &&
      (is_permanent || ReadOwnRow(publisher.job_id).published_checkpoint_id < unit.checkpoint_id)) {
    return true;
  }
  connection_.ExecuteStatement("ROLLBACK");
  return false;
}

}  // namespace lockstep
