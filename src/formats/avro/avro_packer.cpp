#include "formats/avro/avro_packer.h"

#include <algorithm>

namespace lockstep {

class AvroPacker::Compiler {
 public:
  // `resolution` is nullptr for a value that is skipped, and `subfields` for one that is not packed.
  Node Compile(const AvroType& type, const AvroSchemaResolution* resolution, const Subfields* subfields, int depth) {
    if (resolution != nullptr && resolution->field == nullptr) resolution = nullptr;
    Node node{.is_declared = resolution != nullptr,
              .is_packed = resolution != nullptr && subfields != nullptr,
              .depth = depth,
              .type = &type,
              .resolution = resolution};
    const AvroType* value_type = &type;
    const std::optional<int> value_index = FindNullableBranch(type);
    if (value_index) {
      node.value_branch = static_cast<char>(2 * *value_index);
      node.accepts_null = resolution == nullptr || resolution->children[1 - *value_index].mismatch.empty();
      value_type = type.children[*value_index];
      if (resolution != nullptr) resolution = &resolution->children[*value_index];
    }
    // A named type may contain itself.
    if (depth == kMaxDepth || ++node_count_ > kMaxNodeCount) return node;
    node.encoding = ChooseEncoding(value_type->kind, resolution);
    if (node.encoding == Encoding::kRecord) CompileFields(*value_type, resolution, subfields, node);
    if (node.encoding == Encoding::kArray || node.encoding == Encoding::kMap)
      CompileItems(*value_type, resolution, subfields, node);
    node.is_union = value_index && node.encoding != Encoding::kOther;
    return node;
  }

 private:
  static constexpr int kMaxDepth = 16;
  static constexpr size_t kMaxNodeCount = 2048;

  static Encoding ChooseEncoding(AvroKind kind, const AvroSchemaResolution* resolution) {
    if (resolution != nullptr && (!resolution->mismatch.empty() || !resolution->defaults.empty()))
      return Encoding::kOther;
    const TypeKind target = resolution == nullptr ? TypeKind::kNull : resolution->field->type.kind;
    switch (kind) {
      case AvroKind::kInt:
        if (target == TypeKind::kInt || target == TypeKind::kBigInt || target == TypeKind::kDate) return Encoding::kInt;
        return resolution == nullptr ? Encoding::kLong : Encoding::kOther;
      case AvroKind::kEnum:
        if (target == TypeKind::kString) return Encoding::kSymbol;
        return resolution == nullptr ? Encoding::kLong : Encoding::kOther;
      case AvroKind::kLong:
        if (target == TypeKind::kTimestamp || target == TypeKind::kTimestampLtz) return Encoding::kTimestamp;
        return resolution == nullptr || target == TypeKind::kBigInt ? Encoding::kLong : Encoding::kOther;
      case AvroKind::kBytes:
      case AvroKind::kString:
        if (target == TypeKind::kDecimal) return Encoding::kDecimal;
        return target == TypeKind::kString ? Encoding::kText : Encoding::kBytes;
      case AvroKind::kBoolean:
        return Encoding::kBoolean;
      case AvroKind::kFloat:
        return Encoding::kFloat;
      case AvroKind::kDouble:
        return Encoding::kDouble;
      case AvroKind::kRecord:
        return Encoding::kRecord;
      case AvroKind::kArray:
        return Encoding::kArray;
      case AvroKind::kMap:
        return Encoding::kMap;
      default:
        return Encoding::kOther;
    }
  }

  static bool CanBeEmpty(const Node& node) {
    const AvroKind kind = node.type->kind;
    if (kind == AvroKind::kRecord) return std::ranges::all_of(node.children, CanBeEmpty);
    return kind == AvroKind::kNull || (kind == AvroKind::kFixed && node.type->fixed_size == 0);
  }

  const Node& CompileChild(const AvroType& type, const AvroSchemaResolution* resolution, const Subfields* subfields,
                           Node& parent) {
    const size_t index = parent.children.size();
    return parent.children.emplace_back(Compile(*type.children[index],
                                                resolution == nullptr ? nullptr : &resolution->children[index],
                                                subfields, parent.depth + 1));
  }

