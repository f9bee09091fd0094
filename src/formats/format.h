#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "plan/option_reader.h"
#include "plan/subfields.h"
#include "types/batch.h"

namespace lockstep {

class BulkFormat;

// One line of a file or one Kafka message.
struct Record {
  // At least this many bytes after `payload` can be read, whatever they hold.
  static constexpr size_t kPadding = 64;

  std::string_view payload;  // Its data pointer is null for a Kafka tombstone.
  int64_t offset = 0;
};

// Returns the index of the first of `records`, whose offsets ascend, that is at or after `offset`.
size_t FindRecordIndex(std::span<const Record> records, int64_t offset);

// A larger line, Avro block or CSV record in a file is refused.
inline constexpr size_t kMaxRecordSize = 64 << 20;

// A record that did not take effect in full. The audit trail lists it.
struct MalformedRecord {
  enum class Kind : uint8_t {
    kMalformed,  // It yielded no row because it cannot be parsed.
    kSkipped,    // It yielded no row for another reason: it is a tombstone, lacks a key, or an operator skipped it.
    kPartial,    // It yielded rows, and the rest of its payload was ignored.
    kNulled,     // It yielded all its rows, and `nulled_value_count` is positive.
  };

  int64_t offset = 0;
  std::string reason;
  std::string payload;
  Kind kind = Kind::kMalformed;
  int64_t record_count = 1;        // A skipped range that could not be read has one entry for all its offsets.
  int64_t nulled_value_count = 0;  // Invalid or overflowing values in its rows that have become NULL.

  bool HasRows() const { return kind == Kind::kPartial || kind == Kind::kNulled; }
};

struct DecodedRows {
  // `rows.order.positions` holds each row's position. No column points into a record.
  Batch rows;
  // By ascending offset. Without ignore-parse-errors, decoding stops at the first of kind kMalformed.
  std::vector<MalformedRecord> malformed_records;
};

// Decodes records into columns. It learns from earlier records only for speed. Not thread-safe.
class Decoder {
 public:
  virtual ~Decoder() = default;
  virtual DecodedRows Decode(std::span<const Record> records) = 0;

  // Announces the header of the file that the next records come from. Only an Avro container has one.
  virtual void SetFileHeader(const std::shared_ptr<const std::string>& /*header*/) {}

  // For a BulkFormat: announces one row for each of `records`. Both stay valid while some of them are decoded.
  virtual void SetBulkRows(const Batch& /*rows*/, std::span<const Record> /*records*/) {}
};

enum class DecodeMode {
  kPlain,  // No fast paths. The reference engine uses it.
  kFast,   // The same results as kPlain.
  // The same rows as kPlain for records that kPlain accepts. It need not validate the fields that it does not return.
  kScan,
};

struct DecodeOptions {
  DecodeMode mode = DecodeMode::kFast;
  // Of the whole row. Within a nested value, a fast path may return NULL for other fields and omit other MAP entries.
  Subfields subfields;
  // Of a file table: the columns that the job reads, with this decoder or another. It may name metadata columns.
  std::vector<int> used_columns;
  // Of a file table: whether a blank CSV line with these physical columns is a row, if the format permits one.
  std::function<bool(Row row)> accepts_blank_line_row;
};

// Encodes rows as payloads. Not thread-safe.
class Encoder {
 public:
  virtual ~Encoder() = default;

  // Appends each row's payload and then `terminator` to `output`, and the size of `output` after it to `row_ends`.
  virtual void Encode(const Batch& rows, std::string_view terminator, std::string& output,
                      std::vector<size_t>& row_ends) = 0;

