#pragma once

#include <absl/container/btree_set.h>

#include <algorithm>
#include <cstdint>
#include <span>
#include <utility>

namespace lockstep {

// The cached rows of one key on one side of an interval join, by ascending time and then in order of insertion.
// Not thread-safe.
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
  bool has_timer() const { return state_.has_timer; }
  void SetHasTimer(bool has_timer) { state_.has_timer = has_timer; }

  // The list must not be empty.
  int64_t GetFirstTime() const { return IsTree() ? state_.tree->begin()->time : GetEntries().front().time; }

  // Starts to load the first and the last row.
  void Prefetch() const {
    const Entry* first = IsInline() ? &state_.entry : state_.array.entries + state_.array.begin;
    __builtin_prefetch(first);
    __builtin_prefetch(first + state_.count);
  }

  // Both mutators add the change of the allocated bytes to `byte_size`.
  void InsertRow(int64_t time, uint32_t row, size_t& byte_size) {
    if (!IsEmpty()) return InsertAmongOthers({time, row}, byte_size);
    state_.entry = {time, row};
    state_.count = 1;
  }

  // Removes the rows with a time up to `max_time`, and calls `visit(row)` for each.
  template <typename Visit>
  void RemoveRows(int64_t max_time, size_t& byte_size, const Visit& visit) {
    while (!IsEmpty() && GetFirstTime() <= max_time) visit(RemoveFirstRow(byte_size));
  }

  // Calls `visit(row)` for the rows with a time from `min_time` to `max_time`.
  template <typename Visit>
  void VisitRows(int64_t min_time, int64_t max_time, const Visit& visit) const {
    const auto visit_from = [&](auto entry, auto end) {
      for (; entry != end && entry->time <= max_time; ++entry) visit(entry->row);
    };
    if (IsTree()) return visit_from(state_.tree->lower_bound({min_time}), state_.tree->end());
    const std::span<const Entry> entries = GetEntries();
    visit_from(std::lower_bound(entries.begin(), entries.end(), Entry{min_time}), entries.end());
  }

  // Replaces each row with new_rows[row].
  void RenumberRows(std::span<const uint32_t> new_rows);

 private:
  struct __attribute__((packed, aligned(4))) Entry {
    int64_t time;
    mutable uint32_t row;

    bool operator<(const Entry& other) const { return time < other.time; }
  };

  struct __attribute__((packed, aligned(4))) Array {
    Entry* entries;
    uint32_t begin;
  };

  using Tree = absl::btree_multiset<Entry>;

  static constexpr uint32_t kTreeForm = 31;

  struct State {
    union __attribute__((packed, aligned(4))) {
      Entry entry{};
      Array array;
      Tree* tree;
    };
    uint32_t count : 26 = 0;  // 1 for a tree.
    uint32_t form : 5 = 0;    // 0 for inline, kTreeForm, or the binary logarithm of the array's capacity.
    uint32_t has_timer : 1 = 0;
  };

  bool IsInline() const { return state_.form == 0; }
  bool IsTree() const { return state_.form == kTreeForm; }

  std::span<const Entry> GetEntries() const {
    return {IsInline() ? &state_.entry : state_.array.entries + state_.array.begin, state_.count};
  }

  uint32_t RemoveFirstRow(size_t& byte_size) {
    if (!IsInline()) return RemoveFirstAllocatedRow(byte_size);
    state_.count = 0;
    return state_.entry.row;
  }

  // Frees the array or the tree, and returns its size in bytes. The count stays.
  size_t Release() { return IsInline() ? 0 : ReleaseAllocation(); }

  void InsertAmongOthers(Entry entry, size_t& byte_size);
  uint32_t RemoveFirstAllocatedRow(size_t& byte_size);
  void ReallocateArray(size_t& byte_size);
  void MoveToTree(size_t& byte_size);
  size_t ReleaseAllocation();

  State state_;
};

static_assert(sizeof(RowTimeList) == 16);

}  // namespace lockstep