  void CompileFields(const AvroType& type, const AvroSchemaResolution* resolution, const Subfields* subfields,
                     Node& node) {
    size_t ordered_count = 0;
    for (size_t index = 0; index < type.children.size(); ++index) {
      const Field* field = node.is_packed ? resolution->children[index].field : nullptr;
      const Node& child =
          CompileChild(type, resolution, field == nullptr ? nullptr : subfields->FindMember(field->name), node);
      if (child.is_declared && child.resolution->field_index == ordered_count) ++ordered_count;
    }
    node.field_count = resolution == nullptr ? 0 : resolution->field->type.fields.size();
    node.has_declared_order = ordered_count == node.field_count;
  }

  void CompileItems(const AvroType& type, const AvroSchemaResolution* resolution, const Subfields* subfields,
                    Node& node) {
    Subfields values;
    if (node.encoding == Encoding::kMap && subfields != nullptr) {
      node.packed_keys = ListPackedKeys(*subfields);
      values = subfields->MergeMembers();
      subfields = &values;
    }
    // Only AvroInput limits the number of items that take no bytes.
    if (CanBeEmpty(CompileChild(type, resolution, subfields, node))) node.encoding = Encoding::kOther;
  }

  size_t node_count_ = 0;
};

// Reads values that end by `end_`. Without `Writes` it only validates them, and uses no output.
template <bool Writes>
class AvroPacker::Reader {
 public:
  Reader(const char* end, ValuePacker* output) : end_(end), output_(output) {}

  // It inlines `Depth` levels of containers.
  template <int Depth>
  LOCKSTEP_INLINE PackCursor ReadValue(const Node& node, PackCursor cursor) const {
    if constexpr (Writes) cursor.output = output_->Reserve(cursor.output);
    if (node.is_union && *cursor.input++ != node.value_branch) {
      if (!node.accepts_null || cursor.input[-1] != (node.value_branch ^ 2) || cursor.input > end_) return {};
      return {cursor.input, PackPlaceholder(node, cursor.output)};
    }
    if (node.encoding <= Encoding::kBytes) return ReadBytes(node, cursor);
    if (node.encoding <= Encoding::kDecimal) {
      cursor = node.encoding <= Encoding::kTimestamp ? ReadInteger(node, cursor) : ReadOtherNumber(node, cursor);
      return cursor.input > end_ ? PackCursor() : cursor;
    }
    if (cursor.input > end_) return {};  // The union's index was in the padding.
    if (node.encoding == Encoding::kSymbol) return ReadSymbol(node, cursor);
    if constexpr (Depth == 0) {
      return ReadContainerOutOfLine(node, cursor);
    } else {
      return ReadContainer<Depth - 1>(node, cursor);
    }
  }

  [[gnu::noinline]] PackCursor ReadContainerOutOfLine(const Node& node, PackCursor cursor) const {
    if (node.encoding == Encoding::kOther) return ReadOther(node, cursor);
    if (Writes && !node.is_packed) {
      return {Reader<false>(end_, nullptr).ReadContainerOutOfLine(node, cursor).input,
              PackPlaceholder(node, cursor.output)};
    }
    return RunVectorized([&, reader = *this]() LOCKSTEP_INLINE {
      if (node.encoding != Encoding::kRecord) return reader.template ReadCollection<1>(node, cursor);
      if (Writes && !node.has_declared_order) return reader.ReadUnorderedRecord(node, cursor);
      return reader.template ReadRecord<0>(node, cursor);
    });
  }

 private:
  LOCKSTEP_INLINE static char* PackPlaceholder(const Node& node, char* output) {
    return Writes && node.is_declared ? PackNull(output) : output;
  }

  template <typename T>
  LOCKSTEP_INLINE static char* PackNumber(const Node& node, T value, char* output) {
    return Writes && node.is_packed ? PackScalar(value, output) : PackPlaceholder(node, output);
  }

  template <int Depth>
  LOCKSTEP_INLINE PackCursor ReadContainer(const Node& node, PackCursor cursor) const {
    if (!Writes || node.is_packed) {
      if (node.encoding == Encoding::kRecord && (!Writes || node.has_declared_order))
        return ReadRecord<0>(node, cursor);
      if constexpr (Depth > 0) {
        if (node.encoding == Encoding::kArray || node.encoding == Encoding::kMap)
          return ReadCollection<Depth>(node, cursor);
      }
    }
    return ReadContainerOutOfLine(node, cursor);
  }

