#include "runtime/execution/shard.h"

#include <algorithm>
#include <numeric>

#include "runtime/exchange/key_group_splitter.h"
#include "runtime/spill/heap_paging.h"

namespace lockstep {
namespace {

// A combiner's flush copies all its state into rows, which no budget covers, so each gets only this part of the budget.
constexpr size_t kLocalShareDivisor = 8;

FragmentContext MakeContext(const OperatorStep& step, OperatorContext operator_context,
                            std::shared_ptr<StateMemory> memory) {
  std::vector<int> key_columns(step.distribution == Distribution::kHash ? step.inputs.front().key_columns.size() : 0);
  std::iota(key_columns.begin(), key_columns.end(), 0);
  operator_context.pages = memory->pages;
  return {step, std::move(operator_context), std::move(key_columns), std::move(memory)};
}

}  // namespace

Shard::Shard(const OperatorStep& step, OperatorContext operator_context, KeyGroupRange key_groups,
             std::shared_ptr<StateMemory> memory)
    : context_(MakeContext(step, std::move(operator_context), std::move(memory))), key_groups_(key_groups) {}

void Shard::Restore(std::vector<const ShardState<BlockLoader>*> stored, Duration now) {
  fragments_.clear();
  std::erase_if(stored, [&](const auto* state) {
    return state->key_groups.end <= key_groups_.begin || state->key_groups.begin >= key_groups_.end;
  });
  std::ranges::sort(stored, {}, [](const auto* state) { return state->key_groups.begin; });
  uint32_t begin = key_groups_.begin;
  bool is_mergeable = false;
  for (const ShardState<BlockLoader>* state : stored) {
    if (state->key_groups.begin > begin) break;
    const uint32_t end = std::min(state->key_groups.end, key_groups_.end);
    // Instances that are part-way through firing have different cursors, so they stay apart.
    if (is_mergeable && !state->has_due_work && fragments_.back().IsResident() &&
        resident_bytes_ < context_.memory->budget.state / 2) {
      fragments_.back().ExtendKeyGroups(end);
    } else {
      fragments_.emplace_back(context_, KeyGroupRange{begin, end}, true);
    }
    for (const BlockLoader& load_block : state->blocks) fragments_.back().RestoreBlock(load_block(), state->key_groups);
    is_mergeable = !state->has_due_work;
    begin = end;
    SetWatermark(state->watermark);
    UpdateMetrics();
    if (context_.step.spills_itself) continue;
    if (context_.step.distribution == Distribution::kHash ? context_.memory->IsOverBudget() : NeedsMemoryReleased()) {
      SpillFragment(fragments_.size() - 1, now);
    }
  }
  if (stored.empty()) {
    fragments_.emplace_back(context_, key_groups_, true);
  } else if (begin != key_groups_.end) {
    throw JobError("the checkpoint lacks key group {} of state {}", begin, context_.step.state_id);
  }
  UpdateMetrics();
}

void Shard::SetWatermark(int64_t watermark) {
  for (Fragment& fragment : fragments_) fragment.FinishEpoch(watermark_);
  watermark_ = std::max(watermark_, watermark);
}

bool Shard::HasDueWork(Duration now) const {
  return std::ranges::any_of(fragments_, [&](const Fragment& fragment) {
    return fragment.IsResident() ? fragment.HasDueWork(watermark_) : fragment.NeedsLoad(watermark_, now);
  });
}

// Shards that are at least as large as the average of their kind release memory; there is always one. Combiners keep up
// to half of the budget, because a flush sends every group to each of their spilled consumers.
bool Shard::NeedsMemoryReleased() const {
  const StateMemory& memory = *context_.memory;
  if (context_.step.spills_itself || resident_bytes_ <= released_resident_bytes_) return false;
  const size_t total_bytes_if_average = resident_bytes_ * memory.shard_count;
  if (context_.step.distribution != Distribution::kLocal) {
    return memory.IsOverBudget() && total_bytes_if_average + memory.combiner_bytes >= memory.resident_bytes;
  }
  return resident_bytes_ > memory.budget.state / kLocalShareDivisor ||
         (memory.combiner_bytes > memory.budget.state / 2 && total_bytes_if_average >= memory.combiner_bytes);
}

void Shard::Run(const EpochPlan& plan, size_t row_budget, Duration now, OperatorOutput& output) {
  const EvictionScope eviction_scope;
  UpdateMetrics();
  metrics_before_firing_ = metrics_;
  if (plan.fires_windows) Advance(row_budget, now, output);
  if (plan.is_checkpoint && context_.step.distribution == Distribution::kLocal) {
    fragments_.front().Flush(output);
  }
  UpdateMetrics();
  if (NeedsMemoryReleased()) ReleaseMemory(now, output);
  ThrowIfPagingFailed();

  if (!HasDueWork(now)) {
    overdue_row_count_ = 0;
    // State can then at most double while a burst is emitted, and other queries need not wait for it.
    const bool is_short_of_memory = context_.memory->spilled_bytes != 0;
    max_overdue_row_count_ = (is_short_of_memory ? 0 : metrics_.open_group_count) + 16 * row_budget;
  }
}

void Shard::AddInput(std::span<const Batch> inputs, OperatorOutput& output) {
  const EvictionScope eviction_scope;
  for (const Batch& input : inputs) overdue_row_count_ += input.row_count;  // Run resets it unless results are due.
  if (fragments_.size() == 1) return fragments_.front().Process(inputs, output);
  std::vector<KeyGroupRange> ranges(fragments_.size());
  std::ranges::transform(fragments_, ranges.begin(), &Fragment::key_groups);
  std::vector<std::vector<Batch>> parts;
  parts.reserve(inputs.size());
  for (size_t index = 0; index < inputs.size(); ++index) {
    parts.push_back(SplitByKeyGroup(inputs[index], context_.step.inputs[index].key_columns, ranges));
  }
  std::vector<Batch> fragment_inputs(inputs.size());
  for (size_t fragment_index = 0; fragment_index < fragments_.size(); ++fragment_index) {
    for (size_t index = 0; index < inputs.size(); ++index)
      fragment_inputs[index] = std::move(parts[index][fragment_index]);
    fragments_[fragment_index].Process(fragment_inputs, output);
  }
}

void Shard::Advance(size_t row_budget, Duration now, OperatorOutput& output) {
  StateMemory& memory = *context_.memory;
  // One spilled fragment at a time is loaded, and they take turns.
  for (size_t count = 0; count < fragments_.size() && !loaded_key_group_; ++count) {
    Fragment& fragment = fragments_[next_fragment_index_++ % fragments_.size()];
    if (fragment.IsResident() || !fragment.NeedsLoad(watermark_, now)) continue;
    if (memory.loaded_count >= memory.max_loaded_count) {
      --next_fragment_index_;
      break;
    }
    ++memory.loaded_count;
    loaded_key_group_ = fragment.key_groups().begin;
    fragment.Load();
  }

  const auto is_due = [&](const Fragment& fragment) {
    return fragment.IsResident() && fragment.HasDueWork(watermark_);
  };
  const size_t fragment_budget = row_budget / std::max<size_t>(std::ranges::count_if(fragments_, is_due), 1) + 1;
  for (size_t index = 0; index < fragments_.size(); ++index) {
    Fragment& fragment = fragments_[index];
    if (fragment.IsResident()) fragment.Advance(watermark_, fragment_budget, output);
    if (fragment.key_groups().begin != loaded_key_group_ || is_due(fragment)) continue;
    --memory.loaded_count;
    loaded_key_group_.reset();
    UpdateMetrics();
    if (memory.IsOverBudget() && fragment.GetChargedBytes() != 0) SpillFragment(index, now);
  }
}

void Shard::ReleaseMemory(Duration now, OperatorOutput& output) {
  const StateMemory& memory = *context_.memory;
  if (context_.step.distribution == Distribution::kLocal) {
    fragments_.front().Flush(output);
    fragments_.front() = Fragment(context_, key_groups_, true);
    UpdateMetrics();
  }
  const auto get_releasable_bytes = [&](const Fragment& fragment) -> size_t {
    if (!fragment.IsResident() || fragment.key_groups().begin == loaded_key_group_) return 0;
    // Due results are about to free their memory, and spilling would delay them.
    const size_t bytes = fragment.GetChargedBytes();
    return fragment.HasDueWork(watermark_) && memory.resident_bytes < memory.budget.state * 5 / 4 ? 0 : bytes;
  };
  while (context_.step.distribution != Distribution::kLocal && memory.IsOverBudget()) {
    const auto largest = std::ranges::max_element(fragments_, {}, get_releasable_bytes);
    if (get_releasable_bytes(*largest) == 0) break;
    SpillFragment(largest - fragments_.begin(), now);
  }
  released_resident_bytes_ = resident_bytes_;
}

void Shard::SpillFragment(size_t index, Duration now) {
  const EvictionScope eviction_scope;
  std::vector<Fragment> parts = std::move(fragments_[index]).Spill(watermark_, now);
  const auto next = fragments_.erase(fragments_.begin() + static_cast<ptrdiff_t>(index));
  fragments_.insert(next, std::make_move_iterator(parts.begin()), std::make_move_iterator(parts.end()));
  // The only instance of an operator needs every row at once, so it only moves into the paged heap.
  if (context_.step.distribution == Distribution::kSingle) fragments_[index].Load();
  UpdateMetrics();
}

void Shard::UpdateMetrics() {
  metrics_ = {};
  size_t resident_bytes = 0;
  for (const Fragment& fragment : fragments_) {
    const OperatorMetrics metrics = fragment.GetMetrics();
    metrics_.open_group_count += metrics.open_group_count;
    metrics_.state_bytes += metrics.state_bytes;
    resident_bytes += fragment.GetChargedBytes();
  }
  const size_t added_bytes = resident_bytes - std::exchange(resident_bytes_, resident_bytes);
  context_.memory->resident_bytes += added_bytes;
  if (context_.step.distribution == Distribution::kLocal) context_.memory->combiner_bytes += added_bytes;
  released_resident_bytes_ = std::min(released_resident_bytes_, resident_bytes);
}

std::vector<ShardState<SnapshotBlock>> Shard::Snapshot(bool rewrites_all_blocks) {
  std::vector<ShardState<SnapshotBlock>> states;
  if (context_.step.distribution == Distribution::kLocal) return states;
  const EvictionScope eviction_scope;
  for (Fragment& fragment : fragments_) states.push_back(fragment.Snapshot(watermark_, rewrites_all_blocks));
  return states;
}

int64_t Shard::GetOutputWatermark() const {
  int64_t watermark = kMaxWatermark;
  for (const Fragment& fragment : fragments_) watermark = std::min(watermark, fragment.GetOutputWatermark(watermark_));
  return watermark;
}

}  // namespace lockstep
