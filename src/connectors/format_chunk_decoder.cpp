#include "connectors/format_chunk_decoder.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "formats/text/prefix.h"
#include "types/order_key.h"

namespace lockstep {
namespace {

constexpr size_t kMaxQuotedPayloadSize = 200;

bool IsMetadata(const TableDefinition& table, const FieldPath& field) {
  return static_cast<size_t>(field.front()) >= table.physical_columns.size();
}

bool IsBlankLine(const MalformedRecord& record) {
  std::string_view payload = record.payload;
  ConsumePrefix(payload, kByteOrderMark);
  return record.kind == MalformedRecord::Kind::kSkipped && payload.find_first_not_of(" \t\r") == std::string_view::npos;
}

}  // namespace

FormatChunkDecoder::FormatChunkDecoder(TablePtr table, const Format& format, RecordSkips skips,
                                       const std::vector<FieldPath>& fields, const DecodeOptions& decode_options)
    : table_(std::move(table)),
      skips_(std::move(skips)),
      fields_(fields),
      ignores_parse_errors_(format.IgnoresParseErrors()) {
  std::vector<FieldPath> physical_fields = fields;
  std::erase_if(physical_fields, [&](const FieldPath& field) { return IsMetadata(*table_, field); });
  decoder_ = format.CreateDecoder(physical_fields, decode_options);
}

DecodedRows FormatChunkDecoder::Decode(const RecordChunk& chunk) {
  const std::string name = GetPartitionName(chunk);
  std::vector<Record> storage;
  std::vector<MalformedRecord> skipped_records;
  DecodedRows decoded = decoder_->Decode(GetSkips(chunk).FilterRecords(name, chunk.records, storage, skipped_records));
  for (const MalformedRecord& record : decoded.malformed_records) {
    if (record.kind != MalformedRecord::Kind::kNulled) CheckMalformedRecord(chunk, record);
  }
  if (const MalformedRecord* record = FindParseFailure(decoded); record != nullptr && !ignores_parse_errors_) {
    ThrowMalformedRecord(*table_, chunk.partition_index, MakeSkipEntry(chunk, record->offset),
                         DescribeRecord(chunk, record->offset), *record);
  }
  std::erase_if(decoded.malformed_records, IsBlankLine);
  MergeMalformedRecords(std::move(skipped_records), decoded.malformed_records);
  if (decoded.rows.columns.size() < fields_.size()) InsertMetadataColumns(chunk, decoded.rows);
  return decoded;
}

void FormatChunkDecoder::InsertMetadataColumns(const RecordChunk& chunk, Batch& rows) const {
  const std::vector<uint32_t> record_indexes = FindRecordIndexes(chunk.records, rows);
  for (size_t index = 0; index < fields_.size(); ++index) {
    if (!IsMetadata(*table_, fields_[index])) continue;
    const MetadataColumn& metadata = table_->metadata_columns[fields_[index].front() - table_->physical_columns.size()];
    auto column = std::make_shared<Column>(metadata.type, rows.row_count);
    FillMetadata(chunk, metadata, record_indexes, *column);
    rows.columns.insert(rows.columns.begin() + static_cast<ptrdiff_t>(index), std::move(column));
  }
}

std::vector<uint32_t> FindRecordIndexes(std::span<const Record> records, const Batch& rows) {
  std::vector<uint32_t> record_indexes(rows.row_count);
  uint32_t record_index = 0;
  for (size_t row = 0; row < rows.row_count; ++row) {
    const int64_t offset = GetOffset(rows.order.positions->data<int64_t>()[row]);
    while (records[record_index].offset < offset) ++record_index;
    record_indexes[row] = record_index;
  }
  return record_indexes;
}

const MalformedRecord* FindParseFailure(const DecodedRows& decoded) {
  const std::vector<MalformedRecord>& records = decoded.malformed_records;
  return !records.empty() && records.back().kind == MalformedRecord::Kind::kMalformed ? &records.back() : nullptr;
}

std::string QuotePayload(std::string_view payload) {
  return absl::CHexEscape(std::string(payload.substr(0, kMaxQuotedPayloadSize))) +
         (payload.size() > kMaxQuotedPayloadSize ? "..." : "");
}

void ThrowMalformedRecord(const TableDefinition& table, int partition_index, const SkipEntry& skip_entry,
                          std::string_view location, const MalformedRecord& record) {
  throw JobError("malformed record in table '{}', partition {}, offset {} ({}): {}. The record is: {}. {}", table.name,
                 partition_index, record.offset, location, record.reason, QuotePayload(record.payload),
                 DescribeSkipRemedy(table.name, skip_entry));
}

void MergeMalformedRecords(std::vector<MalformedRecord> added, std::vector<MalformedRecord>& records) {
  if (added.empty()) return;
  std::ranges::move(added, std::back_inserter(records));
  std::ranges::stable_sort(records, {}, [](const auto& record) { return std::pair(record.offset, record.kind); });
  // The key and the value of a message share the first entry of their offset.
  for (size_t index = records.size() - 1; index > 0; --index) {
    MalformedRecord& previous = records[index - 1];
    if (previous.offset == records[index].offset && previous.HasRows())
      previous.nulled_value_count += records[index].nulled_value_count;
  }
  records.erase(std::ranges::unique(records, {}, &MalformedRecord::offset).begin(), records.end());
}

}  // namespace lockstep
