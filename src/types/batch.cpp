#include "types/batch.h"

#include <algorithm>

#include "types/order_key.h"

namespace lockstep {
namespace {

constexpr size_t kCacheLineSize = 64;
constexpr size_t kMaxPrefetchSize = 2048;
constexpr size_t kPrefetchSliceCount = 2;

// The rows of one slice in one column.
struct ColumnSlice {
  const Column* column;  // nullptr only for missing watermarks.
  size_t begin;
  size_t count;
};

// Slices are short and cold, so the hardware would notice each one only as it ends.
template <typename T>
void CopySlices(std::span<const ColumnSlice> slices, T* target) {
  for (size_t index = 0; index < slices.size(); ++index) {
    if (index + kPrefetchSliceCount < slices.size() && slices[index + kPrefetchSliceCount].column != nullptr) {
      const ColumnSlice& next = slices[index + kPrefetchSliceCount];
      const auto* bytes = reinterpret_cast<const char*>(next.column->data<T>() + next.begin);
      for (size_t offset = 0; offset < std::min(next.count * sizeof(T), kMaxPrefetchSize); offset += kCacheLineSize) {
        __builtin_prefetch(bytes + offset);
      }
    }
    const ColumnSlice& slice = slices[index];
    if (slice.column != nullptr) {
      std::copy_n(slice.column->data<T>() + slice.begin, slice.count, target);
    } else if constexpr (std::is_same_v<T, int64_t>) {
      std::fill_n(target, slice.count, kMinWatermark);
    }
    target += slice.count;
  }
}

// `scratch` has room for every row. Permuting through it keeps the random accesses in the cache, and the accesses to
// main memory sequential.
ColumnPtr ConcatenateColumn(const DataType& type, std::span<const ColumnSlice> slices, size_t row_count,
                            std::span<const uint32_t> source_rows, void* scratch) {
  auto target = std::make_shared<Column>(type, row_count);
  VisitStorage(target->storage(), [&]<typename T>() {
    CopySlices(slices, source_rows.empty() ? target->mutable_data<T>() : static_cast<T*>(scratch));
    GatherElements(static_cast<const T*>(scratch), source_rows, target->mutable_data<T>());
  });
  const auto has_nulls = [](const ColumnSlice& slice) { return slice.column && slice.column->nulls() != nullptr; };
  if (std::ranges::any_of(slices, has_nulls)) {
    uint8_t* nulls = source_rows.empty() ? target->GetMutableNulls() : static_cast<uint8_t*>(scratch);
    for (const ColumnSlice& slice : slices) {
      nulls = has_nulls(slice) ? std::copy_n(slice.column->nulls() + slice.begin, slice.count, nulls)
                               : std::fill_n(nulls, slice.count, 0);
    }
    GatherElements(static_cast<const uint8_t*>(scratch), source_rows, target->GetMutableNulls());
  }
  if (target->storage() == Storage::kString) {
    for (const ColumnSlice& slice : slices) target->ShareStrings(*slice.column);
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

Batch ConcatenateSlices(std::span<const BatchSlice> all_slices, std::span<const uint32_t> source_rows) {
  Batch target;
  std::vector<BatchSlice> slices;
  slices.reserve(all_slices.size());
  for (const BatchSlice& slice : all_slices) {
    if (slice.begin != slice.end) slices.push_back(slice);
    target.row_count += slice.end - slice.begin;
  }
  if (slices.empty()) return target;
  const Batch& first = *slices.front().batch;
  if (source_rows.empty() && slices.size() == 1 && target.row_count == first.row_count) return first;

  const auto scratch = std::make_unique_for_overwrite<Int128[]>(source_rows.size());
  std::vector<ColumnSlice> column_slices(slices.size());
  // Returns the first of the slices' columns that exists, and how many exist.
  const auto select_column = [&](auto get_column) {
    std::pair<const Column*, size_t> found = {nullptr, 0};
    for (size_t index = slices.size(); index-- > 0;) {
      const Column* column = get_column(*slices[index].batch);
      __builtin_prefetch(column);
      column_slices[index] = {column, slices[index].begin, slices[index].end - slices[index].begin};
      if (column != nullptr) found = {column, found.second + 1};
    }
    return found;
  };
  const auto concatenate = [&](const Column& sample) {
    return ConcatenateColumn(sample.type(), column_slices, target.row_count, source_rows, scratch.get());
  };
  for (size_t index = 0; index < first.columns.size(); ++index) {
    const auto [sample, count] = select_column([&](const Batch& batch) { return batch.columns[index].get(); });
    target.columns.push_back(concatenate(*sample));
  }
  for (const auto member : kOrderColumns) {
    const auto [sample, count] = select_column([&](const Batch& batch) { return (batch.order.*member).get(); });
    if (count == slices.size() || (count != 0 && member == &RowOrder::watermarks)) {
      target.order.*member = concatenate(*sample);
    }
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
