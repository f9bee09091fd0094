#include "expression/element_encoding.h"

#include <numeric>

#include "types/nested_column.h"
#include "types/packed_value.h"
#include "types/timestamp_precision.h"

namespace lockstep {
namespace {

// $ENCODE_ELEMENT(value, keeps_null) returns the form of WriteValue. Without `keeps_null`, NULL stays NULL.
class ElementEncodingKernel final : public Kernel {
 public:
  ElementEncodingKernel(DataType type, bool keeps_null)
      : Kernel({TypeKind::kBytes}, /*can_fail=*/false), type_(std::move(type)), keeps_null_(keeps_null) {}

  Value EvaluateRow(std::span<const Value> arguments) const override {
    if (arguments[0].IsNull() && !keeps_null_) return {};
    Value value = arguments[0];
    TruncateTimestampValue(type_, value);
    std::string bytes;
    ByteWriter writer(bytes);
    WriteValue(value, writer);
    return {std::move(bytes)};
  }

  ColumnPtr EvaluateColumns(std::span<const ColumnPtr> arguments, size_t row_count) const override {
    if (HasTruncatedTimestamp(type_)) return Kernel::EvaluateColumns(arguments, row_count);
    // An element is an array of one without its head.
    std::vector<uint32_t> offsets(row_count + 1);
    std::iota(offsets.begin(), offsets.end(), 0);
    const ColumnPtr arrays = PackColumns(MakeArrayType(type_), arguments.first(1), offsets, nullptr);
    auto result = std::make_shared<Column>(result_type(), row_count);
    result->ShareStrings(*arrays);
    for (size_t row = 0; row < row_count; ++row) {
      const std::string_view element = arrays->data<StringRef>()[row].view().substr(GetPackedHeadSize(1));
      result->mutable_data<StringRef>()[row] = StringRef::FromPaddedText(element);
      if (!keeps_null_ && GetValueTag(element.begin()) == ValueTag::kNull) result->SetNull(row);
    }
    return result;
  }

 private:
  DataType type_;
  bool keeps_null_;
};

// $DECODE_ARRAY(elements) reads a concatenation of those.
class ArrayDecodingKernel final : public Kernel {
 public:
  explicit ArrayDecodingKernel(DataType type) : Kernel(std::move(type), /*can_fail=*/false) {}

  Value EvaluateRow(std::span<const Value> arguments) const override {
    if (arguments[0].IsNull()) return {};
    Row elements;
    for (ByteReader reader(arguments[0].Get<std::string>()); !reader.remaining().empty();)
      elements.push_back(ReadValue(reader));
    return {std::move(elements)};
  }

  ColumnPtr EvaluateColumns(std::span<const ColumnPtr> arguments, size_t row_count) const override {
    const Column& lists = *arguments[0];
    auto result = std::make_shared<Column>(result_type(), row_count);
    std::string bytes;
    for (size_t row = 0; row < row_count; ++row) {
      const std::string_view elements = lists.data<StringRef>()[row & GetRowMask(lists)].view();
      uint64_t count = 0;
      for (const char* element = elements.begin(); element != elements.end(); ++count)
        element = SkipPackedValue(element);
      bytes.resize(GetPackedHeadSize(count));
      PackHead(ValueTag::kContainer, count, bytes.data());
      count == 0 ? result->SetNull(row) : result->SetString(row, bytes.append(elements));
    }
    return result;
  }
};

}  // namespace

ExpressionPtr BindElementEncoding(const FunctionCall& call) {
  const bool keeps_null = call.arguments.at(1)->literal.Get<bool>();
  return call.BindKernel(std::make_shared<ElementEncodingKernel>(call.GetType(0), keeps_null));
}

ExpressionPtr BindArrayDecoding(const FunctionCall& call, const DataType& array_type) {
  return call.BindKernel(std::make_shared<ArrayDecodingKernel>(array_type));
}

}  // namespace lockstep
