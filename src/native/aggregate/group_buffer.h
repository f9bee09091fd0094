#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "native/row_store.h"
#include "types/batch.h"

namespace lockstep {

// Collects the groups of successive small windows or slices. Every later step has a fixed cost for each batch, which is
// that of about 50 rows. Not thread-safe.
class GroupBuffer {
 public:
  void Add(Batch groups, int64_t time) {
    times_.insert(times_.end(), groups.row_count, time);
    batches_.push_back(std::move(groups));
  }

  bool empty() const { return times_.empty(); }
  bool IsFull() const { return times_.size() >= kMinRowCount; }

  // Removes and returns all groups, with their times as a further BIGINT column.
  Batch TakeGroups() {
    Batch groups = batches_.size() == 1 ? std::move(batches_.front()) : ConcatenateBatches(batches_);
    groups.columns.push_back(MakeBigIntColumn(times_));
    *this = {};
    return groups;
  }

 private:
  static constexpr size_t kMinRowCount = 256;

  std::vector<Batch> batches_;
  std::vector<int64_t> times_;
};

}  // namespace lockstep
