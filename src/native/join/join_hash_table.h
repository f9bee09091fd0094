#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <span>
#include <vector>

#include "state/key_table.h"

namespace lockstep {

// The positions of rows by key. Rows are first added, and then grouped by a counting sort in bounded steps. Its cache
// misses overlap, unlike those of a linked list for each key. Not thread-safe.
class JoinHashTable {
 public:
  void Reserve(size_t key_count) { keys_.Reserve(key_count); }
  size_t key_count() const { return keys_.size(); }

  // The rows have consecutive positions, which are above all earlier ones.
  void AddRows(const KeyColumns& keys, RowList rows, uint32_t first_position) {
    Run& run = runs_.emplace_back(Run{first_position, std::vector<uint32_t>(rows.size())});
    keys_.FindOrInsert(keys, rows, run.slots.data());
    bounds_.resize(keys_.size() + 2);
    for (const uint32_t slot : run.slots) ++bounds_[slot + 2];
  }

  bool IsGrouped() const { return grouped_run_count_ == runs_.size(); }

  // Groups the rows of one call of AddRows, and returns their number.
  size_t GroupNextRows() {
    if (grouped_run_count_ == 0) {
      std::partial_sum(bounds_.begin(), bounds_.end(), bounds_.begin());
      positions_.resize(bounds_.back());
    }
    Run run = std::move(runs_[grouped_run_count_++]);
    for (const uint32_t slot : run.slots) positions_[bounds_[slot + 1]++] = run.first_position++;
    return run.slots.size();
  }

  void FindSlots(const KeyColumns& keys, RowList rows, uint32_t* slots) const { keys_.Find(keys, rows, slots); }

  // Once all rows are grouped: the ascending positions of `slot`.
  std::span<const uint32_t> GetPositions(uint32_t slot) const {
    return std::span(positions_).first(bounds_[slot + 1]).subspan(bounds_[slot]);
  }

  size_t GetByteSize() const {
    return keys_.GetByteSize() + (bounds_.capacity() + positions_.size()) * sizeof(uint32_t);
  }

 private:
  struct Run {
    uint32_t first_position = 0;
    std::vector<uint32_t> slots;
  };

  KeyTable keys_;
  std::vector<Run> runs_;
  size_t grouped_run_count_ = 0;
  // Element slot + 2 counts the slot's rows. During the grouping, element slot + 1 is their end in `positions_`.
  std::vector<uint32_t> bounds_;
  std::vector<uint32_t> positions_;
};

}  // namespace lockstep
