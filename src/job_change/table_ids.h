#pragma once

#include <functional>
#include <string>
#include <vector>

#include "checkpoint/checkpoint.pb.h"
#include "plan/table_replacement.h"

namespace lockstep {

// Whether the server of the submitted sink with `table_index` shows that it is not the saved one with `saved_id`.
using DestinationTest = std::function<bool(int table_index, TableId saved_id)>;

// Returns the tables of `submitted_plan` by the ids under which they continue the job with the identity `saved`.
// `saved_plan` has a table for each id that the job has ever assigned. It needs no options, and may lack its queries.
//
// A table keeps its id and its name if its declaration moves, or its OPTIONS hint changes for all its queries. A sink
// also keeps its id under a new name, unless it `has_other_destination` with an equal location hash. Any other table
// gets an id and a name under which the job has no data. The SQL of `saved_plan` always gets the assignments of that
// plan.
std::vector<TableAssignment> AssignTableIds(const LogicalPlan& submitted_plan, const proto::PlanIdentity& submitted,
                                            const LogicalPlan& saved_plan, const proto::PlanIdentity& saved,
                                            const DestinationTest& has_other_destination);

// Table ids break ties in the canonical order. Throws PlanError if a query of `plan` that starts with new state would
// read its tables in another order than the same SQL does in a new job.
void CheckSourceOrder(const LogicalPlan& plan, const proto::PlanIdentity& saved);

}  // namespace lockstep
