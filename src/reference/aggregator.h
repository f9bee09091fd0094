#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "plan/logical_plan.h"
#include "reference/window.h"

namespace lockstep {

// The state of one aggregate call.
struct RowAccumulator {
  Value value;                                        // The sum, extreme, first or last value, or text so far.
  int64_t count = 0;                                  // The number of values added.
  std::map<Value, int64_t, KeyLess> distinct_values;  // DISTINCT only: each value and the rank of its first occurrence.
};

// One accumulator for each call of a node, or none before the first fold or merge.
using Accumulators = std::vector<RowAccumulator>;

// The aggregate functions of one WindowAggregateNode (section 5). The node must outlive it.
class Aggregator {
 public:
  explicit Aggregator(const LogicalNode& node);

  void Fold(const Row& row, Accumulators& target) const;
  void Merge(const Accumulators& other, Accumulators& target) const;

  // Returns the node's output row.
  Row ComputeResult(const Window& window, const Row& key, const Accumulators& accumulators) const;

 private:
  void InitializeIfEmpty(Accumulators& accumulators) const;

  const WindowAggregateNode& node_;
  std::vector<DataType> value_types_;  // Of RowAccumulator::value, by call.
};

Value EncodeAccumulators(const Accumulators& accumulators);
Accumulators DecodeAccumulators(const Value& value);

}  // namespace lockstep
