#pragma once

#include <span>

#include "runtime/input/append_order_buffer.h"

namespace lockstep {

// Returns PipelineReport::steps for one node's partitions of a table, from `first_step` up to `max_step`.
std::vector<StepSummary> SummarizeSteps(std::span<const AppendOrderBuffer* const> buffers, int64_t first_step,
                                        int64_t max_step);

}  // namespace lockstep
