#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "types/batch.h"
#include "types/lateness.h"

namespace lockstep {

// The rows that one operator has reported as late, as the audit trail lists them.
struct LateRows {
  const std::vector<int>* query_indexes = nullptr;
  Lateness lateness = Lateness::kDropped;
  std::vector<std::pair<int64_t, int64_t>> records;  // The partition id and position of each source row.
  std::vector<std::string> results;                  // Each row from an earlier operator, as a JSON array.

  size_t row_count() const { return records.size() + results.size(); }
};

LateRows DescribeLateRows(const Batch& input, std::span<const uint32_t> rows, Lateness lateness,
                          const std::vector<int>& query_indexes);

// If some of `runs` have offsets, gives the others partition id -1, so that their concatenation keeps the offsets.
void FillMissingOffsets(std::span<Batch> runs);

// Returns the JSON array with which the audit trail lists a result.
std::string FormatResultValues(const Row& values, const Schema& schema);

}  // namespace lockstep
