#pragma once

#include <vector>

#include "physical/physical_plan.h"

namespace lockstep {

std::vector<StreamId> GetInputStreams(const PhysicalNode& node);

// By query index. The functions below that take a `query_index` call it, so a loop over all queries uses the others.
std::vector<const PhysicalNode*> ListSinkNodes(const PhysicalPlan& plan);

// Returns the query's sink and every node that it depends on, consumers first.
std::vector<const PhysicalNode*> FindQueryNodes(const PhysicalPlan& plan, int query_index);
std::vector<const PhysicalNode*> FindQueryNodes(const PhysicalPlan& plan, const PhysicalNode& sink_node);

// Returns the names of the query's state, in an order that does not depend on what it shares with other queries.
std::vector<StateName> ListQueryStateNames(const PhysicalPlan& plan, int query_index);
std::vector<StateName> ListQueryStateNames(const PhysicalPlan& plan, const PhysicalNode& sink_node);

// Whether each state of the query in `plan` can be restored from the one at its index in `other_plan`, which has
// another version of the query. Neither plan has assigned names.
bool HasSameStateLayouts(const PhysicalPlan& plan, const PhysicalPlan& other_plan, int query_index);

}  // namespace lockstep
