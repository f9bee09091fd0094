#include "native/join/interval_join_program.h"

#include "native/row_store.h"
#include "plan/watermark_delay.h"

namespace lockstep {

IntervalJoinSide::IntervalJoinSide(const LogicalNode& node, size_t side) {
  const auto& join = std::get<IntervalJoinNode>(node.operation);
  const Schema& schema = node.inputs[side]->schema;
  stored_columns = GetJoinKeyColumns(join.condition, side);
  key_column_count = stored_columns.size();
  for (int column = 0; column < std::ssize(schema); ++column) {
    stored_indexes.push_back(static_cast<int>(std::ranges::find(stored_columns, column) - stored_columns.begin()));
    if (stored_indexes.back() == std::ssize(stored_columns)) stored_columns.push_back(column);
  }
  stored_types = SelectElements(GetColumnTypes(schema), stored_columns);
  time_index = stored_indexes[side == kLeftSide ? join.left_time_column : join.right_time_column];
  reach = side == kLeftSide ? -join.lower_bound : join.upper_bound;
  is_outer = IsOuterSide(join.condition.type, side);
  const int64_t other_reach = side == kLeftSide ? join.upper_bound : -join.lower_bound;
  is_late_at_watermark = other_reach <= 0 && HasWatermarkDelay(*node.inputs[side]);
}

Batch IntervalJoinSide::PrependKeyColumns(Batch rows) const {
  const std::vector<ColumnPtr> keys = SelectElements(rows.columns, std::span(stored_columns).first(key_column_count));
  rows.columns.insert(rows.columns.begin(), keys.begin(), keys.end());
  return rows;
}

IntervalJoinProgram::IntervalJoinProgram(const LogicalNode& node)
    : sides{IntervalJoinSide(node, kLeftSide), IntervalJoinSide(node, kRightSide)},
      predicate(node, std::get<IntervalJoinNode>(node.operation).condition) {}

ColumnPtr IntervalJoinProgram::ToOutputWatermarks(std::span<const int64_t> watermarks) const {
  auto column = std::make_shared<Column>(DataType{TypeKind::kBigInt}, watermarks.size());
  std::ranges::transform(watermarks, column->mutable_data<int64_t>(),
                         [lag = GetLag()](int64_t watermark) { return ShiftWatermark(watermark, -lag); });
  return column;
}

}  // namespace lockstep
