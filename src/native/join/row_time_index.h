#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <span>
#include <tuple>
#include <vector>

#include "native/row_store.h"

namespace lockstep {

// The cached rows of each key slot by ascending time, and for equal times by ascending row. Not thread-safe.
//
// A key's rows form a linked list while they are few. Those of a hot key move to a B-tree, so that disorder costs
// logarithmic time instead of linear.
class RowTimeIndex {
 public:
  void Resize(size_t slot_count, size_t row_count) {
    lists_.resize(slot_count);
    nodes_.resize(row_count);
  }

  size_t size() const { return size_; }
  bool IsEmpty(uint32_t slot) const { return lists_[slot].row_count == 0; }

  bool ContainsRow(uint32_t row) const { return nodes_[row].is_cached; }

  // Loads the slots' lists and first rows into the CPU cache, with their cache misses overlapped.
  void PrefetchSlots(std::span<const uint32_t> slots) const {
    for (const uint32_t slot : slots) __builtin_prefetch(&lists_[slot]);
    for (const uint32_t slot : slots) {
      if (!IsEmpty(slot)) __builtin_prefetch(&nodes_[lists_[slot].first_row]);
    }
  }

  // Both lists ascend, and include every slot that has rows and every row. Element i of each gets the number i.
  void Compact(std::span<const uint32_t> kept_slots, std::span<const uint32_t> kept_rows);

  // The slot must not be empty.
  int64_t GetFirstTime(uint32_t slot) const { return nodes_[lists_[slot].first_row].time; }

  // `row` exceeds every row of the slot that has the same time.
  void InsertRow(uint32_t slot, int64_t time, uint32_t row) {
    List& list = lists_[slot];
    nodes_[row] = {.time = time, .is_cached = true};
    if (list.row_count == kMaxListLength && !list.is_in_tree) MoveToTree(slot);
    if (list.is_in_tree) {
      tree_.insert({slot, row, time});
      if (time < GetFirstTime(slot)) list.first_row = row;
    } else {
      uint32_t* link = &list.first_row;
      while (*link != kNoRow && nodes_[*link].time <= time) link = &nodes_[*link].next_row;
      nodes_[row].next_row = std::exchange(*link, row);
    }
    ++list.row_count;
    ++size_;
  }

  // Calls `visit(row)` for the slot's rows with a time from `min_time` to `max_time`.
  template <typename Visit>
  void VisitRows(uint32_t slot, int64_t min_time, int64_t max_time, Visit visit) const {
    if (lists_[slot].is_in_tree) {
      auto entry = tree_.lower_bound({slot, 0, min_time});
      for (; entry != tree_.end() && entry->slot == slot && entry->time <= max_time; ++entry) visit(entry->row);
      return;
    }
    for (uint32_t row = lists_[slot].first_row; row != kNoRow && nodes_[row].time <= max_time;) {
      if (nodes_[row].time >= min_time) visit(row);
      row = nodes_[row].next_row;
    }
  }

  // Removes the slot's rows with a time up to `max_time`, and calls `visit(row)` for each.
  template <typename Visit>
  void RemoveRows(uint32_t slot, int64_t max_time, Visit visit) {
    List& list = lists_[slot];
    while (list.row_count > 0 && GetFirstTime(slot) <= max_time) {
      const uint32_t row = list.first_row;
      nodes_[row].is_cached = false;
      --size_;
      --list.row_count;
      if (list.is_in_tree) {
        const auto next_entry = tree_.erase(tree_.find({slot, row, nodes_[row].time}));
        list.is_in_tree = list.row_count > 0;
        list.first_row = list.is_in_tree ? next_entry->row : kNoRow;
      } else {
        list.first_row = nodes_[row].next_row;
      }
      visit(row);
    }
  }

  size_t GetByteSize() const {
    return lists_.capacity() * sizeof(List) + nodes_.capacity() * sizeof(Node) + tree_.size() * sizeof(Entry) * 3 / 2;
  }

 private:
  static constexpr uint32_t kMaxListLength = 16;

  struct List {
    uint32_t first_row = kNoRow;
    uint32_t row_count : 31 = 0;
    bool is_in_tree : 1 = false;
  };

  struct Node {
    int64_t time = 0;
    uint32_t next_row = kNoRow;  // Meaningless in a tree.
    bool is_cached = false;
  };

  struct Entry {
    uint32_t slot = 0;
    uint32_t row = 0;
    int64_t time = 0;

    bool operator<(const Entry& other) const {
      return std::tie(slot, time, row) < std::tie(other.slot, other.time, other.row);
    }
  };

  void MoveToTree(uint32_t slot) {
    for (uint32_t row = lists_[slot].first_row; row != kNoRow; row = nodes_[row].next_row) {
      tree_.insert({slot, row, nodes_[row].time});
    }
    lists_[slot].is_in_tree = true;
  }

  std::vector<List> lists_;  // By slot.
  std::vector<Node> nodes_;  // By row.
  absl::btree_set<Entry> tree_;
  size_t size_ = 0;
};

}  // namespace lockstep
