#pragma once

#include <exception>

#include "checkpoint/manifest.h"
#include "physical/physical_plan.h"

namespace lockstep {

// Throws JobError if a replay of the input that `manifest` has consumed would differ: a finished file has grown, or
// 'scan.skip.records' has changed for consumed offsets. Otherwise records the plan's skips in `manifest`. Blocks.
void ValidateConsumedInput(const PhysicalPlan& plan, proto::Manifest& manifest);

// Returns `error`, or for a RecordError one that names the record and tells how to skip it.
std::exception_ptr LocateRecordError(const std::exception_ptr& error, const LogicalPlan& plan,
                                     const google::protobuf::RepeatedPtrField<proto::TablePartitions>& tables);

}  // namespace lockstep
