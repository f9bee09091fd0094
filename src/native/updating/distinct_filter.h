#pragma once

#include "native/updating/record_table.h"

namespace lockstep {

// Reduces the DISTINCT calls over one argument to plain ones: for each of their filters it computes a BOOLEAN column
// that selects the first row of each group and value. Every such pair is a key of its own, so the values of one group
// can exceed memory. Not thread-safe.
class DistinctFilter {
 public:
  using FilterMask = uint16_t;
  static constexpr size_t kMaxFilterCount = std::numeric_limits<FilterMask>::digits;

  struct Definition {
    int argument_column = -1;
    std::vector<int> filter_columns;  // -1 for a call without a filter.
  };

  DistinctFilter(std::vector<int> group_columns, const Definition& definition, uint32_t table_id,
                 const std::shared_ptr<PageAllocator>& pages, const StateExpiry& expiry);

  // Appends one column for each of the definition's filters. `clocks` are by row, or nullptr without a TTL.
  void AppendSelections(Batch& rows, const int64_t* clocks);

  RecordTable& table() { return table_; }
  const RecordTable& table() const { return table_; }

 private:
  std::vector<FilterMask> EvaluateFilters(const Batch& rows) const;

  std::vector<int> key_columns_;  // Those of the group, and the argument.
  std::vector<int> filter_columns_;
  RecordTable table_;  // A record has the filters that some row of its key has passed.
};

}  // namespace lockstep
