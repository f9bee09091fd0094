#include "job_change/refused_queries.h"

#include <spdlog/spdlog.h>

#include "plan/refusals.h"

namespace lockstep {

void EnforceRefusalsOfChangedQueries(const LogicalPlan& plan, const proto::PlanIdentity& current,
                                     const proto::PlanIdentity& saved) {
  for (int index = 0; index < current.queries_size(); ++index) {
    const proto::PlanIdentity::Query& query = current.queries(index);
    const auto is_same_query = [&](const proto::PlanIdentity::Query& other) {
      return other.fingerprint() == query.fingerprint() && other.sink_index() == query.sink_index();
    };
    if (!plan.queries[index].refusals.empty() && std::ranges::none_of(saved.queries(), is_same_query))
      EnforceRefusals(plan.queries[index]);
  }
  if (const std::string warning = DescribeRefusals(plan); !warning.empty()) spdlog::warn("{}", warning);
}

}  // namespace lockstep
