#include "expression/kernel.h"

#include <algorithm>

namespace lockstep {
namespace {

class ValueKernel final : public Kernel {
 public:
  ValueKernel(DataType result_type, bool can_fail, ValueFunction function)
      : Kernel(std::move(result_type), can_fail), function_(std::move(function)) {}

  Value EvaluateRow(std::span<const Value> arguments) const override { return function_(arguments); }

 private:
  ValueFunction function_;
};

}  // namespace

ColumnPtr Kernel::EvaluateColumns(std::span<const ColumnPtr> arguments, size_t row_count) const {
  auto result = std::make_shared<Column>(result_type_, row_count);
  Row values(arguments.size());
  for (size_t row = 0; row < row_count; ++row) {
    for (size_t index = 0; index < arguments.size(); ++index) {
      if (row < arguments[index]->size()) values[index] = arguments[index]->GetValue(row);
    }
    result->SetValue(row, EvaluateRow(values));
  }
  return result;
}

void PropagateNulls(const Column& argument, Column& result) {
  const uint8_t* __restrict source = argument.nulls();
  if (source == nullptr) return;
  uint8_t* __restrict target = result.GetMutableNulls();
  const size_t row_count = result.size();
  if (argument.size() == row_count) {
    for (size_t row = 0; row < row_count; ++row) target[row] |= source[row];
  } else if (source[0] != 0) {
    std::fill_n(target, row_count, 1);
  }
}

ColumnPtr ConvertExactStorage(const Column& source, const DataType& type) {
  auto target = std::make_shared<Column>(type, source.size());
  if (source.storage() == Storage::kInt64) {
    std::copy_n(source.data<int64_t>(), source.size(), target->mutable_data<Int128>());
  } else {
    std::copy_n(source.data<Int128>(), source.size(), target->mutable_data<int64_t>());
  }
  PropagateNulls(source, *target);
  return target;
}

KernelPtr CreateValueKernel(DataType result_type, bool can_fail, ValueFunction function) {
  return std::make_shared<ValueKernel>(std::move(result_type), can_fail, std::move(function));
}

}  // namespace lockstep
