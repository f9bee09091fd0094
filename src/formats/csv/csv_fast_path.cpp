#include "formats/csv/csv_fast_path.h"

#include <absl/strings/ascii.h>
#include <simdjson.h>

#include "formats/csv/csv_parser.h"
#include "formats/csv/csv_scanner.h"
#include "formats/record_tile.h"
#include "formats/text/prefix.h"
#include "formats/text/scalar_reader.h"

namespace lockstep {
namespace {

// The special characters. One that is not in use is a line feed, which is special anyway.
struct CsvCharacters {
  char delimiter;
  char quote;
  char escape;
};

// Reads the usual spelling of a field, with or without quotes, and returns its end or nullptr.
template <ScalarKind Kind>
LOCKSTEP_INLINE inline const char* ReadUsualField(ScalarReader& reader, CsvCharacters characters,
                                                  const RecordCursor& cursor) {
  const bool is_quoted = *cursor.position == characters.quote;
  if (is_quoted && (characters.quote == '\n' || cursor.position == cursor.end)) return nullptr;
  const char* text = cursor.position + is_quoted;
  const char* text_end = text;
  if constexpr (Kind == ScalarKind::kString) {
    const char terminator = is_quoted ? characters.quote : characters.delimiter;
    for (int size = 32; size == 32 && text_end < cursor.end; text_end += size) {
      size = std::countr_zero(
          static_cast<uint32_t>(ByteBlock<32>(text_end).FindBelowOrAnyOf('\r' + 1, terminator, characters.escape)));
    }
    text_end = std::min(text_end, cursor.end);
    reader.StoreString(text, text_end - text, cursor.row);
  } else {
    text_end = reader.Read<Kind>(text, cursor.row);
  }
  if (text_end == nullptr || !is_quoted) return text_end;
  return text_end < cursor.end && *text_end == characters.quote ? text_end + 1 : nullptr;
}

class CsvFastPath final : public FastPath {
 public:
  CsvFastPath(Schema schema, std::vector<FieldPath> fields, const CsvOptions& options)
      : schema_(std::move(schema)),
        fields_(std::move(fields)),
        options_(options),
        characters_{options.delimiter, options.quote.value_or('\n'), options.escape.value_or('\n')} {
    for (const Field& column : schema_) readers_.emplace_back(column.type, false);
  }

  void Decode(std::span<const Record> records, std::span<Column> columns,
              std::vector<uint32_t>& declined_indexes) override {
    for (size_t index = 0; index < fields_.size(); ++index) readers_[fields_[index][0]].Bind(&columns[index]);
    DecodeTiles(records, columns, rows_, declined_indexes, [&](std::vector<uint32_t>& rows) {
      tile_.Reset(records, rows);
      rows.clear();
      tile_.Advance(rows, [&](const RecordCursor& cursor) { return HasPreamble(cursor) ? nullptr : cursor.position; });
      for (size_t index = 0; index < schema_.size(); ++index) {
        VisitScalarKind(readers_[index].kind(), [&]<ScalarKind Kind>() { DecodeColumn<Kind>(index, rows); });
      }
    });
  }

 private:
  // Whether the record is empty, or may start with a byte-order mark or a comment.
  bool HasPreamble(const RecordCursor& cursor) const {
    const char first = *cursor.position;
    return cursor.position == cursor.end || first == kByteOrderMark[0] ||
           (options_.allows_comments && (first == '#' || absl::ascii_isspace(first)));
  }

  template <ScalarKind Kind>
  void DecodeColumn(size_t index, std::vector<uint32_t>& failed_rows) {
    RunVectorized([&]() LOCKSTEP_INLINE {
      ScalarReader reader = readers_[index];
      RecordTile::Positions value_ends;
      const bool has_value_ends = reader.ReadTile(tile_, /*has_quoted_timestamps=*/false, value_ends);
      const CsvCharacters characters = characters_;
      const bool is_last = index + 1 == schema_.size();
      const bool has_null_literal = options_.null_literal.has_value();
      tile_.Advance(failed_rows, [&](const RecordCursor& cursor) LOCKSTEP_INLINE {
        const char* end = has_value_ends ? value_ends[cursor.index] : nullptr;
        if (end == nullptr) end = ReadUsualField<Kind>(reader, characters, cursor);
        const bool is_complete =
            end != nullptr && (is_last ? end == cursor.end : end < cursor.end && *end == characters.delimiter);
        if (is_complete && !(has_null_literal && MayBeNullLiteral(cursor.position, end))) [[likely]] {
          return end + !is_last;
        }
        return ReadAnyField(index, cursor.position, cursor.end, cursor.row);
      });
      readers_[index] = reader;
    });
  }

  bool MayBeNullLiteral(const char* begin, const char* end) const {
    const bool is_quoted = begin != end && *begin == characters_.quote;
    return std::string_view(begin + is_quoted, end - is_quoted) == *options_.null_literal;
  }

  const char* ReadAnyField(size_t index, const char* begin, const char* end, uint32_t row) {
    std::string_view input(begin, end);
    const CsvFieldEnd field_end = ConsumeCsvField(options_, input, text_);
    const bool is_last = index + 1 == schema_.size();
    if (field_end != (is_last ? CsvFieldEnd::kRecordEnd : CsvFieldEnd::kDelimiter) || (is_last && !input.empty()) ||
        !simdjson::validate_utf8(begin, input.data() - begin)) {
      return nullptr;
    }
    try {
      const Value value = ConvertCsvField(text_, schema_[index].type, options_);
      if (Column* column = readers_[index].column()) column->SetValue(row, value);
    } catch (const MalformedError&) {
      return nullptr;
    }
    return input.data();
  }

  const Schema schema_;
  const std::vector<FieldPath> fields_;
  const CsvOptions options_;
  const CsvCharacters characters_;
  std::vector<ScalarReader> readers_;
  RecordTile tile_;
  std::vector<uint32_t> rows_;
  std::string text_;
};

}  // namespace

std::unique_ptr<FastPath> CreateCsvFastPath(const Schema& schema, const std::vector<FieldPath>& fields,
                                            const CsvOptions& options) {
  for (const char character : {options.delimiter, options.quote.value_or('"'), options.escape.value_or('\\')}) {
    if (absl::ascii_isalnum(character) || std::string_view(".-: ").find(character) != std::string_view::npos) {
      return nullptr;
    }
  }
  if (std::ranges::any_of(fields, [](const FieldPath& field) { return field.size() > 1; })) return nullptr;
  return std::make_unique<CsvFastPath>(schema, fields, options);
}

}  // namespace lockstep
