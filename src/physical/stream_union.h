#pragma once

#include <map>
#include <vector>

#include "physical/physical_plan.h"

namespace lockstep {

// Makes each consumer of a key of `added_streams` read its value too, through copies of the transforms between them.
// A value has the columns of its key, and precedes the key's consumers. Node indexes change.
//
// This follows all other planning, so that sharing and the identity of state do not depend on how many streams an
// operator's results take.
void UniteStreams(const std::map<StreamId, StreamId>& added_streams, std::vector<PhysicalNode>& nodes);

}  // namespace lockstep
