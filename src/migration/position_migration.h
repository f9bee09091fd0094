#pragma once

#include "checkpoint/checkpoint.pb.h"
#include "physical/physical_plan.h"

namespace lockstep {

// Up to release 0.3.0, the stateless queries and UNION ALL branches of a bounded Kafka table had its ordered positions.
// Gives them a copy as their unordered positions, and returns whether `manifest` has changed.
bool MigrateStatelessPositions(const PhysicalPlan& plan, proto::Manifest& manifest);

}  // namespace lockstep
