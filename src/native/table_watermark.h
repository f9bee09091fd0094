#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "types/order_key.h"

namespace lockstep {

// The minimum of the watermarks of a table's partitions, as a tournament tree.
class TableWatermark {
 public:
  explicit TableWatermark(size_t partition_count) { AddPartitions(partition_count); }

  size_t partition_count() const { return partition_count_; }
  int64_t GetPartitionWatermark(size_t partition_index) const { return tree_[tree_.size() / 2 + partition_index]; }
  int64_t GetMinimum() const { return tree_[1]; }

  // Adds partitions up to `partition_index` if it is new.
  void SetWatermark(size_t partition_index, int64_t watermark) {
    if (partition_index >= partition_count_) AddPartitions(partition_index + 1);
    size_t index = tree_.size() / 2 + partition_index;
    tree_[index] = watermark;
    for (index /= 2; index > 0; index /= 2) tree_[index] = std::min(tree_[2 * index], tree_[2 * index + 1]);
  }

 private:
  void AddPartitions(size_t partition_count) {
    const size_t leaf_count = std::bit_ceil(partition_count);
    std::vector<int64_t> tree(2 * leaf_count, kMaxWatermark);
    for (size_t index = 0; index < partition_count; ++index) {
      tree[leaf_count + index] = index < partition_count_ ? GetPartitionWatermark(index) : kMinWatermark;
    }
    for (size_t index = leaf_count - 1; index > 0; --index)
      tree[index] = std::min(tree[2 * index], tree[2 * index + 1]);
    tree_ = std::move(tree);
    partition_count_ = partition_count;
  }

  std::vector<int64_t> tree_;  // The root is element 1, and the second half is the leaves.
  size_t partition_count_ = 0;
};

}  // namespace lockstep
