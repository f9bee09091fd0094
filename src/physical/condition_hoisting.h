#pragma once

#include <map>
#include <span>
#include <string>

#include "plan/result_bounds.h"

// The planner moves a HAVING condition on the keys or the window below its aggregate, as Flink does. A condition on the
// window then also keeps the aggregate from assigning windows itself. Hoisting undoes both without changing a result,
// so that a query that has gained such a condition runs the operators whose state it had.
namespace lockstep {

LogicalNodePtr HoistConditions(const LogicalNodePtr& root, HoistedConditions conditions);

bool CanKeyConditionsFail(const LogicalNodePtr& root, HoistedConditions conditions);

// Returns combinations of the first few conditions of `root`, by the state fingerprint that their hoisting gives.
std::map<std::string, HoistedConditions> ListHoistings(const LogicalNodePtr& root);

// `starts` is by query index, or empty. A second call has no effect.
void ApplyHoistedConditions(std::span<const QueryStart> starts, LogicalPlan& plan);

}  // namespace lockstep
