#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "native/row_store.h"

namespace lockstep {

// The rows of one input of a window join, with the key slot of each. Rows are first added, and then grouped by a
// counting sort in bounded steps. Its cache misses overlap, unlike those of a linked list for each key. Not
// thread-safe.
class KeyedRows {
 public:
  explicit KeyedRows(std::span<const DataType> types) : store_(types) {}

  RowStore& store() { return store_; }
  const RowStore& store() const { return store_; }

  void SetKeyCount(size_t key_count) { row_counts_.resize(key_count); }

  void AddRows(std::span<const ColumnPtr> columns, std::span<const uint32_t> rows, std::span<const uint32_t> slots) {
    store_.Append(columns, rows);
    row_slots_.insert(row_slots_.end(), slots.begin(), slots.end());
    for (const uint32_t slot : slots) ++row_counts_[slot];
  }

  void Reserve(size_t key_count) {
    const size_t row_count = store_.size() * key_count / row_counts_.size();
    store_.Reserve(row_count);
    row_slots_.reserve(row_count);
    row_counts_.reserve(key_count);
  }

  // Leaves the keys that `other` lacks out of the grouping, which must not have begun.
  void SkipUnmatchedKeys(const KeyedRows& other) {
    for (size_t slot = 0; slot < row_counts_.size(); ++slot) row_counts_[slot] *= other.row_counts_[slot] != 0;
  }

  // Groups up to `max_count` more rows, and returns their number.
  size_t GroupRows(size_t max_count) {
    if (ends_.empty()) {
      ends_.resize(row_counts_.size());
      uint32_t row_count = 0;
      for (size_t slot = 0; slot < ends_.size(); ++slot)
        ends_[slot] = std::exchange(row_count, row_count + row_counts_[slot]);
      grouped_rows_.resize(row_count);
    }
    const size_t count = std::min(max_count, row_slots_.size() - grouped_count_);
    for (size_t row = grouped_count_; row < grouped_count_ + count; ++row) {
      const uint32_t slot = row_slots_[row];
      if (row_counts_[slot] != 0) grouped_rows_[ends_[slot]++] = static_cast<uint32_t>(row);
    }
    grouped_count_ += count;
    return count;
  }

  // Once all rows are grouped: those of `slot`, in order of arrival.
  std::span<const uint32_t> GetRows(uint32_t slot) const {
    return std::span(grouped_rows_).first(ends_[slot]).last(row_counts_[slot]);
  }

  // Once all rows are grouped: those of `first_slot` and all later slots.
  std::span<const uint32_t> GetRowsFrom(uint32_t first_slot) const {
    return std::span(grouped_rows_).subspan(ends_[first_slot] - row_counts_[first_slot]);
  }

  size_t GetByteSize() const {
    const size_t index_count = row_slots_.capacity() + row_counts_.capacity() + ends_.size() + grouped_rows_.size();
    return store_.GetByteSize() + index_count * sizeof(uint32_t);
  }

 private:
  RowStore store_;
  std::vector<uint32_t> row_slots_;   // By row.
  std::vector<uint32_t> row_counts_;  // By slot.
  std::vector<uint32_t> ends_;        // By slot: the end of its rows in `grouped_rows_` so far.
  std::vector<uint32_t> grouped_rows_;
  size_t grouped_count_ = 0;
};

}  // namespace lockstep
