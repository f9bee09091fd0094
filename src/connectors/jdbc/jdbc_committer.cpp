#include "connectors/jdbc/jdbc_committer.h"

#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <atomic>
#include <future>

#include "connectors/format_chunk_decoder.h"
#include "connectors/sink_errors.h"

namespace lockstep {
namespace {

// A unit is written in rounds of about this size, each in parts with concurrent transactions, because one session of
// the server uses one core. Changing these would change the content of the parts that a restored job publishes again.
constexpr size_t kRoundSize = size_t{8} << 20;
constexpr size_t kMinPartSize = size_t{256} << 10;
constexpr size_t kMaxPartCount = 8;

// Writes rows to the sink's table in the connection's open transaction.
class RowWriter {
 public:
  RowWriter(MarkerTable& markers, const std::vector<int>& key_columns) : connection_(markers.connection()) {
    const PostgresTable& table = markers.sink_table();
    std::vector<std::string> names;
    std::vector<std::string> key_names;
    std::vector<std::string> assignments;
    for (int index = 0; index < std::ssize(table.columns); ++index) {
      const std::string& name = names.emplace_back(table.columns[index].name);
      if (std::ranges::count(key_columns, index) != 0) {
        key_names.push_back(name);
      } else {
        assignments.push_back(fmt::format("{0} = EXCLUDED.{0}", name));
      }
    }
    table_name_ = table.qualified_name;
    column_list_ = fmt::format("{}", fmt::join(names, ", "));
    if (key_names.empty()) return;
    index_check_statement_ = fmt::format("EXPLAIN INSERT INTO {} DEFAULT VALUES ON CONFLICT ({}) DO NOTHING",
                                         table.qualified_name, fmt::join(key_names, ", "));
    // One statement must not update a row twice, so it takes the last row of each key.
    upsert_statement_ = fmt::format(
        "INSERT INTO {0} ({1}) SELECT DISTINCT ON ({2}) {1} FROM {3} ORDER BY {2}, _lockstep_row_number DESC "
        "ON CONFLICT ({2}) DO {4} {5}",
        table.qualified_name, fmt::join(names, ", "), fmt::join(key_names, ", "), kStagingTable,
        assignments.empty() ? "NOTHING" : "UPDATE SET", fmt::join(assignments, ", "));
  }

  void WriteRows(std::string_view lines) {
    if (upsert_statement_.empty()) return CopyRows(table_name_, lines);
    connection_.ExecuteStatement(
        fmt::format("CREATE TEMPORARY TABLE {} ON COMMIT DROP AS SELECT {} FROM {} WITH NO DATA", kStagingTable,
                    column_list_, table_name_));
    connection_.ExecuteStatement(fmt::format(
        "ALTER TABLE {} ADD _lockstep_row_number bigint GENERATED ALWAYS AS IDENTITY (CACHE 100000)", kStagingTable));
    CopyRows(kStagingTable, lines);
    connection_.ExecuteStatement(upsert_statement_);
  }

  // Returns false, without an effect, if the server rejects a row, as it does one whose key exists.
  bool TryAppendRows(std::string_view lines) {
    // COPY equals an upsert only with a unique index on the key. This fails without one, and locks the table against
    // its removal until the transaction ends.
    connection_.ExecuteStatement(index_check_statement_);
    connection_.ExecuteStatement("SAVEPOINT before_append");
    try {
      CopyRows(table_name_, lines);
      return true;
    } catch (const JobError&) {
      connection_.ExecuteStatement("ROLLBACK TO before_append");
      return false;
    }
  }

 private:
  static constexpr const char* kStagingTable = "pg_temp._lockstep_rows";

  void CopyRows(std::string_view table_name, std::string_view lines) {
    connection_.CopyIn(fmt::format("COPY {} ({}) FROM STDIN", table_name, column_list_), lines);
  }

