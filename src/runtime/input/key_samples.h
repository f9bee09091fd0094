#pragma once

#include <deque>
#include <functional>
#include <queue>
#include <vector>

#include "types/order_key.h"

namespace lockstep {

// The order keys of every n-th buffered row of each partition. They locate a cut with a given number of rows, to within
// n rows for each partition, without visiting the partitions.
class KeySamples {
 public:
  // `key` must not be below a frontier that CountBelow has been given.
  void AddKey(const OrderKey& key) { unsorted_keys_.push(key); }

  // Stops counting at `max_count`. `frontier` never decreases.
  size_t CountBelow(const OrderKey& frontier, size_t max_count) {
    for (; sorted_keys_.size() < max_count && !unsorted_keys_.empty() && unsorted_keys_.top() < frontier;
         unsorted_keys_.pop()) {
      sorted_keys_.push_back(unsorted_keys_.top());
    }
    return std::min(sorted_keys_.size(), max_count);
  }

  // Returns the greatest cut up to `frontier` with at most `max_count` samples below it.
  OrderKey FindCut(const OrderKey& frontier, size_t max_count) {
    return CountBelow(frontier, max_count + 1) > max_count ? sorted_keys_[max_count] : frontier;
  }

  void RemoveBelow(const OrderKey& cut) {
    while (!sorted_keys_.empty() && sorted_keys_.front() < cut) sorted_keys_.pop_front();
    while (!unsorted_keys_.empty() && unsorted_keys_.top() < cut) unsorted_keys_.pop();
  }

 private:
  std::deque<OrderKey> sorted_keys_;  // They precede all others.
  std::priority_queue<OrderKey, std::vector<OrderKey>, std::greater<>> unsorted_keys_;
};

}  // namespace lockstep
