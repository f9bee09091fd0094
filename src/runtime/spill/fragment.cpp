#include "runtime/spill/fragment.h"

#include <algorithm>
#include <numeric>

#include "runtime/exchange/key_group_splitter.h"
#include "runtime/spill/block_entry.h"
#include "runtime/spill/heap_paging.h"

namespace lockstep {
namespace {

constexpr size_t kMaxSplitCount = 16;
constexpr size_t kMinGroupsPerFragment = 8;
constexpr size_t kMaxLogBufferSize = 64 << 10;
// A logged row is expected to add at most this many times its own size to the state.
constexpr size_t kMaxLogExpansion = 16;
// Bounds the disk space and the time of a replay if the logged rows only update groups.
constexpr size_t kMaxLogToStateRatio = 4;

// Loading and spilling cost about 2 ns per byte, so state that is due all the time takes about a tenth of a core.
constexpr Duration kLoadIntervalPerByte{20};
constexpr Duration kMinLoadInterval = std::chrono::milliseconds(500);

class CallbackStateWriter : public StateWriter {
 public:
  using AddDeferredFunction = std::function<void(uint64_t, const std::function<StateBlock()>&)>;

  CallbackStateWriter(std::function<bool(uint64_t)> reuse, std::function<void(uint64_t, StateBlock)> add,
                      AddDeferredFunction add_deferred = nullptr)
      : reuse_(std::move(reuse)), add_(std::move(add)), add_deferred_(std::move(add_deferred)) {}

  bool Reuse(uint64_t block_id) override { return reuse_(block_id); }
  void Add(uint64_t block_id, StateBlock block) override { add_(block_id, std::move(block)); }
  void AddDeferred(uint64_t block_id, const std::function<StateBlock()>& create_block) override {
    add_deferred_ ? add_deferred_(block_id, create_block) : Add(block_id, create_block());
  }

 private:
  std::function<bool(uint64_t)> reuse_;
  std::function<void(uint64_t, StateBlock)> add_;
  AddDeferredFunction add_deferred_;
};

// What consumes a paged operator's rows is not part of its state.
class UnpagedOutput final : public OperatorOutput {
 public:
  explicit UnpagedOutput(OperatorOutput& output) : output_(output) {}

  void Emit(int output_index, Batch rows) override {
    const PagingScope scope(false);
    output_.Emit(output_index, std::move(rows));
  }

  void ReportLateRows(int output_index, const Batch& input, std::span<const uint32_t> rows) override {
    const PagingScope scope(false);
    output_.ReportLateRows(output_index, input, rows);
  }

