#pragma once

#include <map>

#include "reference/aggregator.h"

namespace lockstep {

// The frame of one key of an OverAggregateNode (section 15). The node and its `aggregator` must outlive it.
class RowFrame {
 public:
  RowFrame(const OverAggregateNode& node, const Aggregator& aggregator);

  // By event time, and then by arrival. An unbounded frame keeps only those that a LAG can still read.
  const std::multimap<int64_t, Row>& rows() const { return rows_; }

  void AddRow(const Row& row);

  // Retracts a row of a bounded frame.
  void RemoveRow(std::multimap<int64_t, Row>::const_iterator row);

  // Returns the aggregates and then the lags.
  Row ComputeResults() const;

  Value Encode() const;
  void Decode(const Value& value);

 private:
  // Of one call over a bounded frame.
  struct RetractableState {
    Value sum;
    int64_t count = 0;
    std::map<Value, int64_t, KeyLess> value_counts;
  };

  // `sign` is 1 or -1.
  void UpdateStates(const Row& row, int sign);
  Value ComputeBoundedResult(const AggregateCall& call, const RetractableState& state) const;

  const OverAggregateNode& node_;
  const Aggregator& aggregator_;
  std::multimap<int64_t, Row> rows_;
  Accumulators accumulators_;             // Unbounded only.
  std::vector<RetractableState> states_;  // Bounded only.
};

}  // namespace lockstep
