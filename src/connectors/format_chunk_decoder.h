#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "connectors/record_skips.h"
#include "connectors/source.h"

namespace lockstep {

// Decodes payloads with a Format over the table's physical columns and adds the metadata columns. A connector derives
// from it to supply what only its chunks know.
class FormatChunkDecoder : public ChunkDecoder {
 public:
  FormatChunkDecoder(TablePtr table, const Format& format, RecordSkips skips, const std::vector<FieldPath>& fields,
                     const DecodeOptions& decode_options);

  DecodedRows Decode(const RecordChunk& chunk) override;

 protected:
  Decoder& decoder() { return *decoder_; }
  const TableDefinition& table() const { return *table_; }

  virtual std::string GetPartitionName(const RecordChunk& chunk) const = 0;
  virtual const RecordSkips& GetSkips(const RecordChunk& /*chunk*/) const { return skips_; }
  // Returns the entry that skips the record at `offset`.
  virtual SkipEntry MakeSkipEntry(const RecordChunk& chunk, int64_t offset) const {
    return {GetPartitionName(chunk), offset};
  }

  // Returns text for the error about the record at `offset`, such as "topic-3" or "file a.json, line 7".
  virtual std::string DescribeRecord(const RecordChunk& chunk, int64_t offset) const = 0;

  // Throws JobError if `record`, which the format has reported, must fail the job even with ignore-parse-errors.
  virtual void CheckMalformedRecord(const RecordChunk& /*chunk*/, const MalformedRecord& /*record*/) const {}

  // Sets row i of `column`, which has the declared type, from chunk.records[record_indexes[i]].
  virtual void FillMetadata(const RecordChunk& chunk, const MetadataColumn& metadata,
                            std::span<const uint32_t> record_indexes, Column& column) const = 0;

 private:
  void InsertMetadataColumns(const RecordChunk& chunk, Batch& rows) const;

  TablePtr table_;
  RecordSkips skips_;
  std::vector<FieldPath> fields_;
  bool ignores_parse_errors_;
  std::unique_ptr<Decoder> decoder_;
};

// Returns, for each of `rows`, the index in `records` of the record that it came from.
std::vector<uint32_t> FindRecordIndexes(std::span<const Record> records, const Batch& rows);

// Returns the record at which a decoder without ignore-parse-errors has stopped, or nullptr.
const MalformedRecord* FindParseFailure(const DecodedRows& decoded);

// Returns the escaped start of `payload`, for an error message.
std::string QuotePayload(std::string_view payload);

// Throws the JobError for a malformed record. `location` is as in FormatChunkDecoder::DescribeRecord.
[[noreturn]] void ThrowMalformedRecord(const TableDefinition& table, int partition_index, const SkipEntry& skip_entry,
                                       std::string_view location, const MalformedRecord& record);

// Merges `added` into `records`. An offset keeps one entry: malformed before skipped before partial.
void MergeMalformedRecords(std::vector<MalformedRecord> added, std::vector<MalformedRecord>& records);

}  // namespace lockstep
