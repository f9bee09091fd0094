#pragma once

#include <vector>

#include "reference/driver/reference_engine.h"
#include "shadow/group_replay.h"

namespace lockstep {

struct Difference {
  const SinkLayout* sink = nullptr;
  RowGroup group;
  Attribution attribution;
};

// Sets the attribution of each difference, with one pass over the job's input. The differences of a sink must be in
// the order of CompareSinkRows. `options` supplies the overrides and the thread count. Blocks.
void AttributeDifferences(const LogicalPlan& plan, const JobConnectors& connectors, ReferenceOptions options,
                          std::vector<Difference>& differences);

}  // namespace lockstep
