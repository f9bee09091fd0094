#pragma once

#include <vector>

#include "cluster/node_context.h"

// One node publishes the small outputs of a group of nodes, so that a sink's files and requests do not grow with the
// cluster. All sinks have the same groups, so each part is fetched once.
namespace lockstep {

// Adds to a node's report what ChooseGatheredSinks needs to know of `index`.
void DescribeUnsortedOutputs(const proto::PartIndex& index, proto::PartSaved& report);

// `checkpoint` consists of `parts`.
void ChooseGatheredSinks(const PhysicalPlan& plan, const std::vector<proto::PartSaved>& parts,
                         const GatheringOptions& options, proto::PendingCheckpoint& checkpoint);

}  // namespace lockstep
