#include "connectors/filesystem/archive_session.h"

#include <algorithm>

#include "connectors/filesystem/file_reader.h"
#include "connectors/format_chunk_decoder.h"

namespace lockstep {
namespace {

constexpr const char* kTimestampColumnKey = "scan.order.timestamp-column";

class ArchiveReader final : public PartitionReader {
 public:
  ArchiveReader(std::unique_ptr<PartitionReader> file, TimestampDecoders decoders)
      : file_(std::move(file)), decoders_(std::move(decoders)) {}

  ReadResult Read(size_t max_bytes) override {
    ReadResult result = file_->Read(max_bytes);
    if (result.chunk) FillTimestamps(static_cast<FileChunk&>(*result.chunk));
    return result;
  }

 private:
  void FillTimestamps(FileChunk& chunk) const {
    chunk.append_timestamps.assign(chunk.records.size(), kNoAppendTimestamp);
    const DecodedRows decoded = decoders_.chunk_decoder->Decode(chunk);
    CopyTimestamps(decoded.rows, chunk.records, chunk.append_timestamps);

    // As in Kafka, a skipped record keeps its timestamp. Each is decoded alone, since a malformed one stops a decoder.
    chunk.PrepareDecoder(*decoders_.skipped_record_decoder);
    for (const MalformedRecord& skipped : decoded.malformed_records) {
      if (skipped.kind != MalformedRecord::Kind::kSkipped) continue;
      const size_t index = skipped.offset - chunk.records.front().offset;
      LOCKSTEP_CHECK(index < chunk.records.size(), "skipped offset {} is outside its chunk", skipped.offset);
      const std::span<const Record> record(&chunk.records[index], 1);
      CopyTimestamps(decoders_.skipped_record_decoder->Decode(record).rows, record,
                     std::span(chunk.append_timestamps).subspan(index));
    }
  }

  // As in Kafka, a negative timestamp is a missing one. A record with several rows has the greatest of theirs.
  static void CopyTimestamps(const Batch& rows, std::span<const Record> records, std::span<int64_t> timestamps) {
    const std::vector<uint32_t> record_indexes = FindRecordIndexes(records, rows);
    for (size_t row = 0; row < rows.row_count; ++row) {
      const Column& column = *rows.columns.front();
      if (column.IsNull(row)) continue;
      const int64_t timestamp =
          column.type().kind == TypeKind::kBigInt ? column.data<int64_t>()[row] : column.data<Timestamp>()[row].millis;
      int64_t& record_timestamp = timestamps[record_indexes[row]];
      if (timestamp >= 0) record_timestamp = std::max(record_timestamp, timestamp);
    }
  }

  std::unique_ptr<PartitionReader> file_;
  TimestampDecoders decoders_;
};

class ArchiveSession final : public SourceSession {
 public:
  ArchiveSession(std::unique_ptr<SourceSession> files, std::function<TimestampDecoders()> create_decoders)
      : files_(std::move(files)), create_decoders_(std::move(create_decoders)) {}

  std::unique_ptr<PartitionReader> OpenPartition(int partition_index, const PartitionInfo& partition,
                                                 const ReadPosition& position, Task on_readable) override {
    return std::make_unique<ArchiveReader>(
        files_->OpenPartition(partition_index, partition, position, std::move(on_readable)), create_decoders_());
  }

 private:
  std::unique_ptr<SourceSession> files_;
  std::function<TimestampDecoders()> create_decoders_;
};

}  // namespace

std::vector<FieldPath> ReadArchiveFields(OptionReader& options) {
  const Schema& columns = options.table().physical_columns;
  const auto column = std::ranges::find(columns, options.GetRequiredString(kTimestampColumnKey), &Field::name);
  if (column == columns.end() ||
      (column->type.kind != TypeKind::kBigInt && column->type.kind != TypeKind::kTimestampLtz)) {
    options.RefuseOption(kTimestampColumnKey, "it must name a physical column of type TIMESTAMP_LTZ or BIGINT");
  }
  return {{static_cast<int>(column - columns.begin())}};
}

std::unique_ptr<SourceSession> OpenArchiveSession(std::unique_ptr<SourceSession> files,
                                                  std::function<TimestampDecoders()> create_decoders) {
  return std::make_unique<ArchiveSession>(std::move(files), std::move(create_decoders));
}

}  // namespace lockstep