  LOCKSTEP_INLINE PackCursor ReadBytes(const Node& node, PackCursor cursor) const {
    std::string_view bytes;
    if (!ReadAvroBytes(cursor.input, end_, bytes) || (node.encoding == Encoding::kText && !IsPaddedUtf8(bytes)))
      return {};
    return {bytes.end(), Writes && node.is_packed ? output_->PackString(bytes, cursor.output)
                                                  : PackPlaceholder(node, cursor.output)};
  }

  LOCKSTEP_INLINE PackCursor ReadSymbol(const Node& node, PackCursor cursor) const {
    const AvroSchemaResolution& resolution =
        node.is_union ? node.resolution->children[node.value_branch / 2] : *node.resolution;
    const std::string_view symbol = resolution.FindSymbol(*cursor.input);
    if (symbol.empty() || cursor.input >= end_) return {};
    if (!Writes || !node.is_packed) return {cursor.input + 1, PackPlaceholder(node, cursor.output)};
    char* text = PackHead(ValueTag::kString, symbol.size(), output_->Reserve(cursor.output, symbol.size()));
    return {cursor.input + 1, std::ranges::copy(symbol, text).out};
  }

  LOCKSTEP_INLINE static PackCursor ReadInteger(const Node& node, PackCursor cursor) {
    if (!Writes || !node.is_packed) {
      // A value that is only validated cannot overflow in so few bytes.
      const size_t size = MeasureShortAvroLong(LoadUnaligned<uint64_t>(cursor.input));
      if (size <= (node.encoding == Encoding::kInt ? 4 : 8))
        return {cursor.input + size, PackPlaceholder(node, cursor.output)};
    }
    int64_t value = 0;
    const char* end = ReadAvroLong(cursor.input, value);
    if (node.encoding == Encoding::kTimestamp) return {end, PackNumber(node, Timestamp{value}, cursor.output)};
    if (node.encoding == Encoding::kInt && value != static_cast<int32_t>(value)) return {};
    return {end, PackNumber(node, value, cursor.output)};
  }

  LOCKSTEP_INLINE static PackCursor ReadOtherNumber(const Node& node, PackCursor cursor) {
    const auto [input, output] = cursor;
    if (node.encoding == Encoding::kDouble) return {input + 8, PackNumber(node, LoadUnaligned<double>(input), output)};
    if (node.encoding == Encoding::kFloat)
      return {input + 4, PackNumber<double>(node, LoadUnaligned<float>(input), output)};
    if (node.encoding == Encoding::kBoolean) return {input + 1, PackNumber(node, *input == 1, output)};
    int64_t value = 0;
    const char* end = ReadShortAvroDecimal(input, node.resolution->field->type.precision, value);
    return {end, PackNumber<Int128>(node, value, output)};
  }

  template <int Depth>
  LOCKSTEP_INLINE PackCursor ReadRecord(const Node& node, PackCursor cursor) const {
    if constexpr (Writes) cursor.output = PackHead(ValueTag::kContainer, node.field_count, cursor.output);
    for (const Node& child : node.children) {
      cursor = ReadValue<Depth>(child, cursor);
      if (cursor.input == nullptr) break;
    }
    return cursor;
  }

  LOCKSTEP_INLINE PackCursor ReadUnorderedRecord(const Node& node, PackCursor cursor) const {
    const size_t first_member = output_->members().size();
    output_->members().resize(first_member + node.field_count);
    cursor.output = PackHead(ValueTag::kContainer, node.field_count, cursor.output);
    for (const Node& child : node.children) {
      const size_t begin = output_->GetOffset(cursor.output);
      cursor = ReadValue<0>(child, cursor);
      if (cursor.input == nullptr) return {};
      if (child.is_declared)
        output_->members()[first_member + child.resolution->field_index] = {begin, output_->GetOffset(cursor.output)};
    }
    return {cursor.input, output_->ReorderMembers(first_member, cursor.output)};
  }

