#include "types/batch.h"

#include <algorithm>

#include "types/order_key.h"

namespace lockstep {
namespace {

// Copies `count` elements to the rows of `target` that start at index `first` of `target_rows`.
template <typename T>
void ScatterElements(const T* __restrict source, size_t count, std::span<const uint32_t> target_rows, size_t first,
                     T* __restrict target) {
  if (target_rows.empty()) {
    std::copy_n(source, count, target + first);
    return;
  }
  const uint32_t* rows = target_rows.data() + first;
  for (size_t index = 0; index < count; ++index) target[rows[index]] = source[index];
}

// `get_column` returns a batch's column. It may be nullptr only for watermarks.
template <typename GetColumn>
ColumnPtr ConcatenateColumn(const DataType& type, std::span<const BatchSlice> slices,
                            std::span<const uint32_t> target_rows, size_t row_count, GetColumn get_column) {
  auto target = std::make_shared<Column>(type, row_count);
  size_t first = 0;
  for (const BatchSlice& slice : slices) {
    const size_t count = slice.end - slice.begin;
    if (const Column* source = get_column(*slice.batch)) {
      VisitStorage(target->storage(), [&]<typename T>() {
        ScatterElements(source->data<T>() + slice.begin, count, target_rows, first, target->mutable_data<T>());
      });
      if (source->nulls() != nullptr) {
        ScatterElements(source->nulls() + slice.begin, count, target_rows, first, target->GetMutableNulls());
      }
      target->ShareStrings(*source);
    } else {
      const std::vector<int64_t> watermarks(count, kMinWatermark);
      ScatterElements(watermarks.data(), count, target_rows, first, target->mutable_data<int64_t>());
    }
    first += count;
  }
  return target;
}

}  // namespace

Row Batch::GetRow(size_t row) const {
  Row values;
  values.reserve(columns.size());
  for (const ColumnPtr& column : columns) values.push_back(column->GetValue(row));
  return values;
}

size_t Batch::ComputeByteSize() const {
  size_t byte_size = 0;
  for (const ColumnPtr& column : columns) byte_size += column->ComputeByteSize();
  for (const auto member : kOrderColumns) byte_size += order.*member ? (order.*member)->ComputeByteSize() : 0;
  return byte_size;
}

Batch MakeBatch(std::span<const DataType> types, std::span<const Row> rows) {
  Batch batch{.row_count = rows.size()};
  for (size_t index = 0; index < types.size(); ++index) {
    auto column = std::make_shared<Column>(types[index], rows.size());
    for (size_t row = 0; row < rows.size(); ++row) column->SetValue(row, rows[row][index]);
    batch.columns.push_back(std::move(column));
  }
  return batch;
}

Batch TakeRows(const Batch& source, std::span<const uint32_t> rows) {
  Batch target{.row_count = rows.size()};
  target.columns.reserve(source.columns.size());
  for (const ColumnPtr& column : source.columns) target.columns.push_back(TakeRows(*column, rows));
  for (const auto member : kOrderColumns) {
    if (source.order.*member) target.order.*member = TakeRows(*(source.order.*member), rows);
  }
  return target;
}

Batch ConcatenateSlices(std::span<const BatchSlice> all_slices, std::span<const uint32_t> target_rows) {
  Batch target;
  std::vector<BatchSlice> slices;
  slices.reserve(all_slices.size());
  for (const BatchSlice& slice : all_slices) {
    if (slice.begin != slice.end) slices.push_back(slice);
    target.row_count += slice.end - slice.begin;
  }
  if (slices.empty()) return target;
  const Batch& first = *slices.front().batch;
  if (target_rows.empty() && slices.size() == 1 && target.row_count == first.row_count) return first;

  for (size_t index = 0; index < first.columns.size(); ++index) {
    target.columns.push_back(ConcatenateColumn(first.columns[index]->type(), slices, target_rows, target.row_count,
                                               [&](const Batch& batch) { return batch.columns[index].get(); }));
  }
  for (const auto member : kOrderColumns) {
    const auto get_column = [&](const Batch& batch) { return (batch.order.*member).get(); };
    const auto has_column = [&](const BatchSlice& slice) { return get_column(*slice.batch) != nullptr; };
    const auto sample = std::ranges::find_if(slices, has_column);
    if (sample == slices.end() || (member != &RowOrder::watermarks && !std::ranges::all_of(slices, has_column))) {
      continue;
    }
    target.order.*member =
        ConcatenateColumn(get_column(*sample->batch)->type(), slices, target_rows, target.row_count, get_column);
  }
  return target;
}

Batch ConcatenateBatches(std::span<const Batch> batches) {
  std::vector<BatchSlice> slices;
  slices.reserve(batches.size());
  for (const Batch& batch : batches) slices.push_back({&batch, 0, batch.row_count});
  return ConcatenateSlices(slices);
}

}  // namespace lockstep
