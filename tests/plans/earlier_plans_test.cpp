#include "migration/earlier_plans.h"

#include <gtest/gtest.h>

#include "plan/fingerprint.h"
#include "sql/compile_job.h"

namespace lockstep {
namespace {

TEST(EarlierPlans, AJobWithoutAStoredPlanKeepsItsTestOfAWindowBound) {
  constexpr std::string_view kSql = R"(
      CREATE TABLE clicks (ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('connector' = 'datagen');
      CREATE TABLE results WITH ('connector' = 'blackhole') AS
      SELECT COUNT(*) AS n FROM SESSION(TABLE clicks, DESCRIPTOR(ts), INTERVAL '1' SECOND)
      WHERE window_end IS NOT NULL GROUP BY window_start, window_end;)";
  const auto identify_state = [](const LogicalPlan& plan) {
    return ComputeStateFingerprint(*plan.queries.at(0).unfiltered_root);
  };
  const LogicalPlan earlier_plan = CompileJob(kSql, {.skipped_passes = {"FoldBoundConditions"}});
  proto::PlanIdentity saved;
  proto::PlanIdentity::Query& query = *saved.add_queries();
  query.set_sink_index(earlier_plan.queries.at(0).sink->table_index);
  query.set_state_fingerprint(identify_state(earlier_plan));

  LogicalPlan plan = CompileJob(kSql);
  ASSERT_NE(identify_state(plan), query.state_fingerprint());
  RestoreEarlierPlans(proto::JobSpec(), saved, plan);
  EXPECT_EQ(identify_state(plan), query.state_fingerprint());
  EXPECT_FALSE(plan.queries.at(0).refusals.empty());
}

}  // namespace
}  // namespace lockstep
