#include "formats/avro/avro_fast_path.h"

#include "formats/string_store.h"

namespace lockstep {
namespace {

// Decodes one field of the writer's record for a whole tile.
class FieldDecoder {
 public:
  // `column` is nullptr if the field is only validated.
  FieldDecoder(const AvroSchemaResolution& resolution, Column* column, RecordTile& tile,
               std::vector<uint32_t>& failed_rows)
      : resolution_(resolution), column_(column), tile_(tile), failed_rows_(failed_rows), usual_(&resolution) {
    // The usual branch of a union is its first that is not null.
    const std::vector<const AvroType*>& branches = resolution.writer->children;
    if (resolution.writer->kind == AvroKind::kUnion && branches.size() >= 2) {
      usual_index_ = branches[0]->kind == AvroKind::kNull;
      if (resolution.field != nullptr) usual_ = &resolution.children[usual_index_];
    }
    usual_kind_ = usual_index_ < 0 ? resolution.writer->kind : branches[usual_index_]->kind;
  }

  void Decode(const AvroPacker& packer, ValuePacker& output) {
    const TypeKind target = resolution_.field == nullptr ? TypeKind::kNull : resolution_.field->type.kind;
    const bool is_skipped = resolution_.field == nullptr;
    if (!usual_->mismatch.empty()) return DecodeUnusual();
    if (IsAvroContainer(usual_kind_)) return DecodeContainers(packer, output);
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
    if (usual_kind_ == AvroKind::kEnum && target == TypeKind::kString) return DecodeSymbols();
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
    Element* elements = column_ == nullptr ? nullptr : column_->mutable_data<Element>();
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

  void DecodeContainers(const AvroPacker& packer, ValuePacker& output) {
    tile_.Advance(failed_rows_, [&](const RecordCursor& cursor) {
      const char* end = column_ == nullptr ? packer.Skip(cursor.position, cursor.end)
                                           : packer.Pack(cursor.position, cursor.end, cursor.row, output);
      return end != nullptr ? end : ReadAnyValue(cursor.position, cursor.end, cursor.row);
    });
    if (column_ != nullptr) output.StoreValues(*column_);
  }

  void DecodeUnusual() {
    tile_.Advance(failed_rows_,
                  [&](const RecordCursor& cursor) { return ReadAnyValue(cursor.position, cursor.end, cursor.row); });
  }

  // Decodes the whole tile with vector arithmetic if no value is null, and each ends within the word at its cursor.
  template <typename Element>
  LOCKSTEP_INLINE bool TryDecodeShortIntegers(bool is_int) {
    const std::span<const char* const> positions = tile_.positions();
    const bool is_union = usual_index_ >= 0;
    const uint64_t index_byte = is_union ? usual_index_ * 2 : 0;
    const uint64_t index_mask = is_union ? 0xff : 0;
    const uint64_t final_bit_mask = 0x8080808080808080 & ~index_mask;
    if (positions.empty() || (~LoadUnaligned<uint64_t>(positions[0]) & final_bit_mask) == 0) return false;
    std::array<uint64_t, RecordTile::kCapacity> words;
#pragma clang loop vectorize(disable) unroll_count(4)
    for (size_t index = 0; index < positions.size(); ++index) words[index] = LoadUnaligned<uint64_t>(positions[index]);
    RecordTile::Positions ends;
    uint64_t failures = 0;
    for (size_t index = 0; index < positions.size(); ++index) {
      const uint64_t final_bits = ~words[index] & final_bit_mask;
      const uint64_t value_mask = final_bits ^ (final_bits - 1);
      const uint64_t bits = CompactVarintBits((words[index] & value_mask) >> 8 * is_union);
      failures |= ((words[index] & index_mask) ^ index_byte) | uint64_t{final_bits == 0} | (is_int ? bits >> 32 : 0);
      ends[index] = positions[index] + std::popcount(value_mask) / 8;
      words[index] = bits >> 1 ^ -(bits & 1);
    }
    if (failures != 0 || !tile_.TryAdvance(ends)) return false;
    if (column_ != nullptr) {
      StoreElements(tile_.rows(), column_->mutable_data<Element>(),
                    [&](size_t index) { return Element{static_cast<int64_t>(words[index])}; });
    }
    return true;
  }

  template <typename Element>
  void DecodeIntegers() {
    const bool is_int = usual_kind_ == AvroKind::kInt;
    if (RunVectorized([&]() LOCKSTEP_INLINE { return TryDecodeShortIntegers<Element>(is_int); })) return;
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
    Column* column = column_;
    DecodeUsual<StringRef>([=](const char* position, const char* end, StringRef* element)
                               LOCKSTEP_INLINE -> const char* {
                                 std::string_view text;
                                 if (!ReadAvroBytes(position, end, text) || (is_utf8 && !IsPaddedUtf8(text)))
                                   return nullptr;
                                 if (element != nullptr)
                                   StorePaddedString(text.begin(), text.size(), *column, *element);
                                 return text.end();
                               });
  }

  void DecodeSymbols() {
    DecodeUsual<StringRef>([this](const char* position, const char*, StringRef* element)
                               LOCKSTEP_INLINE -> const char* {
                                 const std::string_view symbol = usual_->FindSymbol(*position);
                                 if (symbol.empty()) return nullptr;
                                 if (element != nullptr)
                                   column_->SetString(element - column_->data<StringRef>(), symbol);
                                 return position + 1;
                               });
  }

  template <typename Element>
  void DecodeDecimals() {
    const int precision = resolution_.field->type.precision;
    DecodeUsual<Element>([=](const char* position, const char*, Element* element) LOCKSTEP_INLINE -> const char* {
      int64_t value = 0;
      position = ReadShortAvroDecimal(position, precision, value);
      if (element != nullptr) *element = value;
      return position;
    });
  }

  const char* ReadAnyValue(const char* position, const char* end, uint32_t row) {
    try {
      AvroInput input({position, end});
      const Value value = resolution_.Read(input);
      if (input.nulled_values().count != 0) return nullptr;  // The parser reports the record.
      if (column_ != nullptr) column_->SetValue(row, value);
      return input.position();
    } catch (const MalformedError&) {
      return nullptr;
    }
  }

  const AvroSchemaResolution& resolution_;
  Column* column_;
  RecordTile& tile_;
  std::vector<uint32_t>& failed_rows_;
  const AvroSchemaResolution* usual_;
  int usual_index_ = -1;
  AvroKind usual_kind_ = AvroKind::kNull;
};

}  // namespace

AvroTileDecoder::AvroTileDecoder(const AvroSchemaResolution& resolution, std::span<const FieldPath> fields,
                                 const Subfields& subfields)
    : is_nullable_(resolution.writer->kind == AvroKind::kUnion && resolution.children.size() == 2) {
  const AvroSchemaResolution& record = is_nullable_ ? resolution.children[1] : resolution;
  is_readable_ = record.writer->kind == AvroKind::kRecord && record.mismatch.empty() && record.defaults.empty();
  if (!is_readable_) return;
  missing_columns_.resize(fields.size());
  std::iota(missing_columns_.begin(), missing_columns_.end(), 0);
  for (const AvroSchemaResolution& child : record.children) {
    const auto field = child.field == nullptr
                           ? fields.end()
                           : std::ranges::find(fields, FieldPath{static_cast<int>(child.field_index)});
    const size_t column_index = field - fields.begin();
    const Subfields* accessed = field == fields.end() ? nullptr : subfields.FindMember(child.field->name);
    steps_.push_back(
        {&child, column_index, AvroPacker(child, accessed != nullptr ? *accessed : Subfields{.is_whole = false})});
    std::erase(missing_columns_, column_index);
  }
}

void AvroTileDecoder::Decode(std::span<Column> columns, RecordTile& tile, std::vector<uint32_t>& failed_rows) {
  tile.Advance(failed_rows,
               [is_readable = is_readable_, is_nullable = is_nullable_](const RecordCursor& cursor) -> const char* {
                 if (!is_readable || cursor.position == cursor.end || (is_nullable && *cursor.position != 2))
                   return nullptr;
                 return cursor.position + is_nullable;
               });
  if (tile.size() == 0) return;
  for (const Step& step : steps_) {
    Column* column = step.column_index < columns.size() ? &columns[step.column_index] : nullptr;
    FieldDecoder(*step.resolution, column, tile, failed_rows).Decode(step.packer, output_);
  }
  for (const size_t index : missing_columns_) {
    for (const uint32_t row : tile.rows()) columns[index].SetNull(row);
  }
}

}  // namespace lockstep
