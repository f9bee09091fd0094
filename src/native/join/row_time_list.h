#pragma once

#include <absl/container/btree_set.h>

#include <algorithm>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

namespace lockstep {

// The cached rows of one key on one side of an interval join, by ascending time and then in order of insertion, and
// the key's timer. A timer's time is that of the row which expires with it. Not thread-safe.
//
// One row is stored inline and more in a sorted array, so a key costs at most two cache misses. A hot key moves to a
// B-tree once its disorder makes inserting into the array slow.
class RowTimeList {
 public:
  RowTimeList() = default;
  RowTimeList(RowTimeList&& other) noexcept : state_(std::exchange(other.state_, {})) {}
  RowTimeList& operator=(RowTimeList&& other) noexcept {
    std::swap(state_, other.state_);
    return *this;
  }
  ~RowTimeList() { Release(); }

  bool IsEmpty() const { return state_.count == 0; }
  size_t GetRowCount() const { return IsTree() ? GetTree()->entries.size() : state_.count; }

  // For these, the list must not be empty.
  int64_t GetFirstTime() const { return IsTree() ? GetTree()->entries.begin()->time : GetEntries().front().time; }
  int64_t GetLastTime() const { return IsTree() ? GetTree()->entries.rbegin()->time : GetEntries().back().time; }
  int64_t GetTimerTime() const { return IsInline() ? state_.entry.time : state_.allocation.header->time; }

  // Starts to load the timer, and the first and the last row.
  void Prefetch() const {
    if (IsInline()) return;
    __builtin_prefetch(state_.allocation.header);
    if (IsTree()) return;
    __builtin_prefetch(state_.allocation.header + state_.allocation.begin);
    __builtin_prefetch(state_.allocation.header + state_.allocation.begin + state_.count);
  }

  // The mutators add the change of the allocated bytes to `byte_size`.

  // The row leaves with the timer at `timer_time`. That becomes the key's timer unless it has an earlier one.
  void InsertRow(int64_t time, uint32_t row, int64_t timer_time, size_t& byte_size) {
    if (!IsEmpty() || time != timer_time) return InsertAllocatedRow({time, row}, timer_time, byte_size);
    state_.entry = {time, row};
    state_.count = 1;
  }

  // Removes the rows with a time up to `max_time`.
  void RemoveRows(int64_t max_time, size_t& byte_size) {
    if (!IsInline()) return RemoveAllocatedRows(max_time, byte_size);
    if (state_.entry.time <= max_time) state_.count = 0;
  }

  // Does the same, and sets the timer for the earliest remaining row.
  void FireTimer(int64_t max_time, size_t& byte_size) {
    RemoveRows(max_time, byte_size);
    if (!IsInline()) state_.allocation.header->time = GetFirstTime();
  }

  // Orders the rows with `time` by `get_rank(row)`.
  template <typename GetRank>
  void SortTiedRows(int64_t time, const GetRank& get_rank) {
    const auto sort_range = [&](auto range) {
      if (range.first == range.second || std::next(range.first) == range.second) return;
      std::vector<Entry> entries(range.first, range.second);
      std::ranges::sort(entries, {}, [&](const Entry& entry) { return get_rank(entry.row); });
      for (const Entry& entry : entries) const_cast<Entry&>(*range.first++).row = entry.row;
    };
    if (IsTree()) return sort_range(GetTree()->entries.equal_range({time}));
    sort_range(std::equal_range(GetEntries().begin(), GetEntries().end(), Entry{time}));
  }

  // Calls `visit(time, row)` for the rows with a time from `min_time` to `max_time`.
  template <typename Visit>
  void VisitRows(int64_t min_time, int64_t max_time, const Visit& visit) const {
    const auto visit_from = [&](auto entry, auto end) {
      for (; entry != end && entry->time <= max_time; ++entry) visit(int64_t{entry->time}, uint32_t{entry->row});
    };
    if (IsTree()) return visit_from(GetTree()->entries.lower_bound({min_time}), GetTree()->entries.end());
    const std::span<const Entry> entries = GetEntries();
    const bool skips_rows = !entries.empty() && entries.front().time < min_time;
    visit_from(skips_rows ? std::lower_bound(entries.begin(), entries.end(), Entry{min_time}) : entries.begin(),
               entries.end());
  }

  // Calls `visit(time, row)` for the rows with a time up to `max_time`, from the last, until it returns false.
  template <typename Visit>
  void VisitRowsBackward(int64_t max_time, const Visit& visit) const {
    const auto visit_before = [&](auto end, auto begin) {
      for (auto entry = std::reverse_iterator(end); entry.base() != begin; ++entry) {
        if (!visit(int64_t{entry->time}, uint32_t{entry->row})) return;
      }
    };
    if (IsTree()) return visit_before(GetTree()->entries.upper_bound({max_time}), GetTree()->entries.begin());
    const std::span<const Entry> entries = GetEntries();
    visit_before(std::upper_bound(entries.begin(), entries.end(), Entry{max_time}), entries.begin());
  }

 private:
  struct __attribute__((packed, aligned(4))) Entry {
    int64_t time;
    uint32_t row;

    bool operator<(const Entry& other) const { return time < other.time; }
  };

  // The header has the timer's time. The rows of an array follow it, from header[begin] on.
  struct __attribute__((packed, aligned(4))) Allocation {
    Entry* header;
    uint32_t begin;
  };

  // The base is the header.
  struct Tree : Entry {
    absl::btree_multiset<Entry> entries;
  };

  static constexpr uint32_t kTreeForm = 31;

  struct State {
    union __attribute__((packed, aligned(4))) {
      Entry entry{};
      Allocation allocation;
    };
    uint32_t count : 27 = 0;  // 1 for a tree.
    uint32_t form : 5 = 0;    // 0 for inline, kTreeForm, or the binary logarithm of the array's size with its header.
  };

  bool IsInline() const { return state_.form == 0; }
  bool IsTree() const { return state_.form == kTreeForm; }
  Tree* GetTree() const { return static_cast<Tree*>(state_.allocation.header); }

  std::span<const Entry> GetEntries() const {
    return {IsInline() ? &state_.entry : state_.allocation.header + state_.allocation.begin, state_.count};
  }

  // Frees the array or the tree, and returns its size in bytes. The count stays.
  size_t Release() { return IsInline() ? 0 : ReleaseAllocation(); }

  void InsertAllocatedRow(Entry entry, int64_t timer_time, size_t& byte_size);
  void RemoveAllocatedRows(int64_t max_time, size_t& byte_size);
  void ReallocateArray(size_t& byte_size);
  void MoveToTree(size_t& byte_size);
  size_t ReleaseAllocation();

  State state_;
};

static_assert(sizeof(RowTimeList) == 16);

}  // namespace lockstep
