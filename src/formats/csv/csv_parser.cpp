#include "formats/csv/csv_parser.h"

#include <absl/strings/str_split.h>
#include <simdjson.h>

#include "formats/csv/csv_scanner.h"
#include "formats/text/prefix.h"
#include "formats/text/scalar_text.h"
#include "formats/text/time_text.h"
#include "types/decimal.h"
#include "types/number_text.h"

namespace lockstep {
namespace {

std::optional<Value> ConvertScalar(std::string_view text, const DataType& type) {
  if (type.kind == TypeKind::kString) return Value{std::string(text)};
  if (type.kind == TypeKind::kDate) {
    if (const auto days = ParseJdbcDate(text)) return Value{*days};
  } else if (type.kind == TypeKind::kTime) {
    const auto unit = static_cast<int64_t>(GetPowerOfTen(3 - type.precision));
    if (const auto millis = ParseTimeOfDay(text, true)) return Value{*millis - *millis % unit};
  } else if (type.IsTimestamp()) {
    const TimestampSyntax syntax{.has_zone = type.kind == TypeKind::kTimestampLtz};
    if (const auto timestamp = ParseFormattedTimestamp(TrimJavaWhitespace(text), syntax)) return Value{*timestamp};
  } else {
    return ParseScalarText(text, type);
  }
  return std::nullopt;
}

Value ConvertList(std::string_view text, const DataType& type, const CsvOptions& options, NulledValues& nulled) {
  const bool is_row = type.kind == TypeKind::kRow;
  if (text.find(options.element_delimiter) == std::string_view::npos && TrimJavaWhitespace(text).empty()) {
    return is_row ? Value{} : Value{Row{}};
  }
  Row elements;
  for (const std::string& element :
       std::vector<std::string>(absl::StrSplit(std::string(text), options.element_delimiter))) {
    if (is_row && elements.size() == type.fields.size()) break;
    elements.push_back(ConvertCsvField(element, type.fields[is_row ? elements.size() : 0].type, options, nulled));
  }
  if (is_row && elements.size() < type.fields.size()) {
    if (!options.ignores_parse_errors) ThrowInvalidValue(text, type);
    nulled.AddValues(std::ssize(type.fields) - std::ssize(elements), DescribeInvalidValue(text, type));
    elements.resize(type.fields.size());
  }
  return {std::move(elements)};
}

class CsvParser final : public RecordParser {
 public:
  CsvParser(Schema schema, CsvOptions options, size_t min_field_count, BlankLineFilter is_blank_line_row)
      : schema_(std::move(schema)),
        options_(std::move(options)),
        min_field_count_(min_field_count),
        is_blank_line_row_(std::move(is_blank_line_row)) {}

  void Parse(std::string_view payload, std::vector<Row>& rows) override {
    if (!options_.reads_files) ConsumePrefix(payload, kByteOrderMark);
    if (is_blank_line_row_ && IsBlankCsvLine(options_, payload) && !is_blank_line_row_(payload)) return;
    SkipCsvComments(options_, payload);
    if (payload.empty() && !options_.reads_files) throw MalformedError("the message has no CSV record");
    if (!simdjson::validate_utf8(payload)) throw MalformedError("the record is not valid UTF-8");
    Row row;
    row.reserve(schema_.size());
    for (CsvFieldEnd end = CsvFieldEnd::kDelimiter; end == CsvFieldEnd::kDelimiter;) {
      end = ConsumeCsvField(options_, payload, text_);
      if (end == CsvFieldEnd::kUnclosedQuote) throw MalformedError("field {} has no closing quote", row.size() + 1);
      if (end == CsvFieldEnd::kTextAfterQuote) {
        throw MalformedError("field {} has text after its closing quote", row.size() + 1);
      }
      if (row.empty() && end != CsvFieldEnd::kDelimiter && min_field_count_ > 1 && !options_.ignores_parse_errors) {
        throw MalformedError("the record has 1 of the {} declared fields; check 'csv.field-delimiter'", schema_.size());
      }
      if (row.size() < schema_.size()) {
        row.push_back(ConvertColumn(schema_[row.size()]));
      } else if (end == CsvFieldEnd::kDelimiter || !TrimJavaWhitespace(text_).empty()) {
        throw MalformedError("the record has more than the {} declared fields", schema_.size());
      }
    }
    if (row.size() < min_field_count_) {
      const std::string reason = fmt::format("the record has {} of the {} declared fields", row.size(), schema_.size());
      if (!options_.ignores_parse_errors) throw MalformedError("{}", reason);
      nulled_values().AddValues(std::ssize(schema_) - std::ssize(row), reason);
    }
    row.resize(schema_.size());
    rows.push_back(std::move(row));
    if (!TrimJavaWhitespace(payload).empty()) {
      throw TrailingTextError("{} bytes follow the first CSV record", payload.size());
    }
  }

 private:
  Value ConvertColumn(const Field& column) {
    try {
      return nulled_values().ConvertField(
          column.name, [&] { return ConvertCsvField(text_, column.type, options_, nulled_values()); });
    } catch (const MalformedError& error) {
      throw MalformedError("field '{}': {}{}", column.name, error.what(),
                           text_ == column.name ? " (as in Flink, a header line is data)"
                           : text_.empty()      ? " (set 'csv.null-literal' = '' to read empty fields as NULL)"
                                                : "");
    }
  }

  const Schema schema_;
  const CsvOptions options_;
  const size_t min_field_count_;
  const BlankLineFilter is_blank_line_row_;
  std::string text_;
};

}  // namespace

std::unique_ptr<RecordParser> CreateCsvParser(const Schema& schema, const CsvOptions& options, size_t min_field_count,
                                              BlankLineFilter is_blank_line_row) {
  return std::make_unique<CsvParser>(schema, options, min_field_count, std::move(is_blank_line_row));
}

Value ConvertCsvField(std::string_view text, const DataType& type, const CsvOptions& options, NulledValues& nulled) {
  if (type.IsNested()) return ConvertList(text, type, options, nulled);
  if (text == options.null_literal) return {};
  std::optional<Value> value = ConvertScalar(text, type);
  if (!value && !options.ignores_parse_errors) ThrowInvalidValue(text, type);
  if ((!value || value->IsNull()) && !text.empty()) nulled.AddValues(1, DescribeInvalidValue(text, type));
  return std::move(value).value_or(Value{});
}

}  // namespace lockstep
