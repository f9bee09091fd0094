#include "runtime/input/epoch_assembler.h"

#include <algorithm>

#include "runtime/exchange/batch_order.h"
#include "runtime/row_runs.h"

namespace lockstep {
namespace {

bool IsAppendOrder(const ChunkSlice& slice) { return slice.chunk->rows.order.watermarks == nullptr; }

// In append order each slice is a run of the canonical order, so only the slices are sorted.
Batch AssembleRuns(std::span<const ChunkSlice> slices) {
  std::vector<const ChunkSlice*> runs;
  runs.reserve(slices.size());
  for (const ChunkSlice& slice : slices) runs.push_back(&slice);
  std::ranges::stable_sort(runs, {}, &ChunkSlice::step_number);
  std::vector<BatchSlice> batch_slices;
  batch_slices.reserve(runs.size());
  for (const ChunkSlice* run : runs) batch_slices.push_back({&run->chunk->rows, run->begin, run->end});
  Batch rows = ConcatenateSlices(batch_slices);
  const auto make_column = [&](int64_t ChunkSlice::* member) {
    auto column = std::make_shared<Column>(DataType{TypeKind::kBigInt}, rows.row_count);
    int64_t* values = column->mutable_data<int64_t>();
    for (const ChunkSlice* run : runs) values = std::fill_n(values, run->end - run->begin, run->*member);
    return column;
  };
  rows.order.watermarks = make_column(&ChunkSlice::watermark);
  rows.order.partition_ids = make_column(&ChunkSlice::partition_id);
  rows.order.step_numbers = make_column(&ChunkSlice::step_number);
  return rows;
}

}  // namespace

Batch AssembleRows(std::span<const ChunkSlice> slices) {
  if (slices.empty()) return {};
  if (IsAppendOrder(slices.front())) return AssembleRuns(slices);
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
    return IsAppendOrder(slice) ? slice.step_number : slice.chunk->rows.order.watermarks->data<int64_t>()[slice.begin];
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
  std::vector<ColumnPtr> columns = {make_column(&WatermarkChange::partition_id),
                                    make_column(&WatermarkChange::watermark)};
  if (!changes.empty() && changes.front().scan_index) {
    columns.push_back(make_column([](const WatermarkChange& change) { return *change.scan_index; }));
    columns.push_back(make_column(&WatermarkChange::scan_watermark));
  }
  return {.row_count = changes.size(),
          .columns = std::move(columns),
          .order = {make_order_column(&OrderKey::watermark), make_order_column(&OrderKey::partition_id),
                    make_order_column(&OrderKey::position)}};
}

}  // namespace lockstep
