// The part of EpochExecutor that runs the members of an OperatorRing.
#include <algorithm>

#include "runtime/execution/epoch_executor.h"
#include "runtime/execution/input_merger.h"

namespace lockstep {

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
  for (ShardSlot& slot : shards_) {
    const std::optional<OperatorRing>& ring = graph_.GetLayout(slot.runner.operator_index()).ring;
    if (ring && ring->is_owner()) host_.SendFrame(ring->next_node(), slot.runner.ExportRingState());
  }
}

void EpochExecutor::ReceiveRingState(ByteReader& reader) {
  const int operator_index = reader.Read<int>();
  const auto slot =
      std::ranges::find(shards_, operator_index, [](const ShardSlot& entry) { return entry.runner.operator_index(); });
  if (slot == shards_.end() || !graph_.GetLayout(operator_index).ring || slot->ring_state) {
    throw JobError("malformed data: this node does not expect the state of operator {}", operator_index);
  }
  slot->ring_state = reader.remaining();
  has_events_ = true;
}

void EpochExecutor::StartRingTurn(Epoch& epoch, int shard_index) {
  ShardSlot& slot = shards_[shard_index];
  std::vector<RoutedBatch>& batches = epoch.shard_batches[shard_index];
  if (!batches.empty() && batches.size() > graph_.GetInput(batches.front().consumer()).streams.size()) {
    // All members merge at once, before the state arrives, so that only the fold is serial.
    slot.is_running = true;
    ScheduleRouting(epoch, epoch.stage, [this, &slot, &batches, runs = std::exchange(batches, {})](Router&) mutable {
      return [&slot, &batches, merged = MergeByConsumer(graph_, std::move(runs))] {
        batches = merged;
        slot.is_running = false;
      };
    });
  } else if (slot.ring_state) {
    slot.is_running = true;
    slot.runner.shard().SetWatermark(epoch.input_watermarks[slot.runner.operator_index()]);
    auto run = [this, &epoch, &slot, state = *std::exchange(slot.ring_state, std::nullopt),
                batches = std::move(batches)](Router& router) mutable {
      return RunRingTurn(epoch, slot, std::move(state), std::move(batches), router);
    };
    // The other members wait for this task, so it precedes those of later stages.
    ScheduleRouting(epoch, static_cast<int>(graph_.stages().size()), std::move(run));
  }
}

// Runs without the mutex, and returns what remains to do with it.
Task EpochExecutor::RunRingTurn(Epoch& epoch, ShardSlot& slot, std::string state, std::vector<RoutedBatch> batches,
                                Router& router) {
  const OperatorRing& ring = *graph_.GetLayout(slot.runner.operator_index()).ring;
  slot.runner.ImportRingState(std::move(state), epoch.start_time);
  Task finish_turn = [&epoch, &slot] {
    slot.is_running = false;
    ++slot.next_epoch_number;
    --epoch.unfinished_count;
  };
  if (ring.is_owner()) {
    finish_turn = RunShard(epoch, slot, std::move(batches), router);
  } else {
    slot.runner.RunEpoch({.fires_windows = false}, epoch.start_time, std::move(batches), router);
  }
  return [this, finish_turn = std::move(finish_turn), next_node = ring.next_node(),
          frame = slot.runner.ExportRingState()]() mutable {
    host_.SendFrame(next_node, std::move(frame));
    finish_turn();
  };
}

}  // namespace lockstep