 private:
  OperatorOutput& output_;
};

std::string SerializeState(const StateBlock& block) {
  std::string bytes;
  WriteEntry(kStateEntry, block, bytes);
  return bytes;
}

// Encoding is left to the thread that stores the block, unless too many blocks already wait for it.
std::function<std::string()> DeferSerialization(StateBlock block, const std::shared_ptr<StateMemory>& memory) {
  const size_t byte_size = block.rows.ComputeByteSize() + block.header.size();
  if (memory->snapshot_bytes + byte_size > memory->budget.snapshots) {
    return [page = memory->snapshot_pages->CreateSpilledPage(SerializeState(block))] { return page->Read(); };
  }
  memory->snapshot_bytes += byte_size;
  std::shared_ptr<StateBlock> pending(new StateBlock(std::move(block)), [memory, byte_size](StateBlock* stored) {
    memory->snapshot_bytes -= byte_size;
    delete stored;
  });
  return [pending = std::move(pending)]() mutable { return SerializeState(*std::exchange(pending, nullptr)); };
}

}  // namespace

Fragment::Fragment(const FragmentContext& context, KeyGroupRange key_groups, bool is_resident)
    : context_(&context),
      key_groups_(key_groups),
      operator_(is_resident ? context.step.create_operator(context.operator_context) : nullptr) {}

OperatorMetrics Fragment::GetMetrics() const { return operator_ ? operator_->GetMetrics() : spilled_metrics_; }

// A paged fragment that has several keys is charged, so that it is divided until the hot key is alone.
size_t Fragment::GetChargedBytes() const {
  if (!operator_ || (IsPaged() && GetSplitCount() == 1)) return 0;
  const OperatorMetrics metrics = operator_->GetMetrics();
  return metrics.state_bytes - metrics.page_bytes;
}

size_t Fragment::GetSplitCount() const {
  const OperatorMetrics metrics = GetMetrics();
  const size_t fragment_bytes = context_->memory->fragment_bytes;
  if (context_->step.distribution != Distribution::kHash || metrics.state_bytes <= fragment_bytes || HasLog()) return 1;
  return std::min({2 * metrics.state_bytes / fragment_bytes, size_t{key_groups_.end - key_groups_.begin},
                   std::clamp<size_t>(metrics.open_group_count / kMinGroupsPerFragment, 1, kMaxSplitCount)});
}

void Fragment::RestoreBlock(std::string bytes, KeyGroupRange stored_key_groups) {
  const EvictionScope eviction_scope;
  const bool has_foreign_rows = stored_key_groups.begin < key_groups_.begin || stored_key_groups.end > key_groups_.end;
  ReadEntries(std::move(bytes), [&](int input_index, StateBlock block) {
    const bool is_state = input_index == kStateEntry;
    if (has_foreign_rows) {
      block.rows = FilterByKeyGroup(
          block.rows, is_state ? context_->state_key_columns : context_->step.inputs.at(input_index).key_columns,
          key_groups_);
    }
    if (is_state) {
      const PagingScope scope(IsPaged());
      operator_->Restore(block);
    } else {
      AppendToLog(input_index, std::move(block.rows));
    }
  });
}

void Fragment::Process(std::span<const Batch> inputs, OperatorOutput& output) {
  if (std::ranges::all_of(inputs, [](const Batch& input) { return input.row_count == 0; })) return;
  if (operator_) {
    ReplayLog(output);
    ProcessRows(inputs, output);
    return;
  }
  std::unique_ptr<const Operator>& instance = context_->empty_instance;
  if (!instance) instance = context_->step.create_operator(context_->operator_context);
  for (size_t index = 0; index < inputs.size(); ++index) {
    due_time_ = std::min(due_time_, instance->ComputeEarliestDueTime(index, inputs[index]));
    AppendToLog(static_cast<int>(index), inputs[index]);
  }
}

void Fragment::ProcessRows(std::span<const Batch> inputs, OperatorOutput& output) {
  UnpagedOutput unpaged_output(output);
  const PagingScope scope(IsPaged());
  operator_->Process(inputs, unpaged_output);
}

void Fragment::AppendToLog(int input_index, Batch rows) {
  if (rows.row_count == 0) return;
  const size_t old_size = log_buffer_.size();
  log_row_count_ += rows.row_count;
  WriteEntry(input_index, {.rows = std::move(rows)}, log_buffer_);
  log_size_ += log_buffer_.size() - old_size;
  // The buffers of all fragments together stay near an eighth of the budget, however much state has spilled.
  const StateMemory& memory = *context_->memory;
  const size_t divisor = std::max<size_t>(64, 8 * memory.spilled_bytes / (memory.budget.state + 1));
  if (log_buffer_.size() >= std::min(kMaxLogBufferSize, memory.fragment_bytes / divisor)) FlushLog();
}

void Fragment::FlushLog() {
  if (!log_buffer_.empty())
    log_blocks_.push_back({context_->memory->pages->CreateSpilledPage(std::exchange(log_buffer_, {}))});
}

// The inputs of one epoch are replayed together, because a reference operator merges them by watermark. They were
// logged by ascending index, so an index that does not ascend begins a later epoch.
void Fragment::ReplayLog(OperatorOutput& output) {
  if (!HasLog()) return;
  const size_t old_state_bytes = operator_->GetMetrics().state_bytes;
  std::vector<Batch> inputs(context_->step.inputs.size());
  int last_input_index = -1;
  const auto process_inputs = [&] { ProcessRows(std::exchange(inputs, std::vector<Batch>(inputs.size())), output); };
  const auto replay = [&](int input_index, StateBlock block) {
    if (input_index <= std::exchange(last_input_index, input_index)) process_inputs();
    inputs[input_index] = std::move(block.rows);
  };
  for (const SpilledBlock& block : std::exchange(log_blocks_, {})) ReadEntries(block.page->Read(), replay);
  ReadEntries(std::exchange(log_buffer_, {}), replay);
  process_inputs();
  log_size_ = 0;
  // Capacities grow in steps, so one replay without growth only halves the estimate.
  const size_t growth_bytes = std::max<size_t>(operator_->GetMetrics().state_bytes, old_state_bytes) - old_state_bytes;
  growth_bytes_per_row_ = std::max(growth_bytes / std::exchange(log_row_count_, 0) + 1, growth_bytes_per_row_ / 2);
}

void Fragment::Advance(int64_t watermark, size_t row_budget, OperatorOutput& output) {
  ReplayLog(output);
  UnpagedOutput unpaged_output(output);
  const PagingScope scope(IsPaged());
  operator_->Advance(watermark, row_budget, unpaged_output);
  if (operator_->GetMetrics().state_bytes < paged_load_bytes_ / 4) paged_load_bytes_ = 0;
}

int64_t Fragment::GetOutputWatermark(int64_t watermark) const {
  if (operator_) return HasLog() ? held_watermark_ : operator_->GetOutputWatermark(watermark);
  return due_time_ > held_watermark_ ? std::min(watermark, due_time_ - 1) : held_watermark_;
}

void Fragment::FinishEpoch(int64_t watermark) {
  if (!operator_) held_watermark_ = GetOutputWatermark(watermark);
}

bool Fragment::NeedsLoad(int64_t watermark, Duration now) const {
  const StateMemory& memory = *context_->memory;
  // Replaying no sooner than this bounds the cost of loading by the size of the input, and no later bounds the memory.
  const size_t state_bytes = std::max<size_t>(spilled_metrics_.state_bytes, memory.fragment_bytes);
  const size_t growth_bytes = std::min(log_row_count_ * growth_bytes_per_row_, log_size_ * kMaxLogExpansion);
  if (growth_bytes >= state_bytes || log_size_ >= kMaxLogToStateRatio * state_bytes) return true;
  if (watermark <= spill_watermark_ || watermark < due_time_) return false;
  const Duration interval = std::max<Duration>(kMinLoadInterval, kLoadIntervalPerByte * memory.spilled_bytes.load());
  return watermark == kMaxWatermark || now - spill_time_ >= interval;
}

void Fragment::Load() {
  StateMemory& memory = *context_->memory;
  operator_ = context_->step.create_operator(context_->operator_context);
  if (context_->step.distribution == Distribution::kSingle || spilled_metrics_.state_bytes > memory.max_unpaged_bytes) {
    paged_load_bytes_ = spilled_metrics_.state_bytes;
  }
  for (const SpilledBlock& block : std::exchange(state_blocks_, {})) RestoreBlock(block.page->Read(), key_groups_);
  if (IsPaged()) paged_load_bytes_ = operator_->GetMetrics().state_bytes;
  memory.spilled_bytes -= spilled_metrics_.state_bytes;
}

std::vector<Fragment> Fragment::Spill(int64_t watermark, Duration now) && {
  StateMemory& memory = *context_->memory;
  const OperatorMetrics metrics = GetMetrics();
  const std::vector<KeyGroupRange> ranges = DivideKeyGroups(key_groups_, GetSplitCount());
  const int64_t due_time = HasLog() || operator_->ComputeEarliestDueTime(0, {}) == kMinWatermark
                               ? kMinWatermark
                               : operator_->GetOutputWatermark(kMaxWatermark - 1) + 1;
  std::vector<Fragment> parts;
  for (const KeyGroupRange range : ranges) {
    Fragment& part = parts.emplace_back(*context_, range, false);
    part.spill_watermark_ = HasDueWork(watermark) ? kMinWatermark : watermark;
    part.held_watermark_ = GetOutputWatermark(watermark);
    part.due_time_ = due_time;
    part.spill_time_ = now;
    // Until a replay has measured it, each row is expected to create a group.
    part.growth_bytes_per_row_ = growth_bytes_per_row_ != 0
                                     ? growth_bytes_per_row_
                                     : metrics.state_bytes / std::max<size_t>(metrics.open_group_count, 1);
  }
  std::vector<size_t> part_sizes(parts.size(), 1);
  const auto spill_block = [&](uint64_t /*block_id*/, const StateBlock& block) {
    std::vector<Batch> rows = SplitByKeyGroup(block.rows, context_->state_key_columns, ranges);
    for (size_t index = 0; index < parts.size(); ++index) {
      const std::string bytes = SerializeState({block.header, std::move(rows[index])});
      parts[index].state_blocks_.push_back({memory.pages->CreateSpilledPage(bytes)});
      part_sizes[index] += bytes.size();
    }
  };
  CallbackStateWriter writer([](uint64_t /*block_id*/) { return false; }, spill_block);
  operator_->Snapshot(writer);
  operator_.reset();
  const auto total_size = static_cast<double>(std::reduce(part_sizes.begin(), part_sizes.end()));
  for (size_t index = 0; index < parts.size(); ++index) {
    const double share = static_cast<double>(part_sizes[index]) / total_size;
    parts[index].spilled_metrics_ = {metrics.open_group_count / parts.size(),
                                     static_cast<uint64_t>(share * static_cast<double>(metrics.state_bytes))};
    memory.spilled_bytes += parts[index].spilled_metrics_.state_bytes;
  }
  FlushLog();
  parts.front().log_blocks_ = std::move(log_blocks_);
  parts.front().log_size_ = log_size_;
  parts.front().log_row_count_ = log_row_count_;
  return parts;
}

ShardState<SnapshotBlock> Fragment::Snapshot(int64_t watermark, bool rewrites_all_blocks) {
  ShardState<SnapshotBlock> state{.state_id = context_->step.state_id,
                                  .key_groups = key_groups_,
                                  .watermark = watermark,
                                  .has_due_work = !operator_ || HasDueWork(watermark),
                                  .is_spilled_and_not_due = !operator_ && !NeedsLoad(watermark, Duration::max())};
  if (operator_) {
    const auto previous_ids = std::exchange(stored_ids_, {});
    const auto reuse = [&](uint64_t block_id) {
      const auto previous = previous_ids.find(block_id);
      if (rewrites_all_blocks || previous == previous_ids.end()) return false;
      state.blocks.push_back({stored_ids_[block_id] = previous->second});
      return true;
    };
    StateMemory& memory = *context_->memory;
    const auto add = [&](uint64_t block_id, StateBlock block) {
      state.blocks.push_back(
          {stored_ids_[block_id] = memory.next_block_id++, DeferSerialization(std::move(block), context_->memory)});
    };
    // A deferred block keeps state alive that no budget covers any more.
    const auto add_deferred = [&](uint64_t block_id, const std::function<StateBlock()>& create_block) {
      if (memory.pages->written_bytes() != 0 || memory.resident_bytes > memory.budget.state / 2)
        return add(block_id, create_block());
      state.blocks.push_back({stored_ids_[block_id] = memory.next_block_id++, [create = create_block]() mutable {
                                return SerializeState(std::exchange(create, nullptr)());
                              }});
    };
    CallbackStateWriter writer(reuse, add, add_deferred);
    operator_->Snapshot(writer);
  }
  FlushLog();
  AddSpilledBlocks(state_blocks_, rewrites_all_blocks, state.blocks);
  AddSpilledBlocks(log_blocks_, rewrites_all_blocks, state.blocks);
  return state;
}

void Fragment::AddSpilledBlocks(std::vector<SpilledBlock>& blocks, bool rewrites_all_blocks,
                                std::vector<SnapshotBlock>& snapshot) const {
  for (SpilledBlock& block : blocks) {
    if (block.stored_id != 0 && !rewrites_all_blocks) {
      snapshot.push_back({block.stored_id});
    } else {
      block.stored_id = context_->memory->next_block_id++;
      snapshot.push_back({block.stored_id, [page = block.page] { return page->Read(); }});
    }
  }
}

}  // namespace lockstep
