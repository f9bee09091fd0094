#pragma once

#include <cstdint>
#include <deque>
#include <limits>
#include <memory>
#include <optional>
#include <vector>

#include "connectors/source.h"
#include "expression/row_evaluator.h"
#include "types/order_key.h"

namespace lockstep {

inline constexpr int64_t kNoStopPosition = std::numeric_limits<int64_t>::max();

// Where the reference begins to read a partition, with the state that the earlier records have left.
struct ReplayStart {
  int64_t position = 0;
  std::string resume_token;
  int64_t watermark = kMinWatermark;
  int64_t clock_ms = kMinClock;
  int64_t tick_start_offset = -1;  // Of the first record in the tick of `clock_ms`; -1 before any record.
};

// The partitions of a table that the reference reads.
struct TableInput {
  std::vector<PartitionInfo> partitions;
  // By partition index, or empty for none: rows at or after this position are not read.
  std::vector<int64_t> stop_positions;
  std::map<int, ReplayStart> starts;  // By partition index. The others are read from their beginning.

  ReplayStart GetStart(int partition_index) const {
    return starts.contains(partition_index) ? starts.at(partition_index) : ReplayStart();
  }

  int64_t GetStopPosition(int partition_index) const {
    return stop_positions.empty() ? kNoStopPosition : stop_positions[partition_index];
  }
};

// Lists a table's partitions. Those of an unbounded table stop where they end now. Blocks.
TableInput ListTableInput(const Source& source);

// Decodes some fields of one table and evaluates its WATERMARK expression. Not thread-safe.
class TableReader {
 public:
  // Rows have `fields`, followed by any other columns that the WATERMARK expression needs.
  TableReader(const TableDefinition& table, const Source& source, std::vector<FieldPath> fields);

  // Both return nothing if the table has no WATERMARK or the value is NULL.
  std::optional<int64_t> ComputeWatermark(const Row& row) const;
  std::optional<int64_t> ComputeEventTime(const Row& row) const;

  const std::string& table_name() const { return table_name_; }
  SourceSession& session() { return *session_; }
  ChunkDecoder& decoder() { return *decoder_; }

 private:
  std::string table_name_;
  RowEvaluator watermark_;
  RowEvaluator event_time_;
  std::unique_ptr<SourceSession> session_;
  std::unique_ptr<ChunkDecoder> decoder_;
};

struct AppendedRecord {
  int64_t offset = 0;
  int64_t timestamp = kNoAppendTimestamp;
};

// Reads the rows of one partition in order, holding one small chunk. Calls block. `table` must outlive it.
class PartitionCursor {
 public:
  PartitionCursor(TableReader& table, const TableInput& input, int partition_index);
  ~PartitionCursor();

  // Returns the position of the next row, or nothing if the partition has ended or reached its stop position.
  std::optional<int64_t> PeekPosition();

  // Passes the next row to `consume`, and adds the row's record to a JobError from it. Requires that PeekPosition has
  // returned a position.
  void ConsumeRow(const std::function<void(const Row& row)>& consume);

  // Returns the first record that FinishRecord has not passed, or nothing as PeekPosition. It may have no rows.
  // A caller that uses these three methods takes rows only while RecordHasRow.
  std::optional<AppendedRecord> PeekRecord();
  bool RecordHasRow() const;
  void FinishRecord() { records_.pop_front(); }

  // Once PeekRecord or PeekPosition has returned nothing: whether the partition has ended, as opposed to stopped.
  bool HasEnded() const { return has_ended_; }

  int64_t malformed_record_count() const { return malformed_record_count_; }

 private:
  void ReadChunk();

  TableReader& table_;
  int partition_index_;
  std::string partition_name_;
  int64_t start_position_;
  int64_t stop_position_;
  std::unique_ptr<class BlockingReader> reader_;  // nullptr once there is nothing more to read.
  std::deque<AppendedRecord> records_;
  Batch rows_;
  size_t next_row_ = 0;
  bool has_ended_ = false;
  int64_t malformed_record_count_ = 0;
};

// Returns the index of `field` in `fields`, to which it is appended if absent.
int FindOrAppendField(std::vector<FieldPath>& fields, const FieldPath& field);

}  // namespace lockstep
