#include "formats/csv/csv_splitter.h"

#include <algorithm>

#include "common/simd.h"
#include "formats/csv/csv_scanner.h"
#include "formats/text/line_splitter.h"

namespace lockstep {
namespace {

class CsvSplitter final : public LineSplitter {
 public:
  CsvSplitter(CsvOptions options, bool keeps_blank_lines)
      : options_(std::move(options)), keeps_blank_lines_(keeps_blank_lines) {}

  SplitResult Split(std::string_view bytes, bool is_file_end, std::vector<Record>& records,
                    std::string& /*storage*/) override {
    return RunVectorized([&]() LOCKSTEP_INLINE {
      SplitResult result;
      while (result.byte_count < bytes.size()) {
        std::string_view input = bytes.substr(result.byte_count);
        const char* start = input.data();
        if (options_.allows_comments) SkipCsvComments(options_, input);
        const char* record_start = input.data();
        const bool is_simple = SkipSimpleRecord(input);
        if (!is_simple) SkipRecord(input);
        // A final CR may be half of a CRLF.
        if (!is_file_end && (input.empty() || input == "\r")) break;

        const std::string_view payload(record_start, input.data() - record_start);
        const bool is_blank = payload.empty() || (payload[0] == ' ' && options_.delimiter != ' ' &&
                                                  payload.find_first_not_of(' ') == std::string_view::npos);
        if (!is_blank || (keeps_blank_lines_ && !options_.allows_comments)) records.push_back({.payload = payload});
        result.line_count += std::count(start, is_simple ? record_start : input.data(), '\n');
        if (input.starts_with('\r')) input.remove_prefix(1);
        if (input.starts_with('\n')) {
          input.remove_prefix(1);
          ++result.line_count;
        }
        result.byte_count = bytes.size() - input.size();
      }
      return result;
    });
  }

 private:
  // Advances to the first line break if that certainly ends the record: no escape precedes it, and quotes only enclose
  // whole fields.
  LOCKSTEP_INLINE bool SkipSimpleRecord(std::string_view& input) const {
    uint64_t is_in_quotes = 0;  // All bits are equal.
    uint64_t may_open = 1;
    for (size_t index = 0; index < input.size(); index += 64) {
      const ByteBlock<64> block(input.data() + index);
      const uint64_t line_breaks = block.FindAnyOf('\n', '\r') | ~MakeLowMask(input.size() - index);
      const uint64_t content = (line_breaks - 1) & ~line_breaks;
      const uint64_t quotes = options_.quote ? block.FindEqual(*options_.quote) & content : 0;
      if (options_.escape && (block.FindEqual(*options_.escape) & content) != 0) return false;
      uint64_t quoted = quotes;
      for (int shift = 1; shift < 64; shift *= 2) quoted ^= quoted << shift;
      quoted ^= is_in_quotes;
      const uint64_t boundaries = block.FindEqual(options_.delimiter) | quotes;
      if ((quotes & quoted & ~(boundaries << 1 | may_open)) != 0) return false;
      // Text after a closing quote makes SkipRecord stop at the first line break as well.
      is_in_quotes = -(quoted >> 63);
      may_open = boundaries >> 63;
      if (line_breaks != 0) {
        if (is_in_quotes != 0) return false;
        input.remove_prefix(index + std::countr_zero(line_breaks));
        return true;
      }
    }
    return false;
  }

  void SkipRecord(std::string_view& input) {
    CsvFieldEnd end = CsvFieldEnd::kDelimiter;
    while (end == CsvFieldEnd::kDelimiter) end = ConsumeCsvField(options_, input, field_text_);
    if (end == CsvFieldEnd::kTextAfterQuote) input.remove_prefix(std::min(input.find_first_of("\r\n"), input.size()));
  }

  const CsvOptions options_;
  const bool keeps_blank_lines_;
  std::string field_text_;
};

}  // namespace

std::unique_ptr<RecordSplitter> CreateCsvSplitter(const Schema& schema, const CsvOptions& options) {
  return std::make_unique<CsvSplitter>(options, schema.size() == 1 || options.ignores_parse_errors);
}

}  // namespace lockstep
