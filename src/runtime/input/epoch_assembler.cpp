#include "runtime/input/epoch_assembler.h"

#include <algorithm>

#include "runtime/exchange/batch_order.h"
#include "runtime/row_runs.h"

namespace lockstep {

Batch AssembleRows(std::span<const ChunkSlice> slices) {
  if (slices.empty()) return {};
  std::vector<BatchSlice> batch_slices;
  batch_slices.reserve(slices.size());
  for (const ChunkSlice& slice : slices) batch_slices.push_back({&slice.chunk->rows, slice.begin, slice.end});
  // The slices are in the order of the rest of the order key, so a stable sort by watermark is enough.
  const std::vector<uint32_t> sorted_rows = SortByWatermark(batch_slices);
  Batch rows = ConcatenateSlices(batch_slices, sorted_rows);

  auto partition_ids = std::make_shared<Column>(DataType{TypeKind::kBigInt}, rows.row_count);
  std::vector<int64_t> unsorted_ids;
  unsorted_ids.reserve(sorted_rows.size());
  int64_t* values = partition_ids->mutable_data<int64_t>();
  for (const ChunkSlice& slice : slices) {
    if (sorted_rows.empty()) {
      values = std::fill_n(values, slice.end - slice.begin, slice.partition_id);
    } else {
      unsorted_ids.insert(unsorted_ids.end(), slice.end - slice.begin, slice.partition_id);
    }
  }
  GatherElements(unsorted_ids.data(), sorted_rows, values);
  rows.order.partition_ids = std::move(partition_ids);
  return rows;
}

void AssembleSmallBatches(std::span<ChunkSlice> slices, absl::FunctionRef<void(const Batch&)> consume) {
  // Successive batches then mostly belong to the same windows.
  std::ranges::stable_sort(slices, {}, [](const ChunkSlice& slice) {
    return slice.chunk->rows.order.watermarks->data<int64_t>()[slice.begin];
  });
  const auto count_rows = [](const ChunkSlice& slice) { return slice.end - slice.begin; };
  ForEachRun(slices, count_rows, [&](std::span<ChunkSlice> run) {
    std::ranges::stable_sort(run, {}, &ChunkSlice::partition_id);
    consume(AssembleRows(run));
  });
}

Batch AssembleWatermarkChanges(std::vector<WatermarkChange> changes) {
  std::ranges::stable_sort(changes, {}, &WatermarkChange::cause);
  const auto make_column = [&](auto get_value) {
    auto column = std::make_shared<Column>(DataType{TypeKind::kBigInt}, changes.size());
    std::ranges::transform(changes, column->mutable_data<int64_t>(), get_value);
    return column;
  };
  const auto make_order_column = [&](int64_t OrderKey::* member) {
    return make_column([member](const WatermarkChange& change) { return change.cause.*member; });
  };
  return {.row_count = changes.size(),
          .columns = {make_column(&WatermarkChange::partition_id), make_column(&WatermarkChange::watermark)},
          .order = {make_order_column(&OrderKey::watermark), make_order_column(&OrderKey::partition_id),
                    make_order_column(&OrderKey::position)}};
}

}  // namespace lockstep
