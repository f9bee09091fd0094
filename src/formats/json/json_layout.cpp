#include "formats/json/json_layout.h"

namespace lockstep {

JsonLayout::JsonLayout(std::string_view payload, std::span<const JsonLeaf> leaves, size_t column_count) {
  std::vector<bool> is_present(column_count);
  const char* position = payload.data();
  for (const JsonLeaf& leaf : leaves) {
    AddLiteral({position, leaf.begin});
    steps_.back().has_value = true;
    steps_.back().field = leaf.field;
    position = leaf.end;
    if (leaf.field == nullptr) continue;
    std::fill_n(is_present.begin() + static_cast<ptrdiff_t>(leaf.field->first_column), leaf.field->column_count, true);
  }
  // It includes the closing brace. Whatever follows that is ignored, so a longer record matches too.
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

void JsonLayout::Decode(RecordTile& tile, JsonValueReader& reader, std::vector<uint32_t>& failed_rows) const {
  for (const Step& step : steps_) {
    // Calls `read_value(text, cursor)` for each record that continues with the step's literal.
    const auto advance = [&](const auto& read_value) LOCKSTEP_INLINE {
      const ByteBlock<kMaxLiteralSize> literal(step.literal);
      const size_t literal_size = step.literal_size;
      const uint64_t literal_mask = MakeLowMask(literal_size);
      tile.Advance(failed_rows, [&](const RecordCursor& cursor) LOCKSTEP_INLINE -> const char* {
        const uint64_t differences = ByteBlock<kMaxLiteralSize>(cursor.position).FindDifferences(literal);
        const char* text = cursor.position + literal_size;
        if ((differences & literal_mask) != 0 || text > cursor.end) [[unlikely]]
          return nullptr;
        return read_value(text, cursor);
      });
    };
    JsonField* field = step.field;
    if (!step.has_value) {
      RunVectorized([&]() LOCKSTEP_INLINE { advance([](const char* text, const RecordCursor&) { return text; }); });
    } else {
      VisitScalarKind(field == nullptr ? ScalarKind::kOther : field->reader.kind(), [&]<ScalarKind Kind>() {
        RunVectorized([&]() LOCKSTEP_INLINE {
          ScalarReader scalar_reader = Kind == ScalarKind::kOther ? ScalarReader() : field->reader;
          advance([&](const char* text, const RecordCursor& cursor) LOCKSTEP_INLINE {
            const char* value_end = ReadUsualJsonValue<Kind>(scalar_reader, text, cursor.end, cursor.row);
            if (value_end != nullptr) [[likely]]
              return value_end;
            return reader.ReadValue(field, text, cursor.end, cursor.row);
          });
          if (Kind == ScalarKind::kTimestamp) field->reader = scalar_reader;
        });
      });
    }
    if (tile.cursors().empty()) return;
  }
  if (missing_columns_.empty()) return;
  std::array<uint32_t, RecordTile::kCapacity> rows;
  auto* rows_end = std::ranges::transform(tile.cursors(), rows.data(), &RecordCursor::row).out;
  for (const size_t column_index : missing_columns_) reader.SetNulls(column_index, {rows.data(), rows_end});
}

}  // namespace lockstep
