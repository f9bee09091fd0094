#pragma once

#include <memory>
#include <vector>

#include "native/aggregate/aggregate_member.h"
#include "native/aggregate/aggregate_settings.h"
#include "native/operator.h"

namespace lockstep {

// SESSION aggregates with one key, event time and time zone. They share one input of InputForm::kRows in canonical
// order, and one key lookup for each row. Output i belongs to members[i]. A restore ignores the state of unknown
// members, and members without state start empty.
OperatorFactory CompileSessionOperator(const std::vector<AggregateMemberPtr>& members,
                                       const AggregateSettings& settings = {});

}  // namespace lockstep