  PostgresConnection& connection_;
  std::string table_name_;
  std::string column_list_;
  std::string upsert_statement_;  // This and the next are empty without a primary key.
  std::string index_check_statement_;
};

// The rows of one partition key stay in one part, in their order.
std::vector<std::string> SplitIntoParts(std::vector<std::string> segments, size_t byte_count, bool has_partition_keys) {
  std::vector<std::string> parts(std::clamp<size_t>(byte_count / kMinPartSize, 1, kMaxPartCount));
  size_t position = 0;
  for (std::string& entry : segments) {
    const std::string segment = std::move(entry);
    for (ByteReader reader(segment); !reader.remaining().empty();) {
      const size_t index =
          has_partition_keys ? reader.ReadVarint() % parts.size() : position * parts.size() / byte_count;
      const std::string_view line = reader.ReadBytes(reader.remaining().find('\n') + 1);
      LOCKSTEP_CHECK(!line.empty(), "{} staged bytes have no line feed", reader.remaining().size());
      parts[index] += line;
      position += line.size();
    }
  }
  return parts;
}

// `writer` is a PublisherOptions or a CompletenessMarker.
void CheckHistory(const JdbcSinkOptions& sink, const MarkerRow& row, const auto& writer) {
  const bool is_ancestor = writer.history.ContainsCheckpoint(row.last_checkpoint);
  const PublishedMarker marker = row.ParseMarker();
  if (is_ancestor && !marker.ConflictsWith(writer.history, writer.baseline)) return;
  writer.confirm_ownership();  // A stale attempt does not know the branches of its successors.
  if (is_ancestor) throw MakeConflictingMarkerError(sink.description, marker);
  throw MakeDivergedHistoryError(sink.description, row.last_checkpoint);
}

// The table would hold other values than the query's, so `verify` could not tell them from wrong ones.
void CheckColumnPrecision(const JdbcSinkOptions& sink, const PostgresTable& table) {
  const auto column = std::ranges::find_if(table.columns, &PostgresColumn::rounds_values);
  if (column == table.columns.end()) return;
  const Field& field = sink.columns[column - table.columns.begin()];
  throw JobError(
      "column '{}' of {} has the type {}, which would round values of the declared type {}; give both the same number "
      "of fraction digits",
      field.name, sink.description, column->type_text, field.type.ToString());
}

// A crash of the server empties such a table, while the marker table still says that it has the rows.
void CheckTableIsLogged(const JdbcSinkOptions& sink, MarkerTable& markers) {
  const std::vector<PostgresRow> names = markers.connection().ExecuteStatement(
      "SELECT oid::regclass FROM pg_class WHERE relpersistence = 'u' AND relkind = 'r' "
      "AND oid IN (SELECT $1::regclass UNION SELECT relid FROM pg_partition_tree($1::regclass))",
      {markers.sink_table().qualified_name});
  if (names.empty()) return;
  throw JobError(
      "{0} would lose its rows in a crash of the server, because {1} is UNLOGGED; run ALTER TABLE {1} SET LOGGED",
      sink.description, names[0][0]);
}

class JdbcPublisher final : public SinkPublisher {
 public:
  JdbcPublisher(std::shared_ptr<const JdbcSinkOptions> sink, PublisherOptions options)
      : sink_(std::move(sink)), options_(std::move(options)) {}

  void Publish(const OutputUnit& unit) override {
    if (unit.segment_loaders.empty()) return;
    RecordCheckpoint(unit.checkpoint_id);
    int part_index = 0;
    std::vector<std::future<void>> previous_writes;
    const auto finish_previous_writes = [&] {
      for (std::future<void>& write : std::exchange(previous_writes, {})) write.get();
    };
    for (auto loader = unit.segment_loaders.begin(); loader != unit.segment_loaders.end();) {
      std::vector<std::string> parts;
      size_t byte_count = 0;
      for (; loader != unit.segment_loaders.end() && byte_count < kRoundSize; ++loader) {
        byte_count += parts.emplace_back((*loader)()).size();
      }
      // The upserts of a command outside a job have no partition keys.
      const bool is_divisible = unit.has_partition_keys || sink_->key_columns.empty();
      if (is_divisible) parts = SplitIntoParts(std::move(parts), byte_count, unit.has_partition_keys);
      const std::launch policy = is_divisible && parts.size() > 1 ? std::launch::async : std::launch::deferred;
      if (!sink_->key_columns.empty()) finish_previous_writes();  // The rows of one key must keep their order.
      std::vector<std::future<void>> writes;
      writes.reserve(parts.size());
      for (std::string& part : parts) {
        writes.push_back(std::async(
            policy, [&, index = part_index++, lines = std::move(part)] { PublishPart(unit, index, lines); }));
      }
      finish_previous_writes();
      previous_writes = std::move(writes);
    }
    finish_previous_writes();
  }

