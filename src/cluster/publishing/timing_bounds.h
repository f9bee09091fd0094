#pragma once

#include <cstdint>

#include "physical/physical_plan.h"

namespace lockstep {

// Returns a watermark up to which all copies of a job that continue from `watermark` emit the same rows for `node`.
// Timing decides which records of a live table are late, so that ends before the next row can be due.
int64_t FindRepeatableWatermark(const PhysicalPlan& plan, const LogicalNode& node, int64_t watermark);

}  // namespace lockstep
