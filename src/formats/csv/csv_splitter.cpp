#include "formats/csv/csv_splitter.h"

#include <algorithm>
#include <array>

#include "common/simd.h"
#include "expression/utf8.h"
#include "formats/csv/csv_scanner.h"
#include "formats/lookahead_splitter.h"
#include "formats/text/line_splitter.h"

namespace lockstep {
namespace {

class CsvSplitter final : public LineSplitter, public LookaheadSplitter {
 public:
  CsvSplitter(CsvOptions options, bool keeps_blank_lines)
      : options_(std::move(options)), keeps_blank_lines_(keeps_blank_lines) {}

  SplitResult Split(std::string_view bytes, bool is_file_end, std::vector<Record>& records,
                    std::string& /*storage*/) override {
    SplitResult result;
    while (result.byte_count < bytes.size()) {
      if (!options_.allows_comments && SplitSimpleLines(bytes, records, result)) continue;
      if (!SplitNextRecord(bytes, is_file_end, records, result)) break;
    }
    return result;
  }

  bool ReadsBlankLines() const override { return keeps_blank_lines_ && !options_.allows_comments; }

  bool IsBlankLine(std::string_view payload) const override { return IsBlankCsvLine(options_, payload); }

  void SetRecordNumbering(const RecordNumbering& numbering) override { numbering_ = numbering; }

  void SetLookahead(ByteReaderFactory open_reader) override { open_reader_ = std::move(open_reader); }

  void RemoveUnnumberedRecords(int64_t first_offset, std::vector<Record>& records) const override {
    if (first_offset >= numbering_.min_blank_line_offset) return;
    int64_t kept_count = 0;
    for (const Record& record : records) {
      if (first_offset + kept_count >= numbering_.min_blank_line_offset || !IsBlankCsvLine(options_, record.payload))
        records[kept_count++] = record;
    }
    records.resize(kept_count);
  }

 private:
  static constexpr size_t kBlockSize = 64;
  static constexpr size_t kMaxLineCount = 256;

  void AppendRecord(std::string_view payload, std::vector<Record>& records) const {
    if (!IsBlankCsvLine(options_, payload) || ReadsBlankLines() ||
        (numbering_.includes_blank_lines && !options_.allows_comments)) {
      records.push_back({.payload = payload});
    }
  }

  // Returns false if the record may continue after `bytes`.
  bool SplitNextRecord(std::string_view bytes, bool is_file_end, std::vector<Record>& records, SplitResult& result) {
    std::string_view input = bytes.substr(result.byte_count);
    const char* start = input.data();
    if (options_.allows_comments) SkipCsvComments(options_, input);
    const char* record_start = input.data();
    std::array<uint32_t, kMaxLineCount + kBlockSize> line_feeds;
    if (options_.allows_comments && FindSimpleLineFeeds(input, 1, line_feeds.data()) > 0) {
      input.remove_prefix(RemoveCarriageReturn(input.substr(0, line_feeds[0])).size());
    } else {
      SkipRecord(input, record_start - bytes.data(), is_file_end);
    }
    // A final CR may be half of a CRLF.
    const bool is_complete = is_file_end || (!input.empty() && input != "\r");
    if (is_complete) {
      AppendRecord({record_start, input.begin()}, records);
      if (input.starts_with('\r')) input.remove_prefix(1);
      if (input.starts_with('\n')) input.remove_prefix(1);
    } else {
      // Comments do not count toward kMaxRecordSize. The last one may be incomplete unless a record follows it.
      const size_t whole_lines_size = std::string_view(start, record_start).find_last_of("\r\n") + 1;
      input = {record_start != bytes.end() ? record_start : start + whole_lines_size, bytes.end()};
    }
    result.line_count += std::count(start, input.begin(), '\n');
    result.byte_count = bytes.size() - input.size();
    return is_complete;
  }

  // Returns whether it found any.
  bool SplitSimpleLines(std::string_view bytes, std::vector<Record>& records, SplitResult& result) const {
    const std::string_view input = bytes.substr(result.byte_count);
    std::array<uint32_t, kMaxLineCount + kBlockSize> line_feeds;
    const size_t line_count = FindSimpleLineFeeds(input, kMaxLineCount, line_feeds.data());
    size_t start = 0;
    for (const uint32_t line_feed : std::span(line_feeds).first(line_count)) {
      AppendRecord(RemoveCarriageReturn({input.data() + start, line_feed - start}), records);
      start = line_feed + 1;
    }
    result.byte_count += start;
    result.line_count += static_cast<int64_t>(line_count);
    return line_count > 0;
  }

  static std::string_view RemoveCarriageReturn(std::string_view line) {
    line.remove_suffix(line.ends_with('\r'));
    return line;
  }

