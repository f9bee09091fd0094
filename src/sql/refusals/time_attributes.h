#pragma once

#include "sql/planner/stream.h"
#include "sql/refusals/refusal_rules.h"

namespace lockstep {

// A join or a ROW_NUMBER for which Flink chooses another operator, because of a column that is a time attribute only
// there. `inputs` are the streams of the relation's inputs.
Refusals FindImplicitTimeUses(const Relation& relation, const std::vector<PlannedStream>& inputs);

}  // namespace lockstep
