#include "runtime/input/partition_start.h"

#include "runtime/input/partition_buffer.h"

namespace lockstep {

std::vector<PartitionStart> PlanPartitionStarts(const std::vector<PartitionState>& restored_partitions,
                                                const TableDefinition& table, int partition_count, bool is_ordered,
                                                std::optional<ScanOrder> order) {
  using Kind = WatermarkOverride::Kind;
  std::vector<const PartitionState*> restored_states(partition_count);
  int64_t table_watermark = kMaxWatermark;
  for (const PartitionState& state : restored_partitions) {
    if (state.table_index != table.table_index || state.is_ordered != is_ordered) continue;
    if (state.append && order == ScanOrder::kWatermark) {
      throw JobError(
          "the checkpoint has table '{}' in append order, from which it cannot return to watermark order; restore its "
          "'scan.order'",
          table.name);
    }
    restored_states.at(state.partition_index) = &state;
    if (!state.is_finished) table_watermark = std::min(table_watermark, state.watermark);
  }
  const TableProgress* progress = FindTableProgress(restored_partitions, table.table_index);

  std::vector<PartitionStart> starts;
  for (int index = 0; index < partition_count; ++index) {
    const PartitionState* restored = restored_states[index];
    auto& [state, overrides, min_watermark] = starts.emplace_back(
        PartitionStart{restored != nullptr ? *restored : PartitionState{table.table_index, index, is_ordered}});
    if (order != ScanOrder::kAppend) {
      state.append.reset();
      if (restored == nullptr && order && table.watermark && table_watermark != kMaxWatermark) {
        min_watermark = GetWatermarkAbove(table_watermark);
      }
      continue;
    }
    if (state.append) continue;
    state.append.emplace();
    const int64_t partition_id = MakePartitionId(table.table_index, index);
    if (progress != nullptr) {
      overrides = {{.kind = Kind::kIdle, .partition_id = partition_id, .step = kMinWatermark},
                   {.kind = Kind::kActive, .partition_id = partition_id, .step = progress->cut.rank}};
    } else if (restored != nullptr || table_watermark != kMaxWatermark) {
      // The partition's own watermark may come from an outlier or from idleness. No operator has passed the table's.
      state.watermark = state.is_finished ? kMaxWatermark : table_watermark;
      overrides = {{Kind::kStartAppendOrder, partition_id, state.position, state.watermark}};
    }
  }
  return starts;
}

}  // namespace lockstep
