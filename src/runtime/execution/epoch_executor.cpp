#include "runtime/execution/epoch_executor.h"

#include <algorithm>

#include "runtime/input/epoch_assembler.h"

namespace lockstep {
namespace {

constexpr size_t kMaxRecentOutlierCount = 16;

void LowerTo(int64_t& watermark, int64_t bound) { watermark = std::min(watermark, bound); }

}  // namespace

EpochExecutor::EpochExecutor(const DataflowGraph& graph, const Topology& topology,
                             const OperatorContext& operator_context, const EngineOptions& options,
                             size_t max_epochs_in_flight, TaskScheduler& scheduler, EngineHost& host)
    : graph_(graph),
      topology_(topology),
      scheduler_(scheduler),
      host_(host),
      memory_(std::make_shared<StateMemory>(MemoryBudget(options.memory_limit), options.parallelism,
                                            graph.shard_count(), options.buffer_manager)),
      sizes_(options.batch_size),
      encoders_(options.parallelism),
      next_checkpoint_id_(options.first_checkpoint_id) {
  const size_t query_count = graph.plan().logical_plan.queries.size();
  for (auto& encoders : encoders_) encoders.resize(query_count);
  metrics_.queries.resize(query_count);
  const size_t step_count = max_epochs_in_flight * std::clamp(graph.shard_count(), 1, 16);
  for (const int operator_index : graph.operator_indexes()) {
    for (const KeyGroupRange range : graph.GetLayout(operator_index).shard_ranges) {
      auto shard =
          std::make_unique<Shard>(graph.GetStep<OperatorStep>(operator_index), operator_context, range, memory_);
      shards_.push_back({ShardRunner(graph, operator_index, std::move(shard), sizes_.call_row_count,
                                     memory_->budget.epochs / step_count)});
    }
  }
}

void EpochExecutor::RestoreShard(int shard_index, const RestoredState& state) {
  const ShardSlot& slot = shards_[shard_index];
  std::vector<const ShardState<BlockLoader>*> stored;
  for (const ShardState<BlockLoader>& shard : state.shards) {
    if (shard.state_id == graph_.GetStep<OperatorStep>(slot.runner.operator_index()).state_id) stored.push_back(&shard);
  }
  slot.runner.shard().Restore(std::move(stored), scheduler_.GetTime());
}

EpochExecutor::Epoch& EpochExecutor::GetEpoch(uint64_t number) {
  // An epoch starts only after every node has reported for it, so no peer is more than one ahead of this node.
  if (number < finished_epoch_count_ || number > started_epoch_count_) {
    throw JobError("malformed data: a frame is for epoch {}, and this node has started {} and finished {}", number,
                   started_epoch_count_, finished_epoch_count_);
  }
  if (number - finished_epoch_count_ == epochs_.size()) {
    const std::vector<int64_t> watermarks(graph_.plan().nodes.size(), kMaxWatermark);
    const auto send_frame = [this](int target_node, std::string frame) {
      ++metrics_.sent_frame_count;
      metrics_.sent_byte_count += frame.size();
      host_.SendFrame(target_node, std::move(frame));
    };
    epochs_.push_back({.number = number,
                       .exchange = {topology_, number, sizes_.min_frame_bytes, send_frame},
                       .input_watermarks = watermarks,
                       .output_watermarks = watermarks});
    epochs_.back().shard_batches.resize(shards_.size());
  }
  return epochs_[number - finished_epoch_count_];
}

void EpochExecutor::StartEpoch(const EpochPlan& plan, EpochInput input) {
  Epoch& epoch = GetEpoch(started_epoch_count_);
  if (started_epoch_count_++ == 0) StartRings();
  if (!collector_) {
    collector_ =
        std::make_shared<OutputCollector>(graph_.plan(), next_checkpoint_id_++, memory_->budget.limit / 64, host_);
  }
  epoch.plan = plan;
  epoch.collector = plan.is_checkpoint ? std::move(collector_) : collector_;
  epoch.start_time = scheduler_.GetTime();
  epoch.snapshot.partitions = std::move(input.partition_states);
  for (const int source_index : graph_.source_indexes()) {
    epoch.output_watermarks[source_index] = input.watermarks[source_index];
    spans_[source_index].Advance(epoch.output_watermarks[source_index]);
  }
  epoch.spans = spans_;
  for (auto& [source_index, table] : input.tables) StartSource(epoch, source_index, std::move(table));
  has_events_ = true;
}

void EpochExecutor::StartSource(Epoch& epoch, int source_index, TableEpoch table) {
  const StreamId watermark_stream{source_index, SourceStep::kWatermarkOutput};
  epoch.collector->AddInputEvents(table, graph_.IsConsumed(watermark_stream));
  metrics_.malformed_record_count += table.malformed_records.size();
  if (graph_.GetStep<SourceStep>(source_index).scans.empty()) {
    for (const ChunkSlice& slice : table.slices) metrics_.input_row_count += slice.end - slice.begin;
  }
  for (const WatermarkOverride& watermark_override : table.overrides) {
    if (watermark_override.kind != WatermarkOverride::Kind::kOutlier) continue;
    std::vector<WatermarkOverride>& outliers = metrics_.recent_outliers;
    if (outliers.size() == kMaxRecentOutlierCount) outliers.erase(outliers.begin());
    outliers.push_back(watermark_override);
  }
  if (table.slices.empty() && table.watermark_changes.empty()) return;
  ++epoch.unfinished_count;
  ScheduleRouting(epoch, 0, [this, &epoch, watermark_stream, table = std::move(table)](Router& router) mutable -> Task {
    RouteSourceRows(watermark_stream.node_index, std::exchange(table.slices, {}), router);
    if (!table.watermark_changes.empty()) {
      router.Route(watermark_stream, AssembleWatermarkChanges(std::move(table.watermark_changes)));
    }
    return [this, &epoch, row_bytes = router.max_row_bytes()] {
      source_width_.Record(row_bytes);
      --epoch.unfinished_count;
    };
  });
}

// Runs without the mutex.
void EpochExecutor::RouteSourceRows(int source_index, std::vector<ChunkSlice> slices, Router& router) const {
  const StreamId stream{source_index, SourceStep::kRowOutput};
  const auto route_rows = [&](const Batch& rows) { router.Route(stream, rows); };
  // Combiners and sinks need no order between batches.
  if (!graph_.ReachesExchange(stream)) return AssembleSmallBatches(slices, route_rows);
  AssembleOrderedBatches(std::move(slices), sizes_.GetSourceRowCount(topology_), route_rows);
}

void EpochExecutor::ScheduleRouting(Epoch& epoch, int stage, RouteFunction route) {
  scheduler_.Schedule(
      GetPriority(epoch.number, stage), [this, &epoch, route = std::move(route)](int worker_index) -> Task {
        RoutedOutput output;
        Router router(graph_, topology_, sizes_, epoch.number, epoch.spans, encoders_[worker_index], output);
        Task completion = route(router);
        return [this, &epoch, output = std::move(output), completion = std::move(completion)]() mutable {
          AddOutput(epoch, output);
          completion();
          has_events_ = true;
        };
      });
}

void EpochExecutor::AddOutput(Epoch& epoch, RoutedOutput& output) {
  for (auto& [shard_index, batch] : output.shard_batches) {
    LOCKSTEP_CHECK(shards_[shard_index].next_epoch_number <= epoch.number,
                   "shard {} gets rows after finishing epoch {}", shard_index, epoch.number);
    epoch.shard_batches[shard_index].push_back(std::move(batch));
  }
  for (RoutedBatch& batch : output.relay_batches) {
    epoch.relay_batches[graph_.GetLayout(batch.consumer().step_index).stage].push_back(std::move(batch));
  }
  for (auto& [channel, payloads] : output.frame_payloads) {
    for (std::string& payload : payloads) epoch.exchange.AddPayload(channel.first, channel.second, std::move(payload));
  }
  for (EncodedRows& rows : output.encoded_rows) {
    metrics_.queries[rows.query_index].output_row_count += rows.row_count;
    epoch.collector->AddRows(std::move(rows));
  }
  for (const LateRows& rows : output.late_rows) {
    for (const int query_index : *rows.query_indexes) metrics_.queries[query_index].late_row_count += rows.row_count();
    epoch.collector->AddLateRows(rows);
  }
}

void EpochExecutor::ReceiveFrame(std::string frame) {
  DataFrame data = DataFrame::Parse(std::move(frame), graph_, topology_);
  Epoch& epoch = GetEpoch(data.epoch_number);
  const HopId hop = data.hop;
  for (size_t index = 0; index < data.watermarks.size(); ++index) {
    LowerTo(epoch.input_watermarks[graph_.stages()[hop.stage].operator_indexes[index]], data.watermarks[index]);
  }
  Task count_frame = [&epoch, hop, count = data.channel_frame_count] { epoch.exchange.CountFrame(hop, count); };
  if (!data.HasRows()) {
    count_frame();
    has_events_ = true;
    return;
  }
  ScheduleRouting(epoch, hop.stage, [hop, payload = std::move(data.payload), count_frame](Router& router) mutable {
    router.ReceivePayload(hop, std::move(payload));
    return count_frame;
  });
}

void EpochExecutor::MakeProgress() {
  if (!std::exchange(has_events_, false)) return;
  for (uint64_t number = finished_epoch_count_; number < started_epoch_count_; ++number) {
    Epoch& epoch = GetEpoch(number);
    if (AdvanceEpoch(epoch) && number == finished_epoch_count_) {
      FinishEpoch(epoch);
      epochs_.pop_front();
      ++finished_epoch_count_;
    }
  }
}

// Returns whether the epoch has passed its last stage.
bool EpochExecutor::AdvanceEpoch(Epoch& epoch) {
  while (true) {
    const std::vector<int>& operator_indexes = graph_.stages()[epoch.stage].operator_indexes;
    if (!epoch.is_stage_open) {
      if (!AdvanceExchange(epoch)) return false;
      epoch.is_stage_open = true;
      for (const int operator_index : operator_indexes) {
        epoch.unfinished_count += static_cast<int>(graph_.GetLayout(operator_index).shard_ranges.size());
      }
    }
    for (const int operator_index : operator_indexes) {
      const DataflowGraph::OperatorLayout& layout = graph_.GetLayout(operator_index);
      for (size_t offset = 0; offset < layout.shard_ranges.size(); ++offset) {
        const int shard_index = layout.first_shard_index + static_cast<int>(offset);
        const ShardSlot& slot = shards_[shard_index];
        if (slot.next_epoch_number != epoch.number || slot.is_running) continue;
        layout.ring ? StartRingTurn(epoch, shard_index) : StartShard(epoch, shard_index);
      }
    }
    if (epoch.unfinished_count != 0) return false;
    if (epoch.stage + 1 == static_cast<int>(graph_.stages().size())) return true;

    epoch.is_stage_open = false;
    for (const int operator_index : graph_.stages()[++epoch.stage].operator_indexes) {
      for (const int producer_index : graph_.GetLayout(operator_index).producer_indexes) {
        LowerTo(epoch.input_watermarks[operator_index], epoch.output_watermarks[producer_index]);
      }
    }
  }
}

// Returns whether all rows for the current stage have reached this node's shards.
bool EpochExecutor::AdvanceExchange(Epoch& epoch) {
  if (!graph_.stages()[epoch.stage].has_exchange) return true;
  for (int hop_index = 0; hop_index < static_cast<int>(topology_.hops.size()); ++hop_index) {
    const HopId hop{epoch.stage, hop_index};
    if (hop_index == 1 && !epoch.relay_batches[epoch.stage].empty()) {
      ++epoch.unfinished_count;
      ScheduleRouting(
          epoch, epoch.stage,
          [&epoch, batches = std::exchange(epoch.relay_batches[epoch.stage], {})](Router& router) mutable -> Task {
            router.Relay(std::move(batches));
            return [&epoch] { --epoch.unfinished_count; };
          });
    }
    if (epoch.unfinished_count != 0) return false;
    if (!epoch.exchange.AreOutputsClosed(hop)) CloseOutputs(epoch, hop);
    if (!epoch.exchange.AreInputsComplete(hop)) return false;
  }
  return true;
}

void EpochExecutor::CloseOutputs(Epoch& epoch, HopId hop) {
  const std::vector<int>& operator_indexes = graph_.stages()[hop.stage].operator_indexes;
  std::vector<int64_t> watermarks(operator_indexes.size());
  std::ranges::transform(operator_indexes, watermarks.begin(),
                         [&](int index) { return epoch.input_watermarks[index]; });
  epoch.exchange.CloseOutputs(hop, watermarks);
}

void EpochExecutor::StartShard(Epoch& epoch, int shard_index) {
  ShardSlot& slot = shards_[shard_index];
  std::vector<RoutedBatch>& batches = epoch.shard_batches[shard_index];
  slot.runner.shard().SetWatermark(epoch.input_watermarks[slot.runner.operator_index()]);
  const bool has_due_work = slot.runner.shard().HasDueWork(epoch.start_time);
  if (batches.empty() && !epoch.plan.is_checkpoint && !(has_due_work && epoch.plan.fires_windows) &&
      !slot.runner.shard().NeedsMemoryReleased()) {
    return FinishShard(epoch, slot, has_due_work);
  }
  slot.is_running = true;
  auto run = [this, &epoch, &slot, batches = std::move(batches)](Router& router) mutable {
    return RunShard(epoch, slot, std::move(batches), router);
  };
  ScheduleRouting(epoch, epoch.stage, std::move(run));
}

// Runs without the mutex, and returns what remains to do with it.
Task EpochExecutor::RunShard(Epoch& epoch, ShardSlot& slot, std::vector<RoutedBatch> batches, Router& router) {
  const Duration start_time = scheduler_.GetTime();
  auto states = slot.runner.RunEpoch(epoch.plan, epoch.start_time, std::move(batches), router);
  return [this, &epoch, &slot, states = std::move(states), busy_time = scheduler_.GetTime() - start_time]() mutable {
    std::ranges::move(states, std::back_inserter(epoch.snapshot.shards));
    slot.is_running = false;
    slot.busy_time += busy_time;
    RecordShardMetrics(slot, slot.runner.shard().metrics_before_firing());
    RecordShardMetrics(slot, slot.runner.shard().metrics());
    FinishShard(epoch, slot, slot.runner.shard().HasDueWork(epoch.start_time));
  };
}

void EpochExecutor::RecordShardMetrics(ShardSlot& slot, const OperatorMetrics& metrics) {
  const OperatorMetrics previous = std::exchange(slot.metrics, metrics);
  metrics_.open_group_count += metrics.open_group_count - previous.open_group_count;
  metrics_.state_bytes += metrics.state_bytes - previous.state_bytes;
  metrics_.peak_open_group_count = std::max(metrics_.peak_open_group_count, metrics_.open_group_count);
  metrics_.peak_state_bytes = std::max(metrics_.peak_state_bytes, metrics_.state_bytes);
}

void EpochExecutor::FinishShard(Epoch& epoch, ShardSlot& slot, bool has_due_work) {
  LowerTo(epoch.output_watermarks[slot.runner.operator_index()], slot.runner.shard().GetOutputWatermark());
  if (has_due_work) {
    epoch.report_flags |= EpochReport::kHasDueWork | EpochReport::kIsUnfinished;
    if (slot.runner.shard().IsOverloaded()) epoch.report_flags |= EpochReport::kIsOverloaded;
  }
  LOCKSTEP_CHECK(slot.next_epoch_number == epoch.number && epoch.unfinished_count > 0,
                 "a shard at epoch {} finishes epoch {}, which waits for {} tasks", slot.next_epoch_number,
                 epoch.number, epoch.unfinished_count);
  ++slot.next_epoch_number;
  --epoch.unfinished_count;
}

void EpochExecutor::FinishEpoch(Epoch& epoch) {
  report_flags_ = epoch.report_flags;
  for (size_t query_index = 0; query_index < metrics_.queries.size(); ++query_index) {
    int64_t watermark = kMaxWatermark;
    for (const int producer_index : graph_.GetQueryProducers(static_cast<int>(query_index))) {
      LowerTo(watermark, epoch.output_watermarks[producer_index]);
    }
    metrics_.queries[query_index].watermark = watermark;
    if (watermark != kMaxWatermark) report_flags_ |= EpochReport::kIsUnfinished;
    if (epoch.plan.is_checkpoint) epoch.snapshot.query_watermarks.push_back(watermark);
  }
  for (const int source_index : graph_.source_indexes()) {
    if (epoch.output_watermarks[source_index] != kMaxWatermark) report_flags_ |= EpochReport::kIsUnfinished;
  }
  if (!epoch.plan.is_checkpoint) return;
  epoch.snapshot.is_final = epoch.plan.is_final;
  epoch.snapshot.barrier_delay = scheduler_.GetTime() - epoch.start_time;
  epoch.collector->Finish(epoch.snapshot);
  host_.SaveSnapshot(std::move(epoch.snapshot));
}

EngineMetrics EpochExecutor::GetMetrics() const {
  EngineMetrics metrics = metrics_;
  metrics.epoch_count = finished_epoch_count_;
  metrics.spilled_bytes = memory_->pages->written_bytes();
  for (const ShardSlot& slot : shards_) {
    std::vector<int> query_indexes;
    for (const std::vector<int>& output : graph_.GetStep<OperatorStep>(slot.runner.operator_index()).query_indexes) {
      query_indexes.insert(query_indexes.end(), output.begin(), output.end());
    }
    for (const int query_index : query_indexes) {
      metrics.queries[query_index].state_bytes += slot.metrics.state_bytes / query_indexes.size();
      metrics.queries[query_index].busy_time += slot.busy_time / query_indexes.size();
    }
  }
  return metrics;
}

}  // namespace lockstep
