#include "native/aggregate/hop_merger.h"

#include <algorithm>
#include <limits>
#include <map>

#include "native/aggregate/merge_queue.h"

namespace lockstep {
namespace {

// Exporting a slice has a fixed cost of about 50 groups. So consecutive small slices are exported once, as one run, and
// a window merges the runs that it contains instead of their slices: long runs, and short ones at its edges.
class DirectHopMerger final : public HopMerger {
 public:
  DirectHopMerger(const SliceTables& slices, const WindowAssigner& assigner, const GroupContext& context)
      : slices_(slices), assigner_(assigner), context_(context) {}

  ~DirectHopMerger() override {
    while (!runs_.empty()) EraseRun(runs_.begin());
  }

  std::shared_ptr<const GroupTable> MergeWindow(int64_t window_end, size_t& row_budget) override {
    if (queue_.empty()) StartWindow(assigner_.GetWindowStart(window_end), window_end);
    return queue_.MergeAll(context_, row_budget);
  }

  void NoteLateRows(const Batch& partials) override {
    for (const int64_t time : std::span(GetLocalTimes(partials), partials.row_count)) {
      for (const int64_t slice_count : kRunSliceCounts) {
        if (const auto run = runs_.find(GetRunBounds(time, slice_count)); run != runs_.end()) EraseRun(run);
      }
    }
  }

 private:
  static constexpr std::array<int64_t, 3> kRunSliceCounts = {1024, 64, 8};
  static constexpr size_t kMaxRunRowsPerSlice = 64;

  using RunBounds = std::pair<int64_t, int64_t>;
  using RunMap = std::map<RunBounds, Batch>;

  RunBounds GetRunBounds(int64_t time, int64_t slice_count) const {
    const int64_t length = slice_count * assigner_.slice_length();
    const int64_t start = time - FloorModulo(time - assigner_.spec().offset, length);
    return {start, start + length};
  }

  void StartWindow(int64_t window_start, int64_t window_end) {
    while (!runs_.empty() && runs_.begin()->first.first < window_start) EraseRun(runs_.begin());
    const SliceTables::TableMap& tables = slices_.tables();
    int64_t pushed_end = window_start;
    for (auto slice = tables.upper_bound(pushed_end); slice != tables.end() && slice->first <= window_end;
         slice = tables.upper_bound(pushed_end)) {
      pushed_end = PushLongestRun(slice->first - 1, pushed_end, window_end);
    }
    if (!assigner_.spec().is_legacy) queue_.Reverse();
  }

  // Pushes slices from the one that has `time` on, none of which ends at or before `pushed_end`. Returns the end of the
  // last.
  int64_t PushLongestRun(int64_t time, int64_t pushed_end, int64_t window_end) {
    for (const int64_t slice_count : kRunSliceCounts) {
      const auto [start, end] = GetRunBounds(time, slice_count);
      if (const Batch* run = start >= pushed_end && end <= window_end ? FindOrCreateRun(start, end) : nullptr) {
        queue_.PushGroups(*run);
        return end;
      }
    }
    const int64_t end = std::min(GetRunBounds(time, kRunSliceCounts.back()).second, window_end);
    queue_.PushSlices(slices_, pushed_end, end);
    return end;
  }

  // Returns nullptr if the slices are large.
  const Batch* FindOrCreateRun(int64_t start, int64_t end) {
    if (const auto run = runs_.find({start, end}); run != runs_.end()) return &run->second;
    const auto first = slices_.tables().upper_bound(start);
    const auto last = slices_.tables().upper_bound(end);
    size_t row_count = 0;
    for (auto slice = first; slice != last; ++slice) row_count += slice->second->size();
    if (row_count > kMaxRunRowsPerSlice * std::distance(first, last)) return nullptr;
    std::vector<Batch> groups;
    for (auto slice = first; slice != last; ++slice)
      groups.push_back(slice->second->Export({0, slice->second->size()}));
    if (!assigner_.spec().is_legacy) std::ranges::reverse(groups);
    const Batch& run = runs_[{start, end}] = ConcatenateBatches(groups);
    context_.metrics.state_bytes += run.ComputeByteSize();
    return &run;
  }

  void EraseRun(RunMap::iterator run) {
    context_.metrics.state_bytes -= run->second.ComputeByteSize();
    runs_.erase(run);
  }

  const SliceTables& slices_;
  const WindowAssigner& assigner_;
  GroupContext context_;
  RunMap runs_;  // Each in merge order.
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
