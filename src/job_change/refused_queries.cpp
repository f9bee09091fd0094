#include "job_change/refused_queries.h"

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include "job_change/plan_continuation.h"
#include "plan/refusals.h"
#include "plan/upgrade_settings.h"
#include "sql/compile_job.h"

namespace lockstep {
namespace {

void EnforceRefusalsOfStoredQueries(const LogicalPlan& plan) {
  const auto setting = plan.settings.find(kKeepRefusedQueriesKey);
  if (setting != plan.settings.end() && absl::EqualsIgnoreCase(setting->second.value, "true")) return;
  for (const Query& query : plan.queries) {
    if (query.refusals.empty()) continue;
    throw PlanError(query.refusals.front().location,
                    "{}. An earlier release has accepted the stored query of '{}', which cannot continue as it is. "
                    "Apply that rewrite with --allow-changes --open-windows finish, which discards no open window; "
                    "--dry-run shows the effect. To keep the query with its state and its present results, add "
                    "SET '{}' = 'true'",
                    query.refusals.front().message, query.sink->name, kKeepRefusedQueriesKey);
  }
}

}  // namespace

void EnforceQueryRefusals(const LogicalPlan& plan, const proto::PlanIdentity& current, const proto::PlanIdentity& saved,
                          bool has_ended) {
  for (int index = 0; index < current.queries_size(); ++index) {
    const proto::PlanIdentity::Query& query = current.queries(index);
    const auto is_same_query = [&](const proto::PlanIdentity::Query& other) {
      return other.fingerprint() == query.fingerprint() && other.sink_index() == query.sink_index();
    };
    if (!plan.queries[index].refusals.empty() && std::ranges::none_of(saved.queries(), is_same_query))
      EnforceRefusals(plan.queries[index]);
  }
  if (!has_ended) EnforceRefusalsOfStoredQueries(plan);
  if (const std::string warning = DescribeRefusals(plan); !warning.empty()) spdlog::warn("{}", warning);
}

void EnforceRefusalsOfUncheckedJob(const proto::Manifest& manifest) {
  if (manifest.spec().has_checked_refusals() || manifest.spec().sql().empty() || manifest.is_final()) return;
  LogicalPlan plan;
  try {
    plan = CompileJob(manifest.spec().sql());
  } catch (const PlanError& error) {
    // Its stored plan needs no compilation.
    return spdlog::warn("the SQL of job '{}' cannot be checked for refused queries: {}", manifest.spec().name(),
                        error.what());
  }
  EnforceRefusalsOfStoredQueries(RestoreStoredQueries(std::move(plan), manifest.spec()));
}

}  // namespace lockstep
