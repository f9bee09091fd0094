#include "runtime/input/pipeline_input.h"

#include <algorithm>

namespace lockstep {
namespace {

// Large epochs let a busy key's state stay in the cache for many rows (journal/engine-performance.md).
constexpr size_t kDefaultBatchSize = 131072;
constexpr size_t kMinBatchRowsPerPartition = 64;
// Queued reads keep the threads busy while one of them makes a cut.
constexpr size_t kReadsPerThread = 3;
constexpr size_t kMinReadSize = 2 << 10;
constexpr size_t kMaxReadSize = 256 << 10;

// The least cut that is above every row with this watermark.
OrderKey MakeCutAfter(int64_t watermark) { return {watermark, kMaxWatermark, 0}; }

}  // namespace

PipelineInput::PipelineInput(const DataflowGraph& graph, int pipeline_index, const Assignment& assignment,
                             int node_index, const std::vector<PartitionState>& restored_partitions, Limits limits,
                             TaskScheduler& scheduler, Environment& environment)
    : pipeline_index_(pipeline_index),
      has_cuts_(graph.HasOperators(pipeline_index)),
      limits_(limits),
      scheduler_(scheduler) {
  std::map<int, int> sources_by_table;
  for (const int source_index : graph.source_indexes()) {
    const SourceStep& step = graph.GetStep<SourceStep>(source_index);
    if (step.pipeline_index == pipeline_index) sources_by_table[step.table->table_index] = source_index;
  }
  for (const auto& [table_index, source_index] : sources_by_table) {
    AddTable(graph, source_index, assignment.partitions.at(table_index), node_index, restored_partitions, environment);
  }
  for (size_t index = 0; index < entries_.size(); ++index) UpdateEntry(index);
  read_size_ = std::clamp(limits.read_ahead_bytes / (entries_.size() + 1), kMinReadSize, kMaxReadSize);
}

void PipelineInput::AddTable(const DataflowGraph& graph, int source_index,
                             const std::vector<AssignedPartition>& partitions, int node_index,
                             const std::vector<PartitionState>& restored_partitions, Environment& environment) {
  SourceStep step = graph.GetStep<SourceStep>(source_index);
  if (!has_cuts_) step.watermark = nullptr;
  const int table_index = step.table->table_index;
  const bool is_ordered = graph.plan().pipelines[pipeline_index_].is_ordered;
  const std::shared_ptr<const Source>& source = graph.plan().connectors.sources.at(table_index);
  const std::optional<OverridesByPartition>& replayed_overrides = graph.plan().replayed_overrides;
  const bool makes_decisions = step.watermark && (!replayed_overrides || source->HasDeterministicOutliers());
  const WatermarkOptions watermark_options = makes_decisions ? source->GetWatermarkOptions() : WatermarkOptions{0, 0};
  TableReading& table = tables_.emplace_back(TableReading{
      .node_index = source_index,
      .watermark_options = watermark_options,
      .buffer_options = {.outlier_threshold_ms = partitions.size() > 1 ? watermark_options.outlier_threshold_ms : 0,
                         .reports_watermark_changes = graph.IsConsumed({source_index, SourceStep::kWatermarkOutput}),
                         .is_bounded = source->IsBounded()},
      .has_deterministic_outliers = source->HasDeterministicOutliers(),
      .replayed_overrides = step.watermark && replayed_overrides ? &*replayed_overrides : nullptr,
      .session = source->OpenSession(limits_.prefetch_bytes),
      .row_decoder = std::make_unique<TableDecoder>(step, source, DecodeMode::kFast, limits_.parallelism),
      .lookahead_decoder = std::make_unique<TableDecoder>(step, source, DecodeMode::kScan, limits_.parallelism)});

  std::map<int, const PartitionState*> restored_states;
  int64_t table_watermark = kMaxWatermark;
  for (const PartitionState& state : restored_partitions) {
    if (state.table_index != table_index || state.is_ordered != is_ordered) continue;
    restored_states[state.partition_index] = &state;
    if (!state.is_finished) table_watermark = std::min(table_watermark, state.watermark);
  }
  if (table_watermark != kMaxWatermark) table.restored_watermark = table_watermark;
  if (table.buffer_options.reports_watermark_changes) table.watermark = table.restored_watermark;
  for (int partition_index = 0; partition_index < static_cast<int>(partitions.size()); ++partition_index) {
    if (partitions[partition_index].node_index != node_index) continue;
    const auto restored = restored_states.find(partition_index);
    const bool is_restored = restored != restored_states.end();
    const size_t index = entries_.size();
    PartitionInput& input =
        *(entries_.emplace_back().input = std::make_unique<PartitionInput>(
              table, partitions[partition_index].info,
              is_restored ? *restored->second : PartitionState{table_index, partition_index, is_ordered}, scheduler_,
              environment, [this, index] { UpdateEntry(index); }));
    if (is_restored) input.judge().ConfirmWatermark(table_watermark);
    // A partition that joins a running job must start above every cut so far.
    if (!is_restored && step.watermark && table_watermark != kMaxWatermark) {
      entries_[index].has_joined_late = true;
      input.AdvanceWatermark(GetWatermarkAbove(table_watermark));
    }
  }
}

void PipelineInput::UpdateEntry(size_t index) {
  Entry& entry = entries_[index];
  const PartitionInput& input = *entry.input;
  const PartitionBuffer& buffer = input.buffer();
  if (const OrderKey frontier = input.judge().GetFrontier(); frontier != entry.frontier) {
    frontiers_.erase({std::exchange(entry.frontier, frontier), index});
    frontiers_.insert({frontier, index});
  }
  std::optional<int64_t> priority = input.GetReadPriority();
  // Without cuts, partitions take turns.
  if (priority && !has_cuts_) priority = entry.read_priority.value_or(read_count_);
  if (priority != entry.read_priority) {
    if (entry.read_priority) read_queue_.erase({*entry.read_priority, index});
    if (priority) read_queue_.insert({*priority, index});
    entry.read_priority = priority;
  }
  entry.head = buffer.GetHead();
  entry.needs_cut = buffer.NeedsCut();
  row_count_ += buffer.row_count() - std::exchange(entry.row_count, buffer.row_count());
  byte_size_ += buffer.byte_size() - std::exchange(entry.byte_size, buffer.byte_size());
  const size_t last_chunk_row_count = std::min(input.last_chunk_row_count(), buffer.row_count());
  last_chunks_row_count_ += last_chunk_row_count - std::exchange(entry.last_chunk_row_count, last_chunk_row_count);
  const size_t running_read_count = input.running_read_count();
  running_read_count_ += running_read_count - std::exchange(entry.running_read_count, running_read_count);
}

OrderKey PipelineInput::GetFrontier() const { return frontiers_.empty() ? kLastOrderKey : frontiers_.begin()->first; }

size_t PipelineInput::GetBatchSize() const {
  if (limits_.batch_size != 0) return limits_.batch_size;
  return std::clamp<size_t>(limits_.epoch_bytes / std::max(row_byte_size_, computed_row_bytes_), 1,
                            std::max(kDefaultBatchSize, kMinBatchRowsPerPartition * entries_.size()));
}

// Reads go to the least watermark, so only about one chunk of each partition lies above the frontier.
bool PipelineInput::IsBufferFull() const {
  return row_count_ >= (has_cuts_ ? last_chunks_row_count_ : 0) + GetBatchSize() * 5 / 4 ||
         byte_size_ >= limits_.read_ahead_bytes;
}

// While a busy partition's reader is occupied, the others would fill the buffer with rows far above the cut, and leave
// it room for only one read at a time.
bool PipelineInput::IsFarAhead(const Entry& entry) const {
  if (!has_cuts_ || entry.row_count == 0 || frontiers_.empty()) return false;
  const std::optional<int64_t> horizon =
      entries_[frontiers_.begin()->second].input->EstimateWatermark(limits_.parallelism);
  return horizon && *entry.read_priority > *horizon;
}

// A buffer can be full of rows far above the frontier. If any row below it were enough, each epoch would pass only one
// of the cluster's partitions (journal/large-clusters.md). Reading on adds at most a chunk for each partition.
bool PipelineInput::HasRowsForEpoch() const {
  const size_t max_row_count = byte_size_ < limits_.read_ahead_bytes ? GetBatchSize() / 2 : 0;
  return CountRowsBelow(GetFrontier(), max_row_count) > max_row_count;
}

void PipelineInput::StartReads(uint64_t priority) {
  while (!read_queue_.empty() && running_read_count_ < kReadsPerThread * limits_.parallelism) {
    size_t index = read_queue_.begin()->second;
    if (IsFarAhead(entries_[index])) return;
    // A full buffer must not stop a partition that the next cut waits for, or one that may turn out to be idle.
    if (IsBufferFull() && (!has_cuts_ || entries_[index].row_count + entries_[index].running_read_count != 0)) {
      if (!has_cuts_) return;
      index = frontiers_.begin()->second;
      const Entry& entry = entries_[index];
      if (!entry.read_priority || entry.running_read_count != 0 || HasRowsForEpoch()) return;
    }
    ++read_count_;
    entries_[index].input->StartRead(read_size_, priority);
    UpdateEntry(index);
  }
}

bool PipelineInput::HasBacklog() const { return IsBufferFull() && (!has_cuts_ || GetFrontier() > last_cut_); }

bool PipelineInput::IsReady() const {
  const OrderKey frontier = GetFrontier();
  if (frontier == kLastOrderKey || HasBacklog()) return true;
  // Other partitions may have more to read, but none of it can pass this one.
  return entries_[frontiers_.begin()->second].input->IsCaughtUp() && running_read_count_ == 0;
}

void PipelineInput::AddToReport(EpochReport& report) {
  PipelineReport& pipeline = report.pipelines[pipeline_index_];
  const OrderKey frontier = GetFrontier();
  if (!has_cuts_) {
    pipeline.max_cut = frontier == kLastOrderKey ? kLastOrderKey : kFirstOrderKey;
    if (IsBufferFull() || (frontier == kLastOrderKey && row_count_ != 0)) report.flags |= EpochReport::kHasLocalRows;
    return;
  }
  pipeline.max_cut = LimitCut(frontier);
  for (const auto& [partition_frontier, index] : frontiers_) {
    if (partition_frontier.watermark >= pipeline.min_claimed_watermark) break;
    pipeline.min_claimed_watermark =
        std::min(pipeline.min_claimed_watermark, entries_[index].input->judge().GetClaimedFrontier().watermark);
  }
  if (pipeline.max_cut != frontier || IsBufferFull() ||
      (frontier == kLastOrderKey && last_cut_ != frontier && row_count_ != 0)) {
    report.flags |= EpochReport::kHasBacklog;
  }
  ReportTableWatermarks(report);
  ReportIdleness(report);
}

void PipelineInput::ReportTableWatermarks(EpochReport& report) const {
  for (const Entry& entry : entries_) {
    const TableReading& table = entry.input->table();
    if (table.buffer_options.reports_watermark_changes)
      report.LowerTableWatermark(table.node_index, entry.head.watermark);
  }
}

void PipelineInput::ReportIdleness(EpochReport& report) const {
  PipelineReport& pipeline = report.pipelines[pipeline_index_];
  if (std::ranges::none_of(tables_,
                           [](const TableReading& table) { return table.watermark_options.idle_timeout_ms; })) {
    pipeline.min_active_watermark = GetFrontier().watermark;
    return;
  }
  for (const Entry& entry : entries_) {
    // A node with a backlog reports before the read that RefreshStatus began has ended. If that made the partition
    // active, idle partitions on two nodes would wait for each other (journal/fault-checks.md).
    if (entry.input->WasIdleAtLastRead()) {
      report.flags |= EpochReport::kHasIdlePartition;
      pipeline.max_idle_watermark = std::max(pipeline.max_idle_watermark, entry.frontier.watermark);
    } else {
      pipeline.min_active_watermark = std::min(pipeline.min_active_watermark, entry.input->GetTrustedWatermark());
      if (entry.row_count != 0 && entry.head.watermark == last_cut_.watermark && IsBufferFull())
        report.flags |= EpochReport::kHasRowsAtCut;
    }
  }
}

// Stops counting once the count exceeds `max_count`.
size_t PipelineInput::CountRowsBelow(const OrderKey& cut, size_t max_count) const {
  size_t row_count = 0;
  for (const Entry& entry : entries_) {
    if (entry.head < cut) row_count += entry.input->buffer().CountRowsBelow(cut);
    if (row_count > max_count) break;
  }
  return row_count;
}

// Returns a cut at or below `frontier` with at most one batch of rows, and with most of a batch if there are that many.
OrderKey PipelineInput::LimitCut(const OrderKey& frontier) {
  const size_t batch_size = GetBatchSize();
  if (row_count_ <= batch_size || CountRowsBelow(frontier, batch_size) <= batch_size) return frontier;
  const int64_t first_watermark = std::ranges::min_element(entries_, {}, &Entry::head)->head.watermark;
  const auto make_cut = [&](uint64_t duration_ms) {
    return std::min(frontier, MakeCutAfter(static_cast<int64_t>(first_watermark + duration_ms)));
  };
  if (first_watermark == kMinWatermark) return LimitCutWithinWatermark(make_cut(0));

  // Searches the span of watermarks, from the previous result, between one that fits and one that does not.
  uint64_t fitting_ms = 0;
  uint64_t excessive_ms = static_cast<uint64_t>(frontier.watermark) - first_watermark + 1;
  uint64_t duration_ms = std::min(epoch_duration_ms_, excessive_ms - 1);
  while (true) {
    const size_t row_count = CountRowsBelow(make_cut(duration_ms), batch_size);
    (row_count > batch_size ? excessive_ms : fitting_ms) = duration_ms;
    if ((row_count <= batch_size && row_count * 4 >= batch_size * 3) || excessive_ms - fitting_ms <= 1) break;
    duration_ms = std::min(fitting_ms + (excessive_ms - fitting_ms) / 2, duration_ms * 2 + 1);
  }
  epoch_duration_ms_ = fitting_ms;
  return fitting_ms == 0 ? LimitCutWithinWatermark(make_cut(0)) : make_cut(fitting_ms);
}

// All rows below `cut` have one watermark, so their order is that of the partitions.
OrderKey PipelineInput::LimitCutWithinWatermark(const OrderKey& cut) const {
  size_t free_row_count = GetBatchSize();
  for (const Entry& entry : entries_) {
    const size_t row_count = entry.head < cut ? entry.input->buffer().CountRowsBelow(cut) : 0;
    if (row_count > free_row_count) return entry.input->buffer().GetRowKey(free_row_count);
    free_row_count -= row_count;
  }
  return cut;
}

int64_t PipelineInput::ApplyPlan(const EpochPlan& plan, std::map<int, TableEpoch>& tables) {
  const auto& [cut, idle_watermark, claimed_watermark] = plan.pipelines[pipeline_index_];
  for (const Entry& entry : entries_) entry.input->ResumeReading();
  if (!plan.consumes_input) return last_cut_.watermark;
  last_cut_ = cut;
  for (TableReading& table : tables_) {
    if (cut.watermark >= table.restored_watermark) table.last_cut = cut;
    if (const auto found = plan.table_watermarks.find(table.node_index); found != plan.table_watermarks.end()) {
      table.watermark = std::max(table.watermark, found->second);
    }
  }
  const OrderKey local_cut = has_cuts_ ? cut : kLastOrderKey;
  for (const Entry& entry : entries_) {
    PartitionInput& input = *entry.input;
    if (entry.head < local_cut || entry.needs_cut) {
      TableEpoch& table = tables[input.table().node_index];
      input.ApplyCut(local_cut, claimed_watermark, table);
      if (!table.slices.empty()) {
        const DecodedChunk& chunk = *table.slices.back().chunk;
        row_byte_size_ = (row_byte_size_ * 7 + chunk.byte_size / chunk.rows.row_count) / 8 + 1;
      }
    }
    if (input.IsIdle()) {
      input.AdvanceWatermark(idle_watermark);
      input.RefreshStatus();
    }
  }
  return cut.watermark;
}

void PipelineInput::AddPartitionStates(std::vector<PartitionState>& states) const {
  for (const Entry& entry : entries_) {
    PartitionState state = entry.input->buffer().GetState();
    // Until its first override has taken effect, a restore must treat the partition as new again.
    if (entry.has_joined_late && state.watermark == kMinWatermark) continue;
    states.push_back(std::move(state));
  }
}

void PipelineInput::AddMetrics(EngineMetrics& metrics) const {
  for (const Entry& entry : entries_) {
    metrics.input_byte_count += entry.input->input_byte_count();
    metrics.unread_byte_count += std::max<int64_t>(entry.input->unread_byte_count(), 0);
    metrics.unread_record_count += std::max<int64_t>(entry.input->unread_record_count(), 0);
  }
  if (!has_cuts_ || GetFrontier() == kLastOrderKey) return;
  const PartitionInput& slowest = *entries_[frontiers_.begin()->second].input;
  metrics.slowest_partitions.push_back({slowest.buffer().partition_id(), slowest.buffer().watermark(),
                                        scheduler_.GetTime() - slowest.last_advance_time()});
}

}  // namespace lockstep
