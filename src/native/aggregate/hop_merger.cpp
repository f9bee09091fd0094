#include "native/aggregate/hop_merger.h"

#include <algorithm>
#include <deque>
#include <limits>

namespace lockstep {
namespace {

// Tables that are waiting to be merged into another one.
class MergeQueue {
 public:
  struct Source {
    std::shared_ptr<const GroupTable> table;
    int64_t slice_end = 0;
    size_t end_slot = 0;
    size_t next_slot = 0;
  };

  bool empty() const { return sources_.empty(); }

  void Push(std::shared_ptr<const GroupTable> table, size_t end_slot, int64_t slice_end = 0) {
    if (end_slot > 0) sources_.push_back({std::move(table), slice_end, end_slot});
  }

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
      merge(source.table->ExportNext(source.next_slot, source.end_slot, row_budget), source.slice_end);
      if (source.next_slot == source.end_slot) sources_.pop_front();
    }
    return sources_.empty();
  }

  // Returns the merged table once all sources are done, and until then nullptr.
  std::shared_ptr<const GroupTable> MergeAll(const GroupContext& context, size_t& row_budget) {
    if (!target_ && sources_.size() == 1 && sources_[0].end_slot == sources_[0].table->size()) {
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

class DirectHopMerger final : public HopMerger {
 public:
  DirectHopMerger(const SliceTables& slices, const WindowAssigner& assigner, const GroupContext& context)
      : slices_(slices), assigner_(assigner), context_(context) {}

  std::shared_ptr<const GroupTable> MergeWindow(int64_t window_end, size_t& row_budget) override {
    if (queue_.empty()) {
      queue_.PushSlices(slices_, assigner_.GetWindowStart(window_end), window_end);
      if (!assigner_.spec().is_legacy) queue_.Reverse();
    }
    return queue_.MergeAll(context_, row_budget);
  }

 private:
  const SliceTables& slices_;
  const WindowAssigner& assigner_;
  GroupContext context_;
  MergeQueue queue_;
};

// The two-stack queue over whole tables. The front table is the merge of the older slices, from newest to oldest, with
// an undo log: a slice expires when its merge is undone, so MIN and MAX need no inverse. The back table is the merge of
// the newer slices. When the front has expired, it is rebuilt from all slices of the window.
class TwoStackHopMerger final : public HopMerger {
 public:
  TwoStackHopMerger(const SliceTables& slices, const WindowAssigner& assigner, const GroupContext& context)
      : slices_(slices), assigner_(assigner), context_(context), late_front_slices_(assigner, context) {}

  ~TwoStackHopMerger() override {
    while (!undo_log_.empty()) PopUndoEntry();
  }

  std::shared_ptr<const GroupTable> MergeWindow(int64_t window_end, size_t& row_budget) override {
    const int64_t window_start = assigner_.GetWindowStart(window_end);
    if (window_end != back_end_) StartWindow(window_start, window_end);
    if (!front_queue_.Drain(row_budget, [&](const Batch& groups, int64_t end) { PushFront(groups, end); }) ||
        !back_queue_.Drain(row_budget, [&](const Batch& groups, int64_t) { back_->Merge(groups); }) ||
        !ExpireFront(window_start, row_budget)) {
      return nullptr;
    }
    if (result_queue_.empty()) {
      result_queue_.Push(front_, front_size_);
      result_queue_.Push(back_, back_->size());
      result_queue_.PushSlices(late_front_slices_, window_start, window_end);
    }
    return result_queue_.MergeAll(context_, row_budget);
  }

  void NoteLateRows(const Batch& partials) override {
    std::vector<uint32_t> front_rows;
    std::vector<uint32_t> back_rows;
    const int64_t* times = GetLocalTimes(partials);
    for (uint32_t row = 0; row < partials.row_count; ++row) {
      if (times[row] < back_end_) (times[row] < front_end_ ? front_rows : back_rows).push_back(row);
    }
    if (!front_rows.empty()) late_front_slices_.Fold(TakeRows(partials, front_rows), InputForm::kPartials);
    if (!back_rows.empty()) back_->Merge(TakeRows(partials, back_rows));
  }

 private:
  struct UndoEntry {
    int64_t slice_end = 0;
    size_t front_size = 0;  // Keys take slots in order of insertion, so the keys of newer slices are a prefix.
    Batch groups;
  };

  void StartWindow(int64_t window_start, int64_t window_end) {
    late_front_slices_.EraseUntil(window_start);
    if (window_start < front_end_) {
      back_queue_.PushSlices(slices_, back_end_, window_end);
    } else {
      while (!undo_log_.empty()) PopUndoEntry();
      front_ = std::make_shared<GroupTable>(context_);
      back_ = std::make_shared<GroupTable>(context_);
      front_size_ = 0;
      front_end_ = window_end;
      front_queue_.PushSlices(slices_, window_start, window_end);
      front_queue_.Reverse();
    }
    back_end_ = window_end;
  }

  void PushFront(const Batch& groups, int64_t slice_end) {
    undo_log_.push_back({slice_end, front_size_, front_->ExportMatches(groups)});
    context_.metrics.state_bytes += undo_log_.back().groups.ComputeByteSize();
    front_->Merge(groups);
    front_size_ = front_->size();
  }

  bool ExpireFront(int64_t window_start, size_t& row_budget) {
    while (!undo_log_.empty() && undo_log_.back().slice_end <= window_start) {
      if (row_budget == 0) return false;
      const UndoEntry& entry = undo_log_.back();
      front_->Replace(entry.groups);
      front_size_ = entry.front_size;
      row_budget -= std::min(row_budget, entry.groups.row_count);
      PopUndoEntry();
    }
    return true;
  }

  void PopUndoEntry() {
    context_.metrics.state_bytes -= undo_log_.back().groups.ComputeByteSize();
    undo_log_.pop_back();
  }

  const SliceTables& slices_;
  const WindowAssigner& assigner_;
  GroupContext context_;
  std::shared_ptr<GroupTable> front_;  // The slices up to `front_end_`; only `front_size_` groups have not expired.
  std::shared_ptr<GroupTable> back_;   // The later slices up to `back_end_`.
  size_t front_size_ = 0;
  int64_t front_end_ = std::numeric_limits<int64_t>::min();
  int64_t back_end_ = std::numeric_limits<int64_t>::min();
  std::vector<UndoEntry> undo_log_;
  SliceTables late_front_slices_;  // Rows that reached a slice after it was merged into the front.
  MergeQueue front_queue_;
  MergeQueue back_queue_;
  MergeQueue result_queue_;
};

}  // namespace

std::unique_ptr<HopMerger> CreateDirectHopMerger(const SliceTables& slices, const WindowAssigner& assigner,
                                                 const GroupContext& context) {
  return std::make_unique<DirectHopMerger>(slices, assigner, context);
}

std::unique_ptr<HopMerger> CreateTwoStackHopMerger(const SliceTables& slices, const WindowAssigner& assigner,
                                                   const GroupContext& context) {
  return std::make_unique<TwoStackHopMerger>(slices, assigner, context);
}

}  // namespace lockstep