  LOCKSTEP_INLINE PackCursor ReadEntry(const Node& node, PackCursor cursor) const {
    std::string_view key;
    if (!ReadAvroBytes(cursor.input, end_, key) || (node.is_declared && !IsPaddedUtf8(key))) return {};
    if (!Writes || !IsPackedKey(node.packed_keys, key)) {
      return {Reader<false>(end_, nullptr).template ReadValue<0>(node.children[0], {key.end()}).input, cursor.output};
    }
    const size_t begin = output_->GetOffset(cursor.output);
    cursor = ReadValue<0>(node.children[0], {key.end(), output_->PackString(key, cursor.output)});
    if (cursor.input != nullptr) output_->members().push_back({begin, output_->GetOffset(cursor.output)});
    return cursor;
  }

  template <int Depth>
  LOCKSTEP_INLINE PackCursor ReadCollection(const Node& node, PackCursor cursor) const {
    const bool is_map = node.encoding == Encoding::kMap;
    const size_t head = Writes ? output_->GetOffset(cursor.output) : 0;
    const size_t first_member = Writes ? output_->members().size() : 0;
    if constexpr (Writes) cursor.output = PackHead(ValueTag::kContainer, 0, cursor.output);
    size_t value_count = 0;
    while (cursor.input < end_ && *cursor.input != 0) {
      int64_t count = 0;
      cursor.input = ReadAvroLong(cursor.input, count);
      if (int64_t byte_count = 0; count < 0) cursor.input = ReadAvroLong(cursor.input, byte_count);
      if (cursor.input == nullptr || cursor.input > end_ || count == 0) return {};
      for (uint64_t left = count < 0 ? -static_cast<uint64_t>(count) : count; left > 0; --left, ++value_count) {
        cursor = is_map ? ReadEntry(node, cursor) : ReadValue<Depth>(node.children[0], cursor);
        if (cursor.input == nullptr) return {};
      }
    }
    if (cursor.input++ == end_) return {};
    if constexpr (!Writes) return cursor;
    if (!is_map) return {cursor.input, output_->SetLength(head, value_count, cursor.output)};
    char* output = output_->FinishMap(head, first_member, /*is_avro=*/true, cursor.output);
    return {output == nullptr ? nullptr : cursor.input, output};
  }

  PackCursor ReadOther(const Node& node, PackCursor cursor) const {
    // A container is declined, because AvroInput must count its values together with those of the whole record.
    const auto is_container = [](const AvroType* type) { return IsAvroContainer(type->kind); };
    if (is_container(node.type) || std::ranges::any_of(node.type->children, is_container)) return {};
    try {
      AvroInput input({cursor.input, end_});
      if (!node.is_declared) {
        SkipAvroValue(*node.type, input);
        return {input.position(), cursor.output};
      }
      const Value value = node.resolution->Read(input);
      if (input.nulled_values().count != 0) return {};  // The parser reports the record.
      return {input.position(), Writes && node.is_packed ? output_->PackValue(value, cursor.output)
                                                         : PackPlaceholder(node, cursor.output)};
    } catch (const MalformedError&) {
      return {};
    }
  }

  const char* const end_;
  ValuePacker* const output_;
};

AvroPacker::AvroPacker(const AvroSchemaResolution& resolution, const Subfields& subfields)
    : root_(Compiler().Compile(*resolution.writer, &resolution, &subfields, 0)) {}

AvroPacker::AvroPacker(const AvroType& type) : root_(Compiler().Compile(type, nullptr, nullptr, 0)) {}

const char* AvroPacker::Pack(const char* position, const char* end, uint32_t row, ValuePacker& output) const {
  return RunVectorized([&]() LOCKSTEP_INLINE {
    const PackCursor cursor = Reader<true>(end, &output).ReadValue<2>(root_, {position, output.Start()});
    if (cursor.input != nullptr) output.Finish(row, cursor.output);
    return cursor.input;
  });
}

const char* AvroPacker::Skip(const char* position, const char* end) const {
  return RunVectorized(
      [&]() LOCKSTEP_INLINE { return Reader<false>(end, nullptr).ReadValue<2>(root_, {position}).input; });
}

}  // namespace lockstep
