#include "runtime/execution/ring_executor.h"

#include "runtime/execution/input_merger.h"

namespace lockstep {

void RingExecutor::Start() {
  if (layout_.ring->is_owner()) host_.SendFrame(layout_.ring->next_node(), ExportState(slots_.front().runner.shard()));
}

void RingExecutor::ReceiveState(std::string state) {
  if (state_) throw JobError("malformed data: this node already has the state of operator {}", operator_index_);
  state_ = std::move(state);
  ResumeShard(slots_.front());
}

// A lap takes a message for each member even without rows, so the rows do not tell how long the queue is.
void RingExecutor::AddQueueTimes(QueueTimes& times) const {
  times.is_ring_full |= slots_.front().queue.size() >= 2 * FlowLimits::kMinEpochCount;
}

bool RingExecutor::StartInput(ShardSlot& slot) {
  Epoch& epoch = *slot.queue.front().epoch;
  for (const RoutedBatch& batch : slot.queue.front().batches) {
    LOCKSTEP_CHECK(layout_.ring->IsOwnKey(batch.first_key(), epoch.spans.at(layout_.producer_indexes.front())),
                   "another node divides epoch {} differently for the ring of operator {}", epoch.number,
                   operator_index_);
  }
  if (slot.queue.front().batches.size() > step_.inputs.front().streams.size()) {
    StartMerge(slot);
    return true;
  }
  if (!state_) return false;
  slot.runner.shard().SetWatermark(epoch.progress.GetInputWatermark(operator_index_));
  auto take_turn = [this, &epoch, &runner = slot.runner, state = *std::exchange(state_, std::nullopt),
                    run = layout_.ring->is_owner() ? PrepareStep(slot) : PrepareFold(slot)](Router& router) mutable {
    const ShardState<RestoredBlock> stored{.key_groups = runner.key_groups(),
                                           .blocks = {{[&state] { return std::move(state); }}}};
    runner.shard().Restore({&stored}, epoch.start_time);
    const Task finish_turn = run(router);
    return [this, finish_turn, frame = ExportState(runner.shard())] {
      host_.SendFrame(layout_.ring->next_node(), frame);
      finish_turn();
    };
  };
  context_.exchange.ScheduleUrgentRouting(epoch, std::move(take_turn));
  return true;
}

// All members merge at once, before the state arrives, so that only the fold is serial.
void RingExecutor::StartMerge(ShardSlot& slot) {
  slot.is_running = true;
  auto merge = [this, &slot, runs = std::exchange(slot.queue.front().batches, {})]() mutable {
    std::optional<HeapPagingRequest> paging_request;
    if (std::ranges::any_of(runs, &RoutedBatch::is_spilled)) paging_request.emplace();
    std::vector<RoutedBatch> batches;
    MergeByConsumer(context_.graph, std::move(runs), SIZE_MAX,
                    [&](const RoutedBatch::Header& header, const Batch& rows) { batches.emplace_back(header, rows); });
    return [this, &slot, batches = std::move(batches)]() LOCKSTEP_IN_EVENT {
      slot.queue.front().batches = batches;
      slot.is_running = false;
      ResumeShard(slot);
    };
  };
  context_.scheduler.ScheduleBlocking(std::move(merge));
}

// Unlike the owner, the other members neither fire nor take snapshots.
RowExchange::RouteFunction RingExecutor::PrepareFold(ShardSlot& slot) {
  slot.is_running = true;
  return [this, &slot, batches = std::exchange(slot.queue.front().batches, {})](Router& router) mutable {
    const Duration start_time = context_.scheduler.GetTime();
    slot.runner.RunStep({.fires_windows = false}, start_time, std::move(batches), 0, router);
    return [this, &slot, busy_time = context_.scheduler.GetTime() - start_time]() LOCKSTEP_IN_EVENT {
      RecordTask(slot, busy_time);
      FinishInput(slot, kMaxWatermark);
      ResumeShard(slot);
    };
  };
}

std::string RingExecutor::ExportState(Shard& shard) const {
  std::string frame;
  ByteWriter writer(frame);
  writer.Write(FrameKind::kRingState);
  writer.Write(operator_index_);
  for (const ShardState<SnapshotBlock>& state : shard.Snapshot(true)) {
    for (const SnapshotBlock& block : state.blocks) frame += block.serialize();
  }
  return frame;
}

}  // namespace lockstep