 private:
  void PublishPart(const OutputUnit& unit, int part_index, std::string_view lines) {
    MarkerTable markers(*sink_, options_.stop_token);
    CheckColumnPrecision(*sink_, markers.sink_table());
    if (!markers.BeginPart(options_, unit, part_index)) return;
    RowWriter writer(markers, sink_->key_columns);
    if (!expects_new_keys_ || !writer.TryAppendRows(lines)) {
      expects_new_keys_ = false;
      writer.WriteRows(lines);
    }
    markers.connection().ExecuteStatement("COMMIT");
  }

  // Of two copies of a job that have diverged, only the first to record a checkpoint publishes rows.
  void RecordCheckpoint(uint64_t checkpoint_id) const {
    MarkerTable(*sink_, options_.stop_token).UpdateRow(options_.job_id, [&](MarkerRow& row) {
      if (options_.destination_id.value_or(row.destination_id) != row.destination_id) {
        throw JobError(
            "on the node of shard {}, {} is not the table that the leader claimed; give all nodes a 'url' of the same "
            "database",
            options_.shard_index, sink_->description);
      }
      CheckHistory(*sink_, row, options_);
      if (row.last_checkpoint.checkpoint_id >= checkpoint_id) return false;
      row.last_checkpoint = options_.history.IdentifyCheckpoint(checkpoint_id);
      return true;
    });
  }

  const std::shared_ptr<const JdbcSinkOptions> sink_;
  const PublisherOptions options_;
  // The keys of a new window are rarely in the table, and COPY costs the server far less than an upsert.
  std::atomic<bool> expects_new_keys_ = !sink_->key_columns.empty();
};

class JdbcCommitter final : public SinkCommitter {
 public:
  explicit JdbcCommitter(std::shared_ptr<const JdbcSinkOptions> options) : options_(std::move(options)) {}

  ClaimedDestination Claim(const SinkClaim& claim) const override {
    MarkerTable markers(*options_);
    CheckColumnPrecision(*options_, markers.sink_table());
    CheckTableIsLogged(*options_, markers);
    if (claim.is_new) {
      // Writing no rows finds a missing privilege or unique index before the job has output.
      markers.connection().ExecuteStatement("BEGIN");
      RowWriter(markers, options_->key_columns).WriteRows("");
      markers.connection().ExecuteStatement("ROLLBACK");
      markers.CreateRow(claim.job_id, claim.proposed_id);
    }
    const MarkerRow row = markers.ReadOwnRow(claim.job_id);
    if (!claim.history.ContainsCheckpoint(row.last_checkpoint)) {
      throw MakeDivergedHistoryError(options_->description, row.last_checkpoint);
    }
    return {.id = row.destination_id,
            .has_rows = row.last_checkpoint.checkpoint_id > 0,
            .markers = {row.ParseMarker()},
            .description = options_->description};
  }

  void ValidateStaged(std::string_view staged_bytes) const override {
    const size_t offset = staged_bytes.find('\0');
    if (offset == std::string_view::npos) return;
    staged_bytes.remove_prefix(staged_bytes.rfind('\n', offset) + 1);
    throw JobError("{} cannot store a string with the character U+0000; remove it in the query. The row is: {}",
                   options_->description, QuotePayload(staged_bytes.substr(0, staged_bytes.find('\n'))));
  }

  std::unique_ptr<SinkPublisher> CreatePublisher(PublisherOptions options) const override {
    return std::make_unique<JdbcPublisher>(options_, std::move(options));
  }

  bool FinalizeOutput(const PublishedOutput& output) const override {
    MarkerTable(*options_).UpdateRow(output.job_id, [&](MarkerRow& row) {
      const uint64_t checkpoint_id = std::min(output.checkpoint_id, row.last_checkpoint.checkpoint_id);
      return output.history.ContainsCheckpoint(row.last_checkpoint) &&
             std::exchange(row.published_checkpoint_id, checkpoint_id) < checkpoint_id;
    });
    return true;
  }

  void PublishCompleteness(const CompletenessMarker& marker) const override {
    MarkerTable(*options_).UpdateRow(marker.job_id, [&](MarkerRow& row) {
      const std::optional<nlohmann::json> object = EncodeNextMarker(marker, row.ParseMarker());
      if (!object) return false;
      CheckHistory(*options_, row, marker);
      row.marker_json = object->dump();
      return true;
    });
  }

 private:
  const std::shared_ptr<const JdbcSinkOptions> options_;
};

}  // namespace

std::unique_ptr<SinkCommitter> CreateJdbcCommitter(std::shared_ptr<const JdbcSinkOptions> options) {
  return std::make_unique<JdbcCommitter>(std::move(options));
}

}  // namespace lockstep
