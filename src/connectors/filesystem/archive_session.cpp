#include "connectors/filesystem/archive_session.h"

#include <algorithm>

#include "connectors/filesystem/file_reader.h"
#include "connectors/format_chunk_decoder.h"

namespace lockstep {
namespace {

constexpr const char* kTimestampColumnKey = "scan.order.timestamp-column";

class ArchiveReader final : public PartitionReader {
 public:
  ArchiveReader(std::unique_ptr<PartitionReader> file, std::unique_ptr<Decoder> decoder)
      : file_(std::move(file)), decoder_(std::move(decoder)) {}

  ReadResult Read(size_t max_bytes) override {
    ReadResult result = file_->Read(max_bytes);
    if (result.chunk) FillTimestamps(static_cast<FileChunk&>(*result.chunk));
    return result;
  }

 private:
  // As in Kafka, a negative timestamp is a missing one. A record with several rows has the greatest of theirs.
  void FillTimestamps(FileChunk& chunk) {
    decoder_->SetFileHeader(chunk.file_header);
    const Batch rows = decoder_->Decode(chunk.records).rows;
    const std::vector<uint32_t> record_indexes = FindRecordIndexes(chunk.records, rows);
    chunk.append_timestamps.assign(chunk.records.size(), kNoAppendTimestamp);
    for (size_t row = 0; row < rows.row_count; ++row) {
      const Column& column = *rows.columns.front();
      if (column.IsNull(row)) continue;
      const int64_t timestamp =
          column.type().kind == TypeKind::kBigInt ? column.data<int64_t>()[row] : column.data<Timestamp>()[row].millis;
      int64_t& record_timestamp = chunk.append_timestamps[record_indexes[row]];
      if (timestamp >= 0) record_timestamp = std::max(record_timestamp, timestamp);
    }
  }

  std::unique_ptr<PartitionReader> file_;
  std::unique_ptr<Decoder> decoder_;
};

class ArchiveSession final : public SourceSession {
 public:
  ArchiveSession(std::unique_ptr<SourceSession> files, std::shared_ptr<const Format> format,
                 std::vector<FieldPath> fields)
      : files_(std::move(files)), format_(std::move(format)), fields_(std::move(fields)) {}

  std::unique_ptr<PartitionReader> OpenPartition(int partition_index, const PartitionInfo& partition,
                                                 const ReadPosition& position, Task on_readable) override {
    return std::make_unique<ArchiveReader>(
        files_->OpenPartition(partition_index, partition, position, std::move(on_readable)),
        format_->CreateDecoder(fields_, {DecodeMode::kFast}));
  }

 private:
  std::unique_ptr<SourceSession> files_;
  std::shared_ptr<const Format> format_;
  std::vector<FieldPath> fields_;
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
                                                  std::shared_ptr<const Format> format, std::vector<FieldPath> fields) {
  return std::make_unique<ArchiveSession>(std::move(files), std::move(format), std::move(fields));
}

}  // namespace lockstep
