#include "runtime/exchange/order_runs.h"

#include <algorithm>

#include "common/simd.h"
#include "runtime/exchange/batch_order.h"

namespace lockstep {
namespace {

// The values ascend if there is a `previous_column`.
ColumnPtr MakeRunColumn(std::span<const OrderRun> runs, size_t row_count, int64_t OrderRun::* member,
                        const ColumnPtr& previous_column) {
  const int64_t value = runs.front().*member;
  if (previous_column && previous_column->size() == row_count && runs.back().*member == value &&
      previous_column->data<int64_t>()[0] == value && previous_column->data<int64_t>()[row_count - 1] == value) {
    return previous_column;
  }
  auto column = std::make_shared<Column>(DataType{TypeKind::kBigInt}, row_count);
  RunVectorized([&]() LOCKSTEP_INLINE {
    int64_t* values = column->mutable_data<int64_t>();
    for (const OrderRun& run : runs) values = std::fill_n(values, run.row_count, run.*member);
  });
  return column;
}

}  // namespace

std::vector<OrderRun> FindOrderRuns(const Batch& batch, size_t max_run_count) {
  const int64_t* watermarks = batch.order.watermarks->data<int64_t>();
  std::vector<OrderRun> runs;
  for (size_t begin = 0, end = 0; begin < batch.row_count; begin = end) {
    if (runs.size() == max_run_count) return {};
    const OrderKey key = GetOrderKey(batch, begin);
    end = FindFirstRowNotBelow({&batch, begin, batch.row_count}, {key.rank, key.partition_id + 1, INT64_MIN});
    LOCKSTEP_CHECK(end > begin && watermarks[end - 1] == watermarks[begin], "rows {} to {} of step {} are no run",
                   begin, end, key.rank);
    runs.push_back({key.rank, key.partition_id, watermarks[begin], end - begin});
  }
  return runs;
}

std::vector<OrderRun> ExtractOrderRuns(Batch& batch, size_t max_run_count) {
  std::vector<OrderRun> runs = FindOrderRuns(batch, max_run_count);
  if (!runs.empty()) batch.order.watermarks = batch.order.step_numbers = batch.order.partition_ids = nullptr;
  return runs;
}

std::vector<OrderRun> SelectOrderRuns(std::span<const OrderRun> runs, std::span<const uint32_t> rows) {
  std::vector<OrderRun> selected_runs;
  selected_runs.reserve(std::min(runs.size(), rows.size()));
  size_t run_end = 0;
  for (OrderRun run : runs) {
    run_end += run.row_count;
    run.row_count = std::ranges::lower_bound(rows, run_end) - rows.begin();
    rows = rows.subspan(run.row_count);
    if (run.row_count != 0) selected_runs.push_back(run);
  }
  return selected_runs;
}

void OrderRunExpander::SetOrderColumns(std::span<const OrderRun> runs, Batch& batch) {
  RowOrder& order = batch.order;
  order.watermarks = watermarks_ = MakeRunColumn(runs, batch.row_count, &OrderRun::watermark, watermarks_);
  order.step_numbers = step_numbers_ = MakeRunColumn(runs, batch.row_count, &OrderRun::step_number, step_numbers_);
  order.partition_ids = MakeRunColumn(runs, batch.row_count, &OrderRun::partition_id, nullptr);
}

}  // namespace lockstep
