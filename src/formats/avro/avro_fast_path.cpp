#include "formats/avro/avro_fast_path.h"

#include <simdjson.h>

#include "formats/string_store.h"
#include "types/decimal.h"

namespace lockstep {
namespace {

// Decodes one field of the writer's record for a whole tile.
class FieldDecoder {
 public:
  // `fields` and `columns` are those at or below the field.
  FieldDecoder(const AvroSchemaResolution& resolution, std::span<const FieldPath> fields, std::span<Column> columns,
               RecordTile& tile, std::vector<uint32_t>& failed_rows)
      : resolution_(resolution),
        fields_(fields),
        columns_(columns),
        tile_(tile),
        failed_rows_(failed_rows),
        usual_(&resolution) {
    // The usual branch of a union is its first that is not null.
    const std::vector<const AvroType*>& branches = resolution.writer->children;
    if (resolution.writer->kind == AvroKind::kUnion && branches.size() >= 2) {
      usual_index_ = branches[0]->kind == AvroKind::kNull;
      if (resolution.field != nullptr) usual_ = &resolution.children[usual_index_];
    }
    usual_kind_ = usual_index_ < 0 ? resolution.writer->kind : branches[usual_index_]->kind;
  }

  void Decode() {
    const TypeKind target = resolution_.field == nullptr ? TypeKind::kNull : resolution_.field->type.kind;
    const bool is_skipped = resolution_.field == nullptr;
    if (!usual_->mismatch.empty()) return DecodeUnusual();
    if (usual_kind_ == AvroKind::kInt || usual_kind_ == AvroKind::kLong) {
      if (target == TypeKind::kTimestamp || target == TypeKind::kTimestampLtz) return DecodeIntegers<Timestamp>();
      if (is_skipped || target == TypeKind::kInt || target == TypeKind::kBigInt || target == TypeKind::kDate) {
        return DecodeIntegers<int64_t>();
      }
    }
    if (usual_kind_ == AvroKind::kString || usual_kind_ == AvroKind::kBytes) {
      if (target != TypeKind::kDecimal) return DecodeStrings(target == TypeKind::kString);
      return GetStorage(resolution_.field->type) == Storage::kInt64 ? DecodeDecimals<int64_t>()
                                                                    : DecodeDecimals<Int128>();
    }
    if (usual_kind_ == AvroKind::kDouble) return DecodeFixedSize<double, double>([](double value) { return value; });
    if (usual_kind_ == AvroKind::kFloat) return DecodeFixedSize<float, double>([](float value) { return value; });
    if (usual_kind_ == AvroKind::kBoolean)
      return DecodeFixedSize<uint8_t, uint8_t>([](uint8_t byte) { return byte == 1; });
    DecodeUnusual();
  }

 private:
  // Calls `read(position, end, element)` for each value of the usual branch. `element` is nullptr without a column.
  template <typename Element, typename Read>
  void DecodeUsual(const Read& read) {
    Element* elements = columns_.empty() ? nullptr : columns_[0].mutable_data<Element>();
    const bool is_union = usual_index_ >= 0;
    const auto index_byte = static_cast<char>(usual_index_ * 2);
    RunVectorized([&]() LOCKSTEP_INLINE {
      tile_.Advance(failed_rows_, [=, this](const RecordCursor& cursor) LOCKSTEP_INLINE {
        if (!is_union || *cursor.position == index_byte) [[likely]] {
          const char* end =
              read(cursor.position + is_union, cursor.end, elements == nullptr ? nullptr : elements + cursor.row);
          if (end != nullptr) [[likely]]
            return end;
        }
        return ReadAnyValue(cursor.position, cursor.end, cursor.row);
      });
    });
  }

  void DecodeUnusual() {
    tile_.Advance(failed_rows_,
                  [&](const RecordCursor& cursor) { return ReadAnyValue(cursor.position, cursor.end, cursor.row); });
  }

  template <typename Element>
  void DecodeIntegers() {
    const bool is_int = usual_kind_ == AvroKind::kInt;
    DecodeUsual<Element>([=](const char* position, const char*, Element* element) LOCKSTEP_INLINE {
      // A value that is only validated cannot overflow in so few bytes.
      const size_t size = MeasureShortAvroLong(LoadUnaligned<uint64_t>(position));
      if (element == nullptr && size <= (is_int ? 4 : 8)) return position + size;
      int64_t value = 0;
      position = ReadAvroLong(position, value);
      if (element != nullptr) *element = Element{value};
      return is_int && value != static_cast<int32_t>(value) ? nullptr : position;
    });
  }

