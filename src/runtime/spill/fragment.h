#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "physical/physical_plan.h"
#include "runtime/snapshot.h"
#include "runtime/spill/state_memory.h"

namespace lockstep {

// What all fragments of one shard share. It outlives them.
struct FragmentContext {
  const OperatorStep& step;
  OperatorContext operator_context;
  std::vector<int> state_key_columns;  // The leading columns of a state block; empty unless the operator is kHash.
  std::shared_ptr<StateMemory> memory;
  mutable std::unique_ptr<const Operator> empty_instance;  // Computes the due times of logged rows.
};

// The state of one operator for a range of key groups: a resident instance, or its snapshot in the spill file.
//
// A spilled fragment appends its input to a log and processes it when it is loaded. Every row carries its own
// watermark, so the delay changes no result, not even a DOUBLE's bits. It knows the earliest watermark at which its
// state or log can be due, and holds back its output watermark only from there on.
//
// A fragment that is too large to load, such as one with a hot key, is paged: its instance allocates from the paged
// heap (heap_paging.h), and is not charged to the budget. Not thread-safe.
class Fragment {
 public:
  Fragment(const FragmentContext& context, KeyGroupRange key_groups, bool is_resident);

  KeyGroupRange key_groups() const { return key_groups_; }
  bool IsResident() const { return operator_ != nullptr; }
  OperatorMetrics GetMetrics() const;  // While spilled, those at the time of spilling.
  size_t GetChargedBytes() const;      // What Spill would release of the budget for state.

  // Restores the entries of a stored block that belong to this fragment, which must be resident.
  void RestoreBlock(std::string bytes, KeyGroupRange stored_key_groups);
  void ExtendKeyGroups(uint32_t end) { key_groups_.end = end; }

  void Process(std::span<const Batch> inputs, OperatorOutput& output);

  // These require a resident fragment.
  void Advance(int64_t watermark, size_t row_budget, OperatorOutput& output);
  void Flush(OperatorOutput& output) { operator_->Flush(output); }
  bool HasDueWork(int64_t watermark) const { return HasLog() || operator_->HasDueWork(watermark); }

  int64_t GetOutputWatermark(int64_t watermark) const;

  // Promises that no later row has a watermark below `watermark`.
  void FinishEpoch(int64_t watermark);

  // Whether a spilled fragment should be loaded.
  bool NeedsLoad(int64_t watermark, Duration now) const;
  void Load();

  // Returns spilled fragments that replace this resident one.
  std::vector<Fragment> Spill(int64_t watermark, Duration now) &&;

  ShardState<SnapshotBlock> Snapshot(int64_t watermark, bool rewrites_all_blocks);

 private:
  struct SpilledBlock {
    PagePtr page;
    uint64_t stored_id = 0;  // In the last snapshot, or 0.
  };

  bool IsPaged() const { return paged_load_bytes_ != 0; }
  bool HasLog() const { return !log_blocks_.empty() || !log_buffer_.empty(); }
  size_t GetSplitCount() const;
  void ProcessRows(std::span<const Batch> inputs, OperatorOutput& output);
  void AppendToLog(int input_index, Batch rows);
  void FlushLog();
  void ReplayLog(OperatorOutput& output);
  void AddSpilledBlocks(std::vector<SpilledBlock>& blocks, bool rewrites_all_blocks,
                        std::vector<SnapshotBlock>& snapshot) const;

  const FragmentContext* context_;
  KeyGroupRange key_groups_;
  std::unique_ptr<Operator> operator_;
  absl::flat_hash_map<uint64_t, uint64_t> stored_ids_;  // Of the operator's blocks in the last snapshot.
  size_t paged_load_bytes_ = 0;                         // If the fragment is paged, its size when it was loaded.

  std::vector<SpilledBlock> state_blocks_;
  std::vector<SpilledBlock> log_blocks_;
  std::string log_buffer_;
  size_t log_size_ = 0;
  size_t log_row_count_ = 0;
  size_t growth_bytes_per_row_ = 0;  // Of the state, in recent replays; 0 before the first spill.
  OperatorMetrics spilled_metrics_;
  int64_t spill_watermark_ = kMinWatermark;  // Nothing was due at it.
  int64_t due_time_ = kMinWatermark;         // Nothing is due below it.
  int64_t held_watermark_ = kMinWatermark;
  Duration spill_time_{};
};

}  // namespace lockstep
