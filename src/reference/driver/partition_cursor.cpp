#include "reference/driver/partition_cursor.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <utility>

#include "types/order_key.h"

namespace lockstep {
namespace {

constexpr size_t kChunkBytes = size_t{64} << 10;
constexpr size_t kSessionBufferBytes = size_t{64} << 20;

}  // namespace

// Reads a partition from `position`, and waits where PartitionReader reports kPending.
class BlockingReader {
 public:
  BlockingReader(SourceSession& session, int partition_index, const PartitionInfo& partition,
                 const ReadPosition& position = {})
      : reader_(session.OpenPartition(partition_index, partition, position, [this] { NotifyReadable(); })) {}

  ReadResult Read() {
    while (true) {
      ReadResult result = reader_->Read(kChunkBytes);
      if (result.status != ReadStatus::kPending) return result;
      std::unique_lock lock(mutex_);
      readable_.wait(lock, [&] { return std::exchange(is_readable_, false); });
    }
  }

 private:
  void NotifyReadable() {
    const std::lock_guard lock(mutex_);
    is_readable_ = true;
    readable_.notify_one();
  }

  std::mutex mutex_;
  std::condition_variable readable_;
  bool is_readable_ = false;
  std::unique_ptr<PartitionReader> reader_;
};

namespace {

std::optional<int64_t> EvaluateTime(const RowEvaluator& evaluate, const Row& row) {
  if (!evaluate) return std::nullopt;
  const Value value = evaluate(row);
  return value.IsNull() ? std::nullopt : std::optional(value.Get<Timestamp>().millis);
}

int64_t FindEndOffset(BlockingReader& reader) {
  for (int64_t next_offset = 0;;) {
    const ReadResult result = reader.Read();
    if (result.status != ReadStatus::kData) return next_offset;
    next_offset = result.chunk->next_offset;
    if (result.unread_record_count >= 0) return next_offset + result.unread_record_count;
  }
}

}  // namespace

TableInput ListTableInput(const Source& source) {
  TableInput input{.partitions = source.ListPartitions({})};
  if (source.IsBounded()) return input;
  const std::unique_ptr<SourceSession> session = source.OpenSession(kSessionBufferBytes);
  // All readers are open at once, so that their first fetches overlap.
  std::vector<std::unique_ptr<BlockingReader>> readers;
  readers.reserve(input.partitions.size());
  for (const PartitionInfo& partition : input.partitions) {
    readers.push_back(std::make_unique<BlockingReader>(*session, readers.size(), partition));
  }
  for (std::unique_ptr<BlockingReader>& reader : readers) {
    input.stop_positions.push_back(MakePosition(FindEndOffset(*reader)));
    reader.reset();
  }
  return input;
}

int FindOrAppendField(std::vector<FieldPath>& fields, const FieldPath& field) {
  const auto index = static_cast<int>(std::ranges::find(fields, field) - fields.begin());
  if (index == std::ssize(fields)) fields.push_back(field);
  return index;
}

TableReader::TableReader(const TableDefinition& table, const Source& source, std::vector<FieldPath> fields)
    : table_name_(table.name), session_(source.OpenSession(kSessionBufferBytes)) {
  const auto compile_expression = [&](const ExpressionPtr& expression) {
    return CompileRowEvaluator(ReplaceColumns(expression, [&](const Expression& column) {
      return MakeColumnReference(FindOrAppendField(fields, {column.column_index}), column.type);
    }));
  };
  if (table.watermark) watermark_ = compile_expression(table.watermark);
  if (table.event_time) event_time_ = compile_expression(table.event_time);
  decoder_ = source.CreateDecoder(fields, DecodeMode::kPlain);
}

std::optional<int64_t> TableReader::ComputeWatermark(const Row& row) const { return EvaluateTime(watermark_, row); }

std::optional<int64_t> TableReader::ComputeEventTime(const Row& row) const { return EvaluateTime(event_time_, row); }

PartitionCursor::PartitionCursor(TableReader& table, const TableInput& input, int partition_index)
    : table_(table),
      partition_index_(partition_index),
      partition_name_(input.partitions[partition_index].name),
      start_position_(input.GetStart(partition_index).position),
      stop_position_(input.GetStopPosition(partition_index)) {
  if (stop_position_ == 0) return;
  const ReadPosition position{input.GetStart(partition_index).resume_token, GetOffset(start_position_)};
  reader_ =
      std::make_unique<BlockingReader>(table.session(), partition_index, input.partitions[partition_index], position);
}

PartitionCursor::~PartitionCursor() = default;

std::optional<int64_t> PartitionCursor::PeekPosition() {
  while (next_row_ == rows_.row_count && reader_) ReadChunk();
  if (next_row_ == rows_.row_count) return std::nullopt;
  const int64_t position = rows_.order.positions->data<int64_t>()[next_row_];
  return position < stop_position_ ? std::optional(position) : std::nullopt;
}

std::optional<AppendedRecord> PartitionCursor::PeekRecord() {
  while (records_.empty() && reader_) ReadChunk();
  return records_.empty() ? std::nullopt : std::optional(records_.front());
}

bool PartitionCursor::RecordHasRow() const {
  if (next_row_ == rows_.row_count) return false;
  const int64_t position = rows_.order.positions->data<int64_t>()[next_row_];
  return GetOffset(position) == records_.front().offset && position < stop_position_;
}

void PartitionCursor::ConsumeRow(const std::function<void(const Row& row)>& consume) {
  const int64_t offset = GetOffset(rows_.order.positions->data<int64_t>()[next_row_]);
  try {
    consume(rows_.GetRow(next_row_++));
  } catch (const JobError& error) {
    throw JobError("table '{}', partition {}, offset {} ({}): {}", table_.table_name(), partition_index_, offset,
                   partition_name_, error.what());
  }
}

void PartitionCursor::ReadChunk() {
  const ReadResult result = reader_->Read();
  if (result.status != ReadStatus::kData) {
    has_ended_ = result.status == ReadStatus::kFinished;
    reader_.reset();
    return;
  }
  // A malformed record beyond the stop position must not fail the job, so it is not decoded.
  std::vector<Record>& records = result.chunk->records;
  while (!records.empty() && MakePosition(records.back().offset) >= stop_position_) records.pop_back();
  const std::vector<int64_t>& timestamps = result.chunk->append_timestamps;
  records_.clear();
  for (size_t index = 0; index < records.size(); ++index) {
    records_.push_back({records[index].offset, timestamps.empty() ? kNoAppendTimestamp : timestamps[index]});
  }
  DecodedRows decoded = table_.decoder().Decode(*result.chunk);
  rows_ = std::move(decoded.rows);
  next_row_ = 0;
  while (next_row_ < rows_.row_count && rows_.order.positions->data<int64_t>()[next_row_] < start_position_)
    ++next_row_;
  malformed_record_count_ += std::ssize(decoded.malformed_records);
  if (MakePosition(result.chunk->next_offset) >= stop_position_) reader_.reset();
}

}  // namespace lockstep
