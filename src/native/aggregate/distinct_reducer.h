#pragma once

#include <map>
#include <vector>

#include "native/aggregate/record_layout.h"
#include "plan/logical_plan.h"
#include "state/slot_array.h"

namespace lockstep {

// Computes a DISTINCT call from sets of values. It folds them in order of first occurrence, which equals folding them
// as they arrived, and folds only the new values of a set that has grown since the last call. Not thread-safe.
class DistinctReducer {
 public:
  DistinctReducer(const AggregateCall& call, DataType argument_type);
  DistinctReducer(const DistinctReducer&) = delete;
  DistinctReducer& operator=(const DistinctReducer&) = delete;
  ~DistinctReducer();

  struct Results {
    ColumnPtr values;
    bool is_complete = true;  // Otherwise the values of the sets with MayHaveRunReference are missing.
  };

  // Folds values that the group in `slot` has not had yet. Not for COUNT.
  void FoldValues(size_t slot, std::string_view serialized_set);

  // `sets` has the kDistinctValues partials of the groups from `first_slot` on.
  Results ComputeResults(const Column& sets, size_t first_slot);

  size_t GetByteSize() const {
    return groups_.GetByteSize() + folded_sizes_.capacity() * sizeof(uint32_t) + heap_bytes_;
  }

 private:
  const AggregateCall plain_call_;
  const DataType argument_type_;
  const RecordLayout layout_;
  SlotArray groups_;
  std::vector<uint32_t> folded_sizes_;  // By slot: the bytes of the set that its record includes.
  uint64_t heap_bytes_ = 0;
};

using DistinctReducers = std::map<size_t, DistinctReducer>;  // By call index.

}  // namespace lockstep
