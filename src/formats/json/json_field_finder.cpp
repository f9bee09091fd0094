#include "formats/json/json_field_finder.h"

#include <absl/strings/ascii.h>

namespace lockstep {
namespace {

constexpr size_t kMaxNameSize = 30;

// Returns the position of the closing quote of the only string in `payload` that has the size and the last character
// of `name`. Returns nullptr unless the record is a flat object without escapes and has too few commas to repeat a
// field.
LOCKSTEP_INLINE inline const char* FindOnlyCandidate(std::string_view payload, size_t name_size, char last_character,
                                                     size_t field_count) {
  size_t bracket_count = 0;
  size_t comma_count = 0;
  size_t candidate_count = 0;
  const char* candidate = nullptr;
  uint64_t previous_quotes = 0;
  uint64_t previous_last_characters = 0;
  for (size_t start = 0; start < payload.size(); start += 64) {
    const ByteBlock<64> block(payload.data() + start);
    const uint64_t content = MakeLowMask(payload.size() - start);
    const uint64_t quotes = block.FindEqual('"');
    const uint64_t last_characters = block.FindEqual(last_character);
    const uint64_t candidates = quotes & content & (last_characters << 1 | previous_last_characters >> 63) &
                                (quotes << (name_size + 1) | previous_quotes >> (63 - name_size));
    bracket_count += std::popcount(block.FindAnyOf('}', '\\') & content);
    comma_count += std::popcount(block.FindEqual(',') & content);
    candidate_count += std::popcount(candidates);
    candidate = candidates != 0 ? payload.data() + start + std::countr_zero(candidates) : candidate;
    previous_quotes = quotes;
    previous_last_characters = last_characters;
  }
  const bool is_flat = bracket_count == 1 && payload.front() == '{' && payload.back() == '}';
  return is_flat && candidate_count == 1 && comma_count < field_count ? candidate : nullptr;
}

}  // namespace

bool IsSearchableName(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameSize && absl::ascii_isalpha(name.front()) &&
         std::ranges::all_of(name, [](char character) { return absl::ascii_isalnum(character) || character == '_'; });
}

void FindJsonField(JsonValueReader& reader, JsonField& field, std::span<const Record> records,
                   std::span<const uint32_t> rows, std::vector<uint32_t>& failed_rows) {
  char pattern_text[32] = {};
  const size_t name_size = field.name.copy(pattern_text, kMaxNameSize);
  std::string_view("\":").copy(pattern_text + name_size, 2);
  const size_t field_count = reader.root().children.size();
  RecordTile tile;
  tile.Reset(records, rows);
  RunVectorized([&]() LOCKSTEP_INLINE {
    const char last_character = field.name.back();
    tile.Advance(failed_rows, [&](const RecordCursor& cursor) LOCKSTEP_INLINE {
      return FindOnlyCandidate({cursor.position, cursor.end}, name_size, last_character, field_count);
    });
  });
  VisitScalarKind(field.reader.kind(), [&]<ScalarKind Kind>() {
    RunVectorized([&]() LOCKSTEP_INLINE {
      const ByteBlock<32> pattern(pattern_text);
      ScalarReader scalar_reader = field.reader;
      tile.Advance(failed_rows, [&](const RecordCursor& cursor) LOCKSTEP_INLINE -> const char* {
        const uint64_t differences = ByteBlock<32>(cursor.position - name_size).FindDifferences(pattern);
        if ((differences & MakeLowMask(name_size + 2)) != 0) return nullptr;
        const char* text = cursor.position + 2 + (cursor.position[2] == ' ');
        const char* value_end = ReadUsualJsonValue<Kind>(scalar_reader, text, cursor.end, cursor.row);
        return value_end != nullptr && (*value_end == ',' || *value_end == '}') ? value_end : nullptr;
      });
      field.reader = scalar_reader;
    });
  });
}

}  // namespace lockstep