  template <typename Encoded, typename Element, typename Convert>
  void DecodeFixedSize(const Convert& convert) {
    DecodeUsual<Element>([=](const char* position, const char*, Element* element) LOCKSTEP_INLINE {
      if (element != nullptr) *element = convert(LoadUnaligned<Encoded>(position));
      return position + sizeof(Encoded);
    });
  }

  void DecodeStrings(bool is_utf8) {
    Column* column = columns_.data();
    DecodeUsual<StringRef>(
        [=](const char* position, const char* end, StringRef* element) LOCKSTEP_INLINE -> const char* {
          int64_t size = static_cast<uint8_t>(*position) / 2;
          const char* text = (*position & 0x81) == 0 ? position + 1 : ReadAvroLong(position, size);
          if (text == nullptr || size < 0 || size > end - text) return nullptr;
          const bool is_short_ascii = size <= 32
                                          ? (ByteBlock<32>(text).FindNonAscii() & MakeLowMask(size)) == 0
                                          : size <= 64 && (ByteBlock<64>(text).FindNonAscii() & MakeLowMask(size)) == 0;
          if (is_utf8 && !is_short_ascii && !simdjson::validate_utf8(text, size)) return nullptr;
          if (element != nullptr) StorePaddedString(text, size, *column, *element);
          return text + size;
        });
  }

  template <typename Element>
  void DecodeDecimals() {
    const int precision = resolution_.field->type.precision;
    DecodeUsual<Element>([=](const char* position, const char*, Element* element) LOCKSTEP_INLINE -> const char* {
      const size_t size = static_cast<uint8_t>(*position) / 2;
      if ((*position & 1) != 0 || size - 1 >= 8) return nullptr;
      const int64_t value =
          static_cast<int64_t>(__builtin_bswap64(LoadUnaligned<uint64_t>(position + 1))) >> (64 - 8 * size);
      if (!FitsPrecision(value, precision)) return nullptr;
      if (element != nullptr) *element = value;
      return position + 1 + size;
    });
  }

  const char* ReadAnyValue(const char* position, const char* end, uint32_t row) {
    try {
      AvroInput input({position, end});
      const Value value = resolution_.Read(input);
      for (size_t index = 0; index < columns_.size(); ++index) {
        const std::span<const int> path = std::span(fields_[index]).subspan(1);
        columns_[index].SetValue(row, path.empty() || value.IsNull() ? value : GetFieldValue(value.Get<Row>(), path));
      }
      return input.position();
    } catch (const MalformedError&) {
      return nullptr;
    }
  }

  const AvroSchemaResolution& resolution_;
  std::span<const FieldPath> fields_;
  std::span<Column> columns_;
  RecordTile& tile_;
  std::vector<uint32_t>& failed_rows_;
  const AvroSchemaResolution* usual_;
  int usual_index_ = -1;
  AvroKind usual_kind_ = AvroKind::kNull;
};

}  // namespace

void DecodeAvroTile(const AvroSchemaResolution& resolution, std::span<const FieldPath> fields,
                    std::span<Column> columns, RecordTile& tile, std::vector<uint32_t>& failed_rows) {
  const bool is_nullable = resolution.writer->kind == AvroKind::kUnion && resolution.children.size() == 2;
  const AvroSchemaResolution& record = is_nullable ? resolution.children[1] : resolution;
  const bool is_readable =
      record.writer->kind == AvroKind::kRecord && record.mismatch.empty() && record.defaults.empty();
  tile.Advance(failed_rows, [&](const RecordCursor& cursor) -> const char* {
    if (!is_readable || cursor.position == cursor.end || (is_nullable && *cursor.position != 2)) return nullptr;
    return cursor.position + is_nullable;
  });
  if (tile.size() == 0) return;

  const auto get_column_index = [](const FieldPath& field) { return static_cast<size_t>(field[0]); };
  std::vector<bool> is_written(columns.size());
  for (const AvroSchemaResolution& child : record.children) {
    const auto child_fields = std::ranges::equal_range(fields, child.field_index, {}, get_column_index);
    const size_t first = child_fields.begin() - fields.begin();
    const size_t count = child.field == nullptr ? 0 : child_fields.size();
    FieldDecoder(child, fields.subspan(first, count), columns.subspan(first, count), tile, failed_rows).Decode();
    std::fill_n(is_written.begin() + static_cast<ptrdiff_t>(first), count, true);
  }
  for (size_t index = 0; index < columns.size(); ++index) {
    if (is_written[index]) continue;
    for (const uint32_t row : tile.rows()) columns[index].SetNull(row);
  }
}

}  // namespace lockstep
