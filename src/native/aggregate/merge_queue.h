#pragma once

#include <algorithm>
#include <deque>
#include <memory>

#include "native/aggregate/slice_tables.h"

namespace lockstep {

// Tables that are waiting to be merged into another one, in bounded steps. Not thread-safe.
class MergeQueue {
 public:
  struct Source {
    std::shared_ptr<const GroupTable> table;
    int64_t slice_end = 0;
    size_t end_slot = 0;
    size_t next_slot = 0;
    const Batch* groups = nullptr;  // Instead of a table.
  };

  bool empty() const { return sources_.empty(); }

  void Push(std::shared_ptr<const GroupTable> table, size_t end_slot, int64_t slice_end = 0, size_t begin_slot = 0) {
    if (end_slot > begin_slot) sources_.push_back({std::move(table), slice_end, end_slot, begin_slot});
  }

  // `groups` may repeat keys, and must stay valid until it is merged.
  void PushGroups(const Batch& groups) { sources_.push_back({.groups = &groups}); }

  // Pushes the slices that end after `start` and at or before `end`, oldest first.
  void PushSlices(const SliceTables& slices, int64_t start, int64_t end) {
    for (auto slice = slices.tables().upper_bound(start); slice != slices.tables().end() && slice->first <= end;
         ++slice) {
      slice->second->ReleaseIndex();  // Only a late row can still change the slice.
      Push(slice->second, slice->second->size(), slice->first);
    }
  }

  void Reverse() { std::ranges::reverse(sources_); }

  // Calls `merge(groups, slice_end)` for the sources in order. Returns whether all are done.
  template <typename Merge>
  bool Drain(size_t& row_budget, Merge merge) {
    while (!sources_.empty() && row_budget > 0) {
      Source& source = sources_.front();
      if (source.groups != nullptr) {
        merge(*source.groups, source.slice_end);
        row_budget -= std::min(row_budget, source.groups->row_count);
      } else {
        merge(source.table->ExportNext(source.next_slot, source.end_slot, row_budget), source.slice_end);
      }
      if (source.next_slot == source.end_slot) sources_.pop_front();
    }
    return sources_.empty();
  }

  // Returns the merged table once all sources are done, and until then nullptr.
  std::shared_ptr<const GroupTable> MergeAll(const GroupContext& context, size_t& row_budget) {
    if (!target_ && sources_.size() == 1 && sources_[0].table && sources_[0].end_slot == sources_[0].table->size()) {
      return std::exchange(sources_, {})[0].table;
    }
    if (!target_) {
      target_ = std::make_shared<GroupTable>(context);
      for (const Source& source : sources_) target_->Reserve(source.end_slot);
    }
    const bool is_done = Drain(row_budget, [&](const Batch& groups, int64_t) { target_->Merge(groups); });
    return is_done ? std::move(target_) : nullptr;
  }

 private:
  std::deque<Source> sources_;
  std::shared_ptr<GroupTable> target_;
};

}  // namespace lockstep
