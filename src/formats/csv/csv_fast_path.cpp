#include "formats/csv/csv_fast_path.h"

#include <absl/strings/ascii.h>

#include "formats/csv/csv_parser.h"
#include "formats/csv/csv_scanner.h"
#include "formats/record_tile.h"
#include "formats/text/prefix.h"
#include "formats/text/scalar_reader.h"
#include "formats/utf8_validation.h"

namespace lockstep {
namespace {

// The special characters. One that is not in use is a line feed, which is special anyway.
struct CsvCharacters {
  char delimiter;
  char quote;
  char escape;
};

// Returns the first special character from `text`, or `end`. Returns nullptr unless the text before it is UTF-8.
LOCKSTEP_INLINE inline const char* SkipUtf8(const char* text, const char* end, char terminator, char escape) {
  const char* stop = text;
  for (int size = 32; size == 32 && stop < end; stop += size) {
    const ByteBlock<32> block(stop);
    size = std::countr_zero(static_cast<uint32_t>(block.FindInRange(0, '\r') | block.FindAnyOf(terminator, escape)));
  }
  stop = std::min(stop, end);
  return IsUtf8({text, stop}) ? stop : nullptr;
}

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
    if (text_end != cursor.end && static_cast<int8_t>(*text_end) < 0) [[unlikely]] {
      text_end = SkipUtf8(text_end, cursor.end, terminator, characters.escape);
      if (text_end == nullptr) return nullptr;
    }
    reader.StoreString(text, text_end - text, cursor.row);
  } else {
    text_end = reader.Read<Kind>(text, cursor.row);
  }
  if (text_end == nullptr || !is_quoted) return text_end;
  return text_end < cursor.end && *text_end == characters.quote ? text_end + 1 : nullptr;
}

// ReadUsualField for the short strings of a tile, without a branch on which of them are quoted.
LOCKSTEP_INLINE inline void ReadShortStrings(ScalarReader& reader, CsvCharacters characters, const RecordTile& tile,
                                             RecordTile::Positions& value_ends) {
  constexpr uint32_t kWidth = 32;
  const std::span<const char* const> positions = tile.positions();
  const char* const* ends = tile.ends().data();
  std::array<uint32_t, RecordTile::kCapacity> quotes;
  std::array<uint32_t, RecordTile::kCapacity> delimiters;
  std::array<uint32_t, RecordTile::kCapacity> other_stops;
  for (size_t index = 0; index < positions.size(); ++index) {
    const ByteBlock<kWidth> block(positions[index]);
    quotes[index] = block.FindEqual(characters.quote);
    delimiters[index] = block.FindEqual(characters.delimiter);
    other_stops[index] = block.FindBelowOrAnyOf('\r' + 1, characters.escape);
  }
  RecordTile::Positions texts;
  RecordTile::Positions string_ends;
  std::array<uint32_t, RecordTile::kCapacity> sizes;
  for (size_t index = 0; index < positions.size(); ++index) {
    const auto record_size = static_cast<uint32_t>(std::min<size_t>(ends[index] - positions[index], kWidth));
    const uint32_t is_quoted = quotes[index] & 1;
    const uint32_t stops = other_stops[index] | (is_quoted != 0 ? quotes[index] - 1 : delimiters[index]);
    const uint32_t stop = std::min<uint32_t>(std::countr_zero(stops), record_size);
    const bool is_closed = (stops & -stops & quotes[index] & ~other_stops[index]) != 0 && stop < record_size;
    const bool is_valid = is_quoted != 0 ? is_closed : stop < kWidth;
    sizes[index] = is_valid ? stop - is_quoted : 0;
    texts[index] = positions[index] + (is_valid ? is_quoted : 0);
    string_ends[index] = is_valid ? positions[index] + stop + is_quoted : nullptr;
  }
  value_ends = string_ends;
  reader.StoreStrings(tile.rows(), texts.data(), sizes.data());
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
    RunVectorized([&]<InstructionSet Set>() LOCKSTEP_INLINE {
      // Only AVX-512 counts the bits of vector elements quickly.
      constexpr bool kReadsShortStrings = Kind == ScalarKind::kString && Set == InstructionSet::kAvx512;
      ScalarReader reader = readers_[index];
      RecordTile::Positions value_ends;
      const CsvCharacters characters = characters_;
      if constexpr (kReadsShortStrings) ReadShortStrings(reader, characters, tile_, value_ends);
      const bool has_value_ends =
          kReadsShortStrings || reader.ReadTile(tile_, /*has_quoted_timestamps=*/false, value_ends);
      const bool is_last = index + 1 == schema_.size();
      const bool has_null_literal = options_.null_literal.has_value();
      if (has_value_ends && !has_null_literal && TryFinishFields(value_ends, is_last)) return;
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

  // Moves all cursors past the delimiters at `value_ends`, or none if any value does not end its field.
  LOCKSTEP_INLINE bool TryFinishFields(const RecordTile::Positions& value_ends, bool is_last) {
    const std::span<const char* const> ends = tile_.ends();
    if (is_last) return std::ranges::equal(ends, std::span(value_ends).first(ends.size()));
    RecordTile::Positions next_positions;
    uint64_t failures = 0;
    for (size_t index = 0; index < ends.size(); ++index)
      failures |= uint64_t{value_ends[index] == nullptr} | uint64_t{value_ends[index] >= ends[index]};
    if (failures != 0) return false;
    for (size_t index = 0; index < ends.size(); ++index) next_positions[index] = value_ends[index] + 1;
    char differences = 0;
#pragma clang loop vectorize(disable) unroll_count(4)
    for (size_t index = 0; index < ends.size(); ++index) differences |= *value_ends[index] ^ characters_.delimiter;
    return differences == 0 && tile_.TryAdvance(next_positions);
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
        !IsUtf8({begin, input.begin()})) {
      return nullptr;
    }
    try {
      NulledValues nulled;
      const Value value = ConvertCsvField(text_, schema_[index].type, options_, nulled);
      if (nulled.count != 0) return nullptr;  // The parser reports the record.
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