  // Finds about `max_count` line feeds that certainly end a record, and returns their number. It stops at an escape, a
  // lone CR, a line break in quotes, and a quote that does not enclose a whole field.
  size_t FindSimpleLineFeeds(std::string_view input, size_t max_count, uint32_t* indexes) const {
    return RunVectorized([=, this]() LOCKSTEP_INLINE {
      size_t count = 0;
      uint64_t is_in_quotes = 0;  // All bits are equal.
      uint64_t may_open = 1;
      uint64_t follows_return = 0;
      for (uint32_t start = 0; start < input.size() && count < max_count; start += kBlockSize) {
        const ByteBlock<kBlockSize> block(input.begin() + start);
        uint64_t line_feeds = block.FindEqual('\n');
        const uint64_t returns = block.FindEqual('\r');
        const uint64_t quotes = options_.quote ? block.FindEqual(*options_.quote) : 0;
        uint64_t quoted = quotes;
        for (int shift = 1; shift < 64; shift *= 2) quoted ^= quoted << shift;
        quoted ^= is_in_quotes;
        // After text that follows a closing quote, SkipRecord stops at a line break outside quotes as well.
        const uint64_t boundaries = block.FindEqual(options_.delimiter) | quotes | line_feeds;
        const uint64_t stops = (quotes & quoted & ~(boundaries << 1 | may_open)) | (quoted & (line_feeds | returns)) |
                               ((returns << 1 | follows_return) & ~line_feeds) | ~MakeLowMask(input.size() - start) |
                               (options_.escape ? block.FindEqual(*options_.escape) : 0);
        line_feeds &= (stops - 1) & ~stops;
        count += WriteBitIndexes<2>(line_feeds, start, indexes + count);
        if (stops != 0) break;
        is_in_quotes = -(quoted >> 63);
        may_open = boundaries >> 63;
        follows_return = returns >> 63;
      }
      return count;
    });
  }

  CsvFieldEnd SkipFields(std::string_view& input) {
    CsvFieldEnd end = CsvFieldEnd::kDelimiter;
    while (end == CsvFieldEnd::kDelimiter) end = ConsumeCsvField(options_, input, field_text_);
    return end;
  }

  // Scans one record in blocks of whole lines. A line above kMaxRecordSize ends the scan without an error.
  bool HasSyntaxError(const ByteReader& read_bytes) {
    constexpr size_t kReadSize = 1 << 20;
    for (std::string bytes; bytes.size() <= kMaxRecordSize;) {
      const size_t kept_size = bytes.size();
      bytes.resize(kept_size + kReadSize);
      bytes.resize(kept_size + read_bytes(std::span(bytes).subspan(kept_size)));
      std::string_view lines = bytes;
      if (bytes.size() < kept_size + kReadSize) return SkipFields(lines) != CsvFieldEnd::kRecordEnd;
      const size_t line_end = lines.substr(kept_size).find_last_of("\r\n");
      if (line_end == std::string_view::npos) continue;
      lines = lines.substr(0, kept_size + line_end + 1);
      const CsvFieldEnd end = SkipFields(lines);
      if (end != CsvFieldEnd::kUnclosedQuote || !options_.quote) return end == CsvFieldEnd::kTextAfterQuote;
      bytes.replace(0, kept_size + line_end + 1, 1, *options_.quote);  // The next block continues the quoted field.
    }
    return false;
  }

  // `input` starts at `start_index` of the bytes of Split.
  void SkipRecord(std::string_view& input, size_t start_index, bool is_file_end) {
    const size_t initial_size = input.size();
    const std::string_view record = input;
    const CsvFieldEnd first_end = SkipFields(input);
    if (initial_size - input.size() > kMaxRecordSize) {
      // The inner lines of a valid record are no records, so the reader fails on its size.
      if (!open_reader_ || !HasSyntaxError(open_reader_(start_index))) return;
      // A quote is not closed, so the first line is a malformed record of its own.
      input = record.substr(std::min(record.find_first_of("\r\n"), record.size()));
      return;
    }
    if (first_end != CsvFieldEnd::kTextAfterQuote) return;
    const std::string_view from_line_end = input.substr(std::min(input.find_first_of("\r\n"), input.size()));
    if (numbering_.continues_after_syntax_error) {
      // Jackson starts a field after the UTF-16 unit that it has rejected.
      input.remove_prefix(IsSupplementaryLeadByte(input.front()) ? 1 : GetPrefix(input, 1).size());
      const CsvFieldEnd end = SkipFields(input);
      const bool may_be_valid = end == CsvFieldEnd::kRecordEnd || (end == CsvFieldEnd::kUnclosedQuote && !is_file_end);
      if (may_be_valid && initial_size - input.size() <= kMaxRecordSize) return;
    }
    // A second error fails Flink, so no later line is part of the record. Exceeding kMaxRecordSize counts as one.
    input = from_line_end;
  }

  const CsvOptions options_;
  const bool keeps_blank_lines_;
  RecordNumbering numbering_;
  ByteReaderFactory open_reader_;
  std::string field_text_;
};

}  // namespace

std::unique_ptr<RecordSplitter> CreateCsvSplitter(const Schema& schema, const CsvOptions& options) {
  return std::make_unique<CsvSplitter>(options, schema.size() == 1 || options.ignores_parse_errors);
}

}  // namespace lockstep
