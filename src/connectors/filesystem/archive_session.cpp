#include "connectors/filesystem/archive_session.h"

#include <algorithm>

#include "connectors/filesystem/file_reader.h"
#include "connectors/format_chunk_decoder.h"

namespace lockstep {
namespace {

class ArchiveReader final : public PartitionReader {
 public:
  ArchiveReader(std::unique_ptr<PartitionReader> file, const FileTable& table, const FieldPath& timestamp_field)
      : file_(std::move(file)),
        chunk_decoder_(table.CreateFieldDecoder(timestamp_field)),
        skipped_record_decoder_(table.CreatePayloadDecoder(timestamp_field)) {}

  ReadResult Read(size_t max_bytes) override {
    ReadResult result = file_->Read(max_bytes);
    if (result.chunk) FillTimestamps(static_cast<FileChunk&>(*result.chunk));
    return result;
  }

 private:
  void FillTimestamps(FileChunk& chunk) const {
    chunk.append_timestamps.assign(chunk.records.size(), kNoAppendTimestamp);
    const DecodedRows decoded = chunk_decoder_->Decode(chunk);
    CopyTimestamps(decoded.rows, chunk.records, chunk.append_timestamps);

    // As in Kafka, a skipped record keeps its timestamp. Each is decoded alone, since a malformed one stops a decoder.
    chunk.PrepareDecoder(*skipped_record_decoder_);
    for (const MalformedRecord& skipped : decoded.malformed_records) {
      if (skipped.kind != MalformedRecord::Kind::kSkipped) continue;
      const size_t index = FindRecordIndex(chunk.records, skipped.offset);
      LOCKSTEP_CHECK(index < chunk.records.size(), "skipped offset {} is outside its chunk", skipped.offset);
      const std::span<const Record> record(&chunk.records[index], 1);
      CopyTimestamps(skipped_record_decoder_->Decode(record).rows, record,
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
  std::unique_ptr<ChunkDecoder> chunk_decoder_;
  std::unique_ptr<Decoder> skipped_record_decoder_;
};

class ArchiveSession final : public SourceSession {
 public:
  ArchiveSession(std::unique_ptr<SourceSession> files, std::shared_ptr<const FileTable> table,
                 FieldPath timestamp_field)
      : files_(std::move(files)), table_(std::move(table)), timestamp_field_(std::move(timestamp_field)) {}

  std::unique_ptr<PartitionReader> OpenPartition(int partition_index, const PartitionInfo& partition,
                                                 const ReadPosition& position, Task on_readable) override {
    return std::make_unique<ArchiveReader>(
        files_->OpenPartition(partition_index, partition, position, std::move(on_readable)), *table_, timestamp_field_);
  }

 private:
  std::unique_ptr<SourceSession> files_;
  std::shared_ptr<const FileTable> table_;
  FieldPath timestamp_field_;
};

}  // namespace

FieldPath ReadTimestampField(const FileTable& table, OptionReader& options) {
  return table.ReadFieldOption(options, "scan.order.timestamp-column", {TypeKind::kTimestampLtz, TypeKind::kBigInt},
                               "TIMESTAMP_LTZ or BIGINT");
}

std::unique_ptr<SourceSession> OpenArchiveSession(std::unique_ptr<SourceSession> files,
                                                  std::shared_ptr<const FileTable> table, FieldPath timestamp_field) {
  return std::make_unique<ArchiveSession>(std::move(files), std::move(table), std::move(timestamp_field));
}

}  // namespace lockstep
