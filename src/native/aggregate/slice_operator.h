#pragma once

#include <memory>

#include "native/aggregate/aggregate_member.h"
#include "native/aggregate/slice_tables.h"
#include "native/operator.h"

namespace lockstep {

// The stateful part of one TUMBLE, HOP or CUMULATE aggregate, or of one over attached windows. It has one input and one
// output. Rows must arrive in canonical order if the aggregate is order-sensitive. Only an order-insensitive aggregate
// may use InputForm::kPartials. See SliceTables for `has_ordered_input`.
std::unique_ptr<Operator> CreateSliceOperator(AggregateMemberPtr member, InputForm form,
                                              bool has_ordered_input = false);

}  // namespace lockstep
