#pragma once

#include <vector>

#include "reference/driver/reference_engine.h"
#include "shadow/group_replay.h"

namespace lockstep {

struct Difference {
  const SinkLayout* sink = nullptr;
  RowGroup group;
  Attribution attribution;
  // Later records may have extended the group's session in Flink beyond the complete windows. It has no attribution.
  bool is_open = false;
};

// Sets the attribution of each difference, with one pass over the job's input. The differences of a sink must be in
// the order of CompareSinkRows. `options` supplies the overrides and the thread count. Blocks.
void AttributeDifferences(const LogicalPlan& plan, const JobConnectors& connectors, ReferenceOptions options,
                          std::vector<Difference>& differences);

}  // namespace lockstep
