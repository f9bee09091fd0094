#pragma once

#include <memory>
#include <vector>

#include "native/aggregate/aggregate_member.h"
#include "native/operator.h"

namespace lockstep {

// Runs one slice operator for each member over one input of InputForm::kRows, so that the members share its exchange.
// Output i belongs to members[i]. A restore ignores the state of unknown members. See SliceTables for
// `has_ordered_input`.
std::unique_ptr<Operator> CreateSharedSliceOperator(const std::vector<AggregateMemberPtr>& members,
                                                    bool has_ordered_input);

}  // namespace lockstep
