#include "formats/csv/csv_format.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

#include "formats/column_projection.h"
#include "formats/csv/csv_encoder.h"
#include "formats/csv/csv_fast_path.h"
#include "formats/csv/csv_parser.h"
#include "formats/csv/csv_splitter.h"

namespace lockstep {
namespace {

class CsvFormat final : public Format {
 public:
  CsvFormat(Schema schema, CsvOptions options) : schema_(std::move(schema)), options_(std::move(options)) {}

  bool IgnoresParseErrors() const override { return options_.ignores_parse_errors; }

  std::unique_ptr<Decoder> CreateDecoder(const std::vector<FieldPath>& fields,
                                         const DecodeOptions& decode_options) const override {
    // Flink's file source does not convert unused columns.
    Schema schema = schema_;
    const std::vector<bool> is_used = FindUsedColumns(schema, fields);
    for (size_t index = 0; options_.reads_files && index < schema.size(); ++index) {
      if (!is_used[index]) schema[index].type = {TypeKind::kString};
    }
    const size_t min_field_count =
        options_.reads_files ? ProjectUsedColumns(schema_, fields, decode_options).schema.size() : schema_.size();
    const FastPathFactory create_fast_path = [&](const std::vector<FieldPath>& decoded_fields) {
      return decode_options.mode == DecodeMode::kPlain ? nullptr : CreateCsvFastPath(schema, decoded_fields, options_);
    };
    return std::make_unique<RecordDecoder>(
        schema, fields, options_.ignores_parse_errors,
        CreateCsvParser(schema, options_, min_field_count, CreateBlankLineFilter(fields, decode_options)),
        create_fast_path);
  }

  std::unique_ptr<Encoder> CreateEncoder() const override { return CreateCsvEncoder(schema_, options_); }

  std::unique_ptr<RecordSplitter> CreateSplitter() const override { return CreateCsvSplitter(schema_, options_); }

 private:
  // To Flink, a blank line of a file is a record with one field. It yields no row here if that would fail Flink's
  // reader.
  BlankLineFilter CreateBlankLineFilter(const std::vector<FieldPath>& fields,
                                        const DecodeOptions& decode_options) const {
    if (!options_.reads_files || CreateSplitter()->ReadsBlankLines()) return nullptr;
    Schema used_columns = ProjectUsedColumns(schema_, fields, decode_options).schema;
    const auto accepts_row = [accepts = decode_options.accepts_blank_line_row, size = schema_.size()](Row row) {
      row.resize(size);
      return !accepts || accepts(std::move(row));
    };
    auto accepts_null_row = [accepts_row](std::string_view) { return accepts_row({}); };
    // Flink's projection keeps the first column only if the job reads no metadata column either.
    if (used_columns.empty() && !decode_options.used_columns.empty()) return accepts_null_row;
    if (used_columns.empty() && !schema_.empty()) used_columns = {schema_.front()};
    if (used_columns.size() != 1 || used_columns[0].name != schema_.front().name) {
      if (used_columns.size() == 1 && !used_columns[0].is_not_null) return accepts_null_row;
      return [](std::string_view) { return false; };
    }
    return [accepts_row, type = used_columns[0].type, options = options_](std::string_view line) {
      try {
        NulledValues nulled;
        return accepts_row({ConvertCsvField(line, type, options, nulled)});
      } catch (const MalformedError&) {
        return false;
      }
    };
  }

  Schema schema_;
  CsvOptions options_;
};

std::optional<char> FindCharacter(OptionReader& options, const std::string& key, bool allows_escape = false) {
  std::optional<std::string> text = options.FindString(key);
  if (!text) return std::nullopt;
  if (std::string unescaped; allows_escape && absl::CUnescape(*text, &unescaped)) text = unescaped;
  if (text->size() != 1 || !absl::ascii_isascii(text->front()) || *text == "\n" || *text == "\r") {
    options.RefuseOption(key, "it must be one ASCII character other than a line break");
  }
  return text->front();
}

bool IsSimpleType(const DataType& type) {
  if (type.kind == TypeKind::kTime) return type.precision <= 3;
  return !type.IsNested() && type.kind != TypeKind::kIntervalMonths && type.kind != TypeKind::kIntervalMillis;
}

void ValidateColumn(const Field& column, const TableDefinition& table) {
  const bool is_list = column.type.kind == TypeKind::kRow || column.type.kind == TypeKind::kArray;
  if (is_list ? std::ranges::all_of(column.type.fields, IsSimpleType, &Field::type) : IsSimpleType(column.type)) return;
  throw PlanError(table.location, "CSV cannot hold column '{}' of table '{}', whose type is {}", column.name,
                  table.name, column.type.ToString());
}

}  // namespace

std::shared_ptr<const Format> CreateCsvFormat(const std::string& option_prefix, const Schema& schema,
                                              OptionReader& options) {
  CsvOptions csv{.reads_files = IsFileTable(options)};
  csv.delimiter = FindCharacter(options, option_prefix + "field-delimiter", true).value_or(',');
  csv.element_delimiter = FindCharacter(options, option_prefix + "array-element-delimiter").value_or(';');
  csv.escape = FindCharacter(options, option_prefix + "escape-character");
  csv.quote = FindCharacter(options, option_prefix + "quote-character");
  if (!options.GetBool(option_prefix + "disable-quote-character", false)) {
    csv.quote = csv.quote.value_or('"');
  } else if (csv.quote) {
    options.RefuseOption(option_prefix + "quote-character", "it cannot be combined with 'disable-quote-character'");
  }
  if (csv.quote == csv.delimiter || csv.escape == csv.delimiter) {
    throw PlanError(options.table().location, "the CSV delimiter of table '{}' is also its quote or escape character",
                    options.table().name);
  }
  csv.null_literal = options.FindString(option_prefix + "null-literal");
  csv.allows_comments = options.GetBool(option_prefix + "allow-comments", false);
  csv.ignores_parse_errors = options.GetBool(option_prefix + "ignore-parse-errors", false);
  // Flink documents the default `true`, but applies the option only if it is set, and its file sink never does.
  const bool requests_scientific = options.GetBool(option_prefix + "write-bigdecimal-in-scientific-notation", false);
  csv.encodes_plain_decimals = !csv.reads_files && !requests_scientific;
  for (const Field& column : schema) ValidateColumn(column, options.table());
  return std::make_shared<CsvFormat>(schema, std::move(csv));
}

}  // namespace lockstep
