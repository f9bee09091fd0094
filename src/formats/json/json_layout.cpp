#include "formats/json/json_layout.h"

#include "formats/json/json_tile_reader.h"

namespace lockstep {
namespace {

// For an undeclared field whose value has once started with `first_character`.
ScalarReader CreateValidator(char first_character) {
  if (first_character == '{' || first_character == '[') return {};
  const TypeKind kind = first_character == '"'   ? TypeKind::kString
                        : first_character <= '9' ? TypeKind::kDouble
                                                 : TypeKind::kBoolean;
  return {{kind}, /*uses_iso_8601=*/false};
}

LOCKSTEP_INLINE inline void ReadValues(JsonField* field, ScalarReader& scalar_reader, RecordTile& tile,
                                       JsonValueReader& reader, std::vector<uint32_t>& failed_rows) {
  RecordTile::Positions value_ends;
  if (scalar_reader.column() != nullptr && field->type->IsNested()) {
    reader.packer().PackTile(*field, tile, value_ends);
  } else {
    ReadUsualJsonValues(scalar_reader, tile, value_ends);
  }
  if (tile.TryAdvance(value_ends)) return;
  std::array<uint32_t, RecordTile::kCapacity> null_rows;
  size_t null_count = 0;
  tile.Advance(failed_rows, [&](const RecordCursor& cursor) LOCKSTEP_INLINE {
    const char* value_end = value_ends[cursor.index];
    if (value_end != nullptr) return value_end;
    if (LoadUnaligned<uint32_t>(cursor.position) != LoadUnaligned<uint32_t>("null")) {
      return reader.ReadMember(field, cursor.position, cursor.end, cursor.row);
    }
    null_rows[null_count++] = cursor.row;
    return cursor.position + 4;
  });
  if (field != nullptr) reader.SetNulls(*field, std::span(null_rows).first(null_count));
}

}  // namespace

JsonLayout::JsonLayout(std::string_view payload, std::span<const JsonLeaf> leaves, size_t column_count) {
  std::vector<bool> is_present(column_count);
  const char* position = payload.data();
  for (const JsonLeaf& leaf : leaves) {
    AddLiteral({position, leaf.begin});
    steps_.back().has_value = true;
    steps_.back().field = leaf.field;
    position = leaf.end;
    if (leaf.field == nullptr) {
      steps_.back().validator = CreateValidator(*leaf.begin);
      continue;
    }
    std::fill_n(is_present.begin() + static_cast<ptrdiff_t>(leaf.field->first_column), leaf.field->column_count, true);
  }
  // It includes the closing brace.
  AddLiteral({position, payload.data() + payload.size()});
  for (size_t index = 0; index < column_count; ++index) {
    if (!is_present[index]) missing_columns_.push_back(index);
  }
}

void JsonLayout::AddLiteral(std::string_view text) {
  for (size_t index = 0; index < text.size(); index += kMaxLiteralSize) {
    Step& step = steps_.emplace_back();
    step.literal_size = text.copy(step.literal, kMaxLiteralSize, index);
  }
}

LOCKSTEP_INLINE inline void JsonLayout::MatchLiteral(const Step& step, RecordTile& tile,
                                                     std::vector<uint32_t>& failed_rows) {
  using Block = ByteBlock<kMaxLiteralSize>;
  const Block literal(step.literal);
  const size_t size = step.literal_size;
  const std::span<const char* const> positions = tile.positions();
  Block changed_bits = literal ^ literal;
#pragma clang loop unroll_count(4)
  for (const char* position : positions) changed_bits = changed_bits | (Block(position) ^ literal);
  if ((~changed_bits.FindEqual(0) & MakeLowMask(size)) == 0) [[likely]] {
    if (tile.TrySkip(size)) return;
  }
  tile.Advance(failed_rows, [&](const RecordCursor& cursor) LOCKSTEP_INLINE {
    const bool is_match = (Block(cursor.position).FindDifferences(literal) & MakeLowMask(size)) == 0;
    return __builtin_unpredictable(is_match) ? cursor.position + size : nullptr;
  });
}

void JsonLayout::Decode(RecordTile& tile, JsonValueReader& reader, std::vector<uint32_t>& failed_rows) {
  RunVectorized([&]() LOCKSTEP_INLINE {
    for (Step& step : steps_) {
      MatchLiteral(step, tile, failed_rows);
      if (tile.size() == 0) return;
      if (step.has_value)
        ReadValues(step.field, step.field != nullptr ? step.field->reader : step.validator, tile, reader, failed_rows);
    }
    // The parser reports text after the object.
    tile.Advance(failed_rows, [](const RecordCursor& cursor) LOCKSTEP_INLINE {
      return cursor.position == cursor.end ? cursor.position : nullptr;
    });
  });
  for (const size_t column_index : missing_columns_) reader.SetNulls(column_index, tile.rows());
}

}  // namespace lockstep
