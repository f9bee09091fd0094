#pragma once

#include <cstdint>
#include <optional>

#include "audit/verification.h"

namespace lockstep {

// The rows that a user asks to verify.
struct RowSelection {
  // Only windows that start at or after `from`, and end at or before `until`, in local time.
  std::optional<int64_t> from;
  std::optional<int64_t> until;
  uint64_t sample_divisor = 1;  // Only one in so many keys, for a sink that has a key.
};

// Returns the selected part of a sink, without the rows of other jobs. For a sample, it adds filters to the sink's
// queries in `plan`, so that the reference keeps no state for the other keys.
SinkScope RestrictSink(LogicalPlan& plan, const TablePtr& sink, const RowSelection& selection);

}  // namespace lockstep
