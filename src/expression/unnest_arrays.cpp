#include "expression/unnest_arrays.h"

#include <numeric>

#include "expression/column_loop.h"
#include "types/nested_column.h"

namespace lockstep {
namespace {

ColumnPtr NumberElements(std::span<const ColumnPtr> arguments, const DataType& type) {
  const std::vector<uint32_t>& offsets = arguments[0]->GetChildren().offsets;
  auto ordinals = std::make_shared<Column>(type.fields[0].type, offsets.back());
  auto* elements = ordinals->mutable_data<int64_t>();
  for (size_t row = 0; row + 1 < offsets.size(); ++row)
    std::iota(elements + offsets[row], elements + offsets[row + 1], 1);
  return PackCollections(type, {offsets, {ordinals}}, arguments[0]->nulls());
}

ColumnPtr RemoveElementsOfNullRows(std::span<const ColumnPtr> arguments, const DataType& type) {
  const uint8_t* nulls = arguments[1]->GetChildren().columns[0]->nulls();
  if (nulls == nullptr) return arguments[0];
  const ChildColumns& children = arguments[0]->GetChildren();
  LOCKSTEP_CHECK(children.offsets == arguments[1]->GetChildren().offsets, "the arrays of an UNNEST differ in length");
  std::vector<uint32_t> kept_indexes;
  std::vector<uint32_t> offsets = {0};
  for (size_t row = 0; row < arguments[0]->size(); ++row) {
    for (uint32_t index = children.offsets[row]; index < children.offsets[row + 1]; ++index) {
      if (nulls[index] == 0) kept_indexes.push_back(index);
    }
    offsets.push_back(kept_indexes.size());
  }
  return PackCollections(type, {std::move(offsets), {TakeRows(*children.columns[0], kept_indexes)}},
                         arguments[0]->nulls());
}

}  // namespace

ExpressionPtr MakeOrdinalArray(const ExpressionPtr& array) { return BindOrdinalArray({"$ORDINALS", {array}}); }

ExpressionPtr BindOrdinalArray(const FunctionCall& call) {
  const auto number_elements = [](const Row& elements) {
    Row ordinals;
    while (ordinals.size() < elements.size()) ordinals.push_back({std::ssize(ordinals) + 1});
    return ordinals;
  };
  return BindWithColumnLoop(call, MakeArrayType({TypeKind::kInt}), number_elements, NumberElements);
}

ExpressionPtr SkipNullRows(const ExpressionPtr& array, const ExpressionPtr& row_array) {
  return BindNullRowSkipping({"$SKIP_NULL_ROWS", {array, row_array}});
}

ExpressionPtr BindNullRowSkipping(const FunctionCall& call) {
  const auto remove_elements = [](const Row& elements, const Row& rows) {
    Row kept_elements;
    for (size_t index = 0; index < rows.size(); ++index) {
      if (!rows[index].IsNull()) kept_elements.push_back(elements[index]);
    }
    return kept_elements;
  };
  return BindWithColumnLoop(call, call.GetType(0), remove_elements, RemoveElementsOfNullRows);
}

}  // namespace lockstep
