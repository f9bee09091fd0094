// The part of EpochExecutor that runs the members of an OperatorRing.
#include <algorithm>

#include "runtime/execution/epoch_executor.h"

namespace lockstep {
namespace {

std::string ExportRingState(int operator_index, Shard& shard) {
  std::string frame;
  ByteWriter writer(frame);
  writer.Write(FrameKind::kRingState);
  writer.Write(operator_index);
  for (const ShardState<SnapshotBlock>& state : shard.Snapshot(true)) {
    for (const SnapshotBlock& block : state.blocks) frame += block.serialize();
  }
  return frame;
}

}  // namespace

void EpochExecutor::SetStartPositions(const std::vector<PartitionState>& partitions) {
  for (const int source_index : graph_.source_indexes()) {
    const int table_index = graph_.GetStep<SourceStep>(source_index).table->table_index;
    int64_t watermark = kMaxWatermark;
    for (const PartitionState& state : partitions) {
      if (state.table_index == table_index && state.is_ordered && !state.is_finished) {
        watermark = std::min(watermark, state.watermark);
      }
    }
    if (watermark != kMaxWatermark) spans_[source_index].Advance(watermark);
  }
}

void EpochExecutor::StartRings() {
  for (const ShardSlot& slot : shards_) {
    const std::optional<OperatorRing>& ring = graph_.GetLayout(slot.operator_index).ring;
    if (ring && ring->is_owner()) host_.SendFrame(ring->next_node(), ExportRingState(slot.operator_index, *slot.shard));
  }
}

void EpochExecutor::ReceiveRingState(ByteReader& reader) {
  const int operator_index = reader.Read<int>();
  const auto slot = std::ranges::find(shards_, operator_index, &ShardSlot::operator_index);
  if (slot == shards_.end() || !graph_.GetLayout(operator_index).ring || slot->ring_state) {
    throw JobError("malformed data: this node does not expect the state of operator {}", operator_index);
  }
  slot->ring_state = reader.remaining();
  has_events_ = true;
}

void EpochExecutor::StartRingTurn(Epoch& epoch, int shard_index) {
  ShardSlot& slot = shards_[shard_index];
  std::vector<Delivery>& deliveries = epoch.shard_deliveries[shard_index];
  if (deliveries.size() > 1) {
    // All members merge at once, before the state arrives, so that only the fold is serial.
    slot.is_running = true;
    const OperatorStep& step = graph_.GetStep<OperatorStep>(slot.operator_index);
    ScheduleRouting(epoch, epoch.stage,
                    [&step, &slot, &deliveries, runs = std::exchange(deliveries, {})](Router&) mutable {
                      Delivery merged{runs.front().consumer, runs.front().shard_index};
                      merged.rows = MergeDeliveries(step, std::move(runs)).front().front();
                      return [&slot, &deliveries, merged = std::move(merged)] {
                        deliveries = {merged};
                        slot.is_running = false;
                      };
                    });
  } else if (slot.ring_state) {
    slot.is_running = true;
    slot.shard->SetWatermark(epoch.input_watermarks[slot.operator_index]);
    auto run = [this, &epoch, &slot, state = *std::exchange(slot.ring_state, std::nullopt),
                deliveries = std::move(deliveries)](Router& router) mutable {
      return RunRingTurn(epoch, slot, std::move(state), std::move(deliveries), router);
    };
    // The other members wait for this task, so it precedes those of later stages.
    ScheduleRouting(epoch, static_cast<int>(graph_.stages().size()), std::move(run));
  }
}

// Runs without the mutex, and returns what remains to do with it.
Task EpochExecutor::RunRingTurn(Epoch& epoch, ShardSlot& slot, std::string state, std::vector<Delivery> deliveries,
                                Router& router) {
  const DataflowGraph::OperatorLayout& layout = graph_.GetLayout(slot.operator_index);
  const ShardState<BlockLoader> stored{.key_groups = layout.shard_ranges.front(),
                                       .watermark = kMinWatermark,
                                       .blocks = {[&state] { return std::move(state); }}};
  slot.shard->Restore({&stored}, epoch.start_time);
  Task finish_turn = [&epoch, &slot] {
    slot.is_running = false;
    ++slot.next_epoch_number;
    --epoch.unfinished_count;
  };
  if (layout.ring->is_owner()) {
    finish_turn = RunShard(epoch, slot, std::move(deliveries), router);
  } else {
    RoutingOutput output(router, slot.operator_index);
    slot.shard->Run(MergeDeliveries(graph_.GetStep<OperatorStep>(slot.operator_index), std::move(deliveries)),
                    {.fires_windows = false}, /*row_budget=*/0, epoch.start_time, output);
  }
  return [this, finish_turn = std::move(finish_turn), next_node = layout.ring->next_node(),
          frame = ExportRingState(slot.operator_index, *slot.shard)]() mutable {
    host_.SendFrame(next_node, std::move(frame));
    finish_turn();
  };
}

}  // namespace lockstep
