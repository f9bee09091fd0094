#include "types/record_error.h"

#include "types/order_key.h"

namespace lockstep {

void ThrowRowError(const Batch& rows, size_t row, std::string_view cause) {
  const RowOrder& order = rows.order;
  if (!order.partition_ids || !order.positions || order.partition_ids->data<int64_t>()[row] < 0) {
    throw JobError("{}", cause);
  }
  throw RecordError(order.partition_ids->data<int64_t>()[row], GetOffset(order.positions->data<int64_t>()[row]), cause);
}

void ThrowFirstRowError(const Batch& rows, const std::function<void(const Batch& row)>& function) {
  if (!rows.order.partition_ids) return;
  for (uint32_t row = 0; row < rows.row_count; ++row) {
    try {
      function(TakeRows(rows, {&row, 1}));
    } catch (const JobError& error) {
      ThrowRowError(rows, row, error.what());
    }
  }
}

}  // namespace lockstep
