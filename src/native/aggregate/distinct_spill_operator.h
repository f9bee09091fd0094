#pragma once

#include <memory>
#include <vector>

#include "common/buffer_manager.h"
#include "native/aggregate/aggregate_member.h"
#include "native/operator.h"

namespace lockstep {

// Returns an instance of `create_aggregate`, whose output i belongs to members[i], with an Operator::SpillLargeValues
// that moves large DISTINCT sets into runs (distinct_run.h). Until then its snapshots are those of the instance.
std::unique_ptr<Operator> CreateDistinctSpillOperator(const OperatorFactory& create_aggregate,
                                                      const std::vector<AggregateMemberPtr>& members,
                                                      const std::shared_ptr<PageAllocator>& pages);

}  // namespace lockstep
