#pragma once

#include <map>
#include <string>

#include "checkpoint/checkpoint.pb.h"
#include "physical/physical_plan.h"

// A query that is ahead of another one may have consumed a record before 'scan.skip.records' listed it.
namespace lockstep {

// Returns the scope of the positions at which the query reads.
uint32_t FindStoredScope(const proto::Manifest& manifest, const Query& query);

// Returns, by table index, the value of that option under which the query has read its input, where that is not the
// current one. `scope` and `is_ordered` are those of the query's positions.
std::map<int, std::string> FindEffectiveSkips(const PhysicalPlan& plan, const proto::Manifest& manifest,
                                              int query_index, uint32_t scope, bool is_ordered);

// Returns the connectors of `plan`, with the values `skips` of that option.
JobConnectors CreateConnectorsWithSkips(const PhysicalPlan& plan, const std::map<int, std::string>& skips);

// Returns a table of the query for which FindEffectiveSkips may be wrong, or nullptr: several pipelines read it, it has
// skips, and it was read by a release that recorded no change of them.
TablePtr FindTableWithUnrecordedSkips(const PhysicalPlan& plan, const proto::Manifest& manifest, int query_index);

}  // namespace lockstep