  // Whether the message of `row` has a null key or value instead of the empty payload that Encode gives it.
  virtual bool WritesNullPayload(const Batch& /*rows*/, size_t /*row*/) const { return false; }
};

struct SplitResult {
  size_t byte_count = 0;   // Consumed: up to the end of the last complete record.
  int64_t line_count = 0;  // Line feeds among those bytes.
};

// Rules that change the offsets of a CSV file's records. They never change for a record that the job has read.
// The defaults are the rules of release 0.2.0.
struct RecordNumbering {
  bool continues_after_syntax_error = false;  // A later quoted field of a malformed record may have line breaks.
  bool includes_blank_lines = false;          // Even if ReadsBlankLines is false,
  int64_t min_blank_line_offset = 0;          // and then from this offset on.
};

// Finds the records of one file. Not thread-safe.
class RecordSplitter {
 public:
  virtual ~RecordSplitter() = default;

  // Returns the size of the header at the start of the file, or std::nullopt if `bytes` end within it. It is called
  // before Split, also when reading resumes later in the file. Throws JobError if the header is invalid.
  virtual std::optional<size_t> ReadHeader(std::string_view bytes, bool is_file_end) = 0;

  // Appends the complete records at the start of `bytes`, which have Record::kPadding, without setting their offsets.
  // Payloads point into `bytes` or `storage`. Throws JobError if the framing is corrupt. At the end of the file it
  // consumes nothing only if `bytes` are empty or end within an Avro block.
  virtual SplitResult Split(std::string_view bytes, bool is_file_end, std::vector<Record>& records,
                            std::string& storage) = 0;

  // Whether the table's declaration makes a blank line a record, which has an offset.
  virtual bool ReadsBlankLines() const { return false; }

  virtual bool IsBlankLine(std::string_view /*payload*/) const { return false; }

  virtual void SetRecordNumbering(const RecordNumbering& /*numbering*/) {}

  // Removes the results of Split that RecordNumbering gives no offset. The first of the others has `first_offset`.
  virtual void RemoveUnnumberedRecords(int64_t /*first_offset*/, std::vector<Record>& /*records*/) const {}
};

using ByteConsumer = std::function<void(std::string_view bytes)>;

// Turns the results of a file encoder into one file. Not thread-safe.
class FileAssembler {
 public:
  virtual ~FileAssembler() = default;
  virtual void AppendStagedBytes(std::string_view staged_bytes) = 0;
  virtual void FinishFile() = 0;
};

// A format with validated options, for one schema. Thread-safe.
class Format {
 public:
  virtual ~Format() = default;

  virtual bool IgnoresParseErrors() const = 0;

  // The decoder returns one column for each of `fields`, whose first indexes refer to the schema.
  virtual std::unique_ptr<Decoder> CreateDecoder(const std::vector<FieldPath>& fields,
                                                 const DecodeOptions& decode_options) const = 0;
  virtual std::unique_ptr<Encoder> CreateEncoder() const = 0;

  // The default finds the lines that are not empty.
  virtual std::unique_ptr<RecordSplitter> CreateSplitter() const;

  // Whether `payload`, a line of a file that did not take effect in full, has further records after a lone CR.
  virtual bool HasCarriageReturnLines(std::string_view /*payload*/) const { return false; }

  // Throws PlanError if the files of the sink `table` would not hold its values.
  virtual void ValidateFileSink(const TableDefinition& /*table*/) const {}

  // A file is this header followed by any results of a file encoder, which is called with the terminator "\n".
  virtual std::string GetFileHeader() const { return ""; }
  virtual std::unique_ptr<Encoder> CreateFileEncoder() const { return CreateEncoder(); }

  // The assembler passes the file's bytes to `consume`. Only that of a BulkFormat does more than concatenate.
  virtual std::unique_ptr<FileAssembler> CreateFileAssembler(ByteConsumer consume) const;

  virtual const BulkFormat* GetBulkFormat() const { return nullptr; }
};

// Flink reads files and messages by slightly different rules.
bool IsFileTable(OptionReader& options);

// Creates the format `name` from the options that start with `option_prefix`, such as "json." or "value.json.".
// Throws PlanError. Performs no I/O.
std::shared_ptr<const Format> CreateFormat(const std::string& name, const std::string& option_prefix,
                                           const Schema& schema, OptionReader& options);

}  // namespace lockstep
