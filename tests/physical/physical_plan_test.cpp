#include "physical/physical_plan.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "physical/query_nodes.h"
#include "plan/fingerprint.h"
#include "sql/compile_job.h"

namespace lockstep {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::IsSubsetOf;
using testing::Not;
using testing::SizeIs;

constexpr std::string_view kDefinitions = R"(
CREATE TABLE a (k BIGINT, v BIGINT, x DOUBLE, unused STRING, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'a', 'format' = 'json');
CREATE TABLE b (k BIGINT, v BIGINT, x DOUBLE, payload ROW<unused STRING, created TIMESTAMP(3)>,
  ts AS payload.created, WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'b', 'format' = 'json');
CREATE TABLE results (k BIGINT, x DOUBLE) WITH ('connector' = 'blackhole');
CREATE VIEW sums AS SELECT window_start, window_end, window_time, k, SUM(v) AS v
FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_end, window_time, k;
CREATE VIEW derived AS SELECT k, v, CAST(v AS DOUBLE) AS x, window_time AS ts FROM sums;
CREATE VIEW mixed AS SELECT k, v, x, ts FROM derived UNION ALL SELECT k, v, x, ts FROM b;
CREATE VIEW both_tables AS SELECT k, v, x, ts FROM a UNION ALL SELECT k, v, x, ts FROM b;
CREATE VIEW first_rows AS SELECT k, v, x, ts FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts) AS n FROM a) WHERE n = 1;
)";

constexpr std::string_view kIntervalJoin =
    "SELECT a.k, b.x FROM a JOIN b ON a.k = b.k AND a.ts BETWEEN b.ts AND b.ts + INTERVAL '1' SECOND";

std::string MakeAggregate(std::string_view table, std::string_view call, std::string_view function = "TUMBLE") {
  return fmt::format(
      "SELECT COUNT(*), {} FROM TABLE({}(TABLE {}, DESCRIPTOR(ts), {}INTERVAL '4' SECOND)) "
      "GROUP BY window_start, window_end",
      call, function, table, function == "HOP" ? "INTERVAL '2' SECOND, " : "");
}

std::string MakeTopN(std::string_view input, std::string_view sort_columns, int last_rank = 3) {
  return fmt::format(
      "SELECT k, CAST(v AS DOUBLE) FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end "
      "ORDER BY {}) AS n FROM {}) WHERE n <= {}",
      sort_columns, input, last_rank);
}

PhysicalPlan PlanQueries(const std::vector<std::string>& queries, const PlannerOptions& options = {}) {
  std::string sql = std::string(kDefinitions) + "EXECUTE STATEMENT SET BEGIN\n";
  for (const std::string& query : queries) sql += "INSERT INTO results " + query + ";\n";
  LogicalPlan plan = CompileJob(sql + "END;");
  JobConnectors connectors = CreateConnectors(plan, ".");
  return CreatePhysicalPlan(std::move(plan), std::move(connectors), options);
}

template <typename Step>
std::vector<Step> CollectSteps(const PhysicalPlan& plan) {
  std::vector<Step> steps;
  for (const PhysicalNode& node : plan.nodes) {
    if (const auto* step = std::get_if<Step>(&node.step)) steps.push_back(*step);
  }
  return steps;
}

std::multiset<std::string> CollectStateIds(const PhysicalPlan& plan) {
  std::multiset<std::string> state_ids;
  for (const OperatorStep& step : CollectSteps<OperatorStep>(plan)) {
    if (!step.state_id.empty()) state_ids.insert(step.state_id);
  }
  return state_ids;
}

int64_t CountNodes(const PhysicalPlan& plan, std::string_view prefix) {
  return std::ranges::count_if(plan.nodes,
                               [&](const PhysicalNode& node) { return node.description.starts_with(prefix); });
}

QueryReport GetReport(const std::string& query) { return PlanQueries({query}).query_reports.front(); }

std::vector<std::string> ListCommonExpressions(const std::vector<std::string>& queries) {
  std::vector<std::string> descriptions;
  for (const PhysicalNode& node : PlanQueries(queries).nodes) {
    if (node.description.starts_with("Compute once")) descriptions.push_back(node.description);
  }
  return descriptions;
}

TEST(PhysicalPlanTest, ComputesRepeatedCallsOnce) {
  EXPECT_THAT(
      ListCommonExpressions({"SELECT k, x FROM a WHERE MOD(v, 5) = 1", "SELECT k, x FROM a WHERE MOD(v, 5) = 2"}),
      testing::ElementsAre(testing::MatchesRegex(R"(Compute once MOD\(\$[0-9], [^,]*\))")));
  EXPECT_THAT(ListCommonExpressions({"SELECT k, FLOOR(ABS(x)) * FLOOR(ABS(x)) FROM a"}),
              testing::ElementsAre(testing::MatchesRegex(R"(Compute once FLOOR\(ABS\(\$[0-9]\)\))")));
  EXPECT_THAT(ListCommonExpressions({MakeAggregate("a", "SUM(ABS(x))"), MakeAggregate("a", "COUNT(ABS(x))")}),
              SizeIs(1));
}

TEST(PhysicalPlanTest, SharesNoCallThatCanFailOrThatOnlySomeRowsNeed) {
  EXPECT_THAT(ListCommonExpressions({"SELECT k, x FROM a WHERE k / v = 1", "SELECT k, x FROM a WHERE k / v = 2"}),
              IsEmpty());
  EXPECT_THAT(ListCommonExpressions({"SELECT k, x FROM a WHERE v = 1 AND MD5(unused) < 'a'",
                                     "SELECT k, x FROM a WHERE v = 2 AND MD5(unused) < 'a'"}),
              IsEmpty());
}

TEST(PhysicalPlanTest, ReadsEachTableOnceWithOnlyTheNeededFields) {
  const auto sources = CollectSteps<SourceStep>(PlanQueries({"SELECT k, 1E0 FROM b", "SELECT k, x FROM b"}));
  ASSERT_THAT(sources, SizeIs(1));
  EXPECT_THAT(sources[0].fields, testing::UnorderedElementsAre(FieldPath{0}, FieldPath{2}, FieldPath{3, 1}));
}

TEST(PhysicalPlanTest, UnitesOnlyTablesThatMeetInStatefulOperators) {
  EXPECT_THAT(PlanQueries({"SELECT k, x FROM both_tables", MakeAggregate("a", "MAX(x)")}).pipelines, SizeIs(2));
  EXPECT_THAT(PlanQueries({MakeAggregate("both_tables", "MAX(x)")}).pipelines, SizeIs(1));
  EXPECT_THAT(PlanQueries({std::string(kIntervalJoin)}).pipelines, SizeIs(1));
}

TEST(PhysicalPlanTest, EvaluatesEqualFiltersOnce) {
  const PhysicalPlan plan = PlanQueries({"SELECT k, x FROM a WHERE v > 3", "SELECT v, x + 1 FROM a WHERE v > 3"});
  EXPECT_EQ(CountNodes(plan, "Filter"), 1);
}

TEST(PhysicalPlanTest, HoistsOnlyFiltersThatCannotFail) {
  const auto plan_filter = [](std::string_view condition) {
    return PlanQueries(
        {fmt::format("SELECT COUNT(*), 1E0 FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' "
                     "SECOND)) WHERE {} GROUP BY window_start, window_end",
                     condition)});
  };
  EXPECT_EQ(CountNodes(plan_filter("v > k"), "Filter >"), 0);
  EXPECT_EQ(CountNodes(plan_filter("v / k > 1"), "Filter >"), 1);
}

TEST(PhysicalPlanTest, SharesIdenticalSubtrees) {
  const std::string query = MakeTopN("sums", "v");
  const PhysicalPlan plan = PlanQueries({query, query});
  EXPECT_EQ(CollectStateIds(plan), CollectStateIds(PlanQueries({query})));
  EXPECT_EQ(CollectSteps<OperatorStep>(plan).back().query_indexes, (std::vector<std::vector<int>>{{0, 1}}));
  EXPECT_THAT(ExplainPlan(plan), HasSubstr(": results, results\n"));
}

TEST(PhysicalPlanTest, StateIdsDependOnModeAndMeaningButNotOnOtherQueries) {
  const std::string query = MakeTopN("TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND))", "v");
  const auto state_ids = CollectStateIds(PlanQueries({query}));
  ASSERT_THAT(state_ids, SizeIs(1));
  EXPECT_THAT(state_ids, IsSubsetOf(CollectStateIds(PlanQueries({std::string(kIntervalJoin), query}))));
  EXPECT_NE(state_ids, CollectStateIds(PlanQueries({query}, {.reference_fraction = 1})));
  EXPECT_NE(state_ids, CollectStateIds(PlanQueries({query + " AND n <= 2"})));
}

TEST(PhysicalPlanTest, AggregatesOfOneKeyAndSliceShareOneExchange) {
  std::vector<std::string> queries;
  for (const char* function : {"SUM", "MIN", "MAX"})
    queries.push_back(MakeAggregate("a", fmt::format("CAST({}(v) AS DOUBLE)", function)) + ", k");
  const PhysicalPlan plan = PlanQueries(queries);
  const auto has_exchange = [](const OperatorStep& step) {
    return step.distribution != Distribution::kLocal && !step.has_input_on_owner;
  };
  EXPECT_EQ(std::ranges::count_if(CollectSteps<OperatorStep>(plan), has_exchange), 1);
  EXPECT_THAT(CollectStateIds(PlanQueries({queries[1]})), IsSubsetOf(CollectStateIds(plan)));
}

TEST(PhysicalPlanTest, AnAddedQuerySharesOperatorsButNotAccumulatorsWithAnOlderOne) {
  const PlannerOptions options{.query_starts = {{}, {.checkpoint_id = 7}}};
  const std::string combined_query = MakeAggregate("a", "CAST(SUM(v) AS DOUBLE)");
  const PhysicalPlan plan = PlanQueries({combined_query, combined_query}, options);
  EXPECT_EQ(CountNodes(plan, "Combine"), 1);
  EXPECT_THAT(CollectStateIds(plan), SizeIs(2));
  for (const char* window : {"TUMBLE", "SESSION"}) {
    const std::string query = MakeAggregate("a", "SUM(x)", window);
    const auto steps = CollectSteps<OperatorStep>(PlanQueries({query, query}, options));
    ASSERT_THAT(steps, SizeIs(1));
    ASSERT_THAT(steps[0].state_names, SizeIs(2));
    EXPECT_NE(steps[0].state_names[0].member_id, steps[0].state_names[1].member_id);
  }
}

// Checkpoints store these keys. A failure calls for a new kFingerprintVersion and a migration, not for a new value.
TEST(PhysicalPlanTest, StateKeysAreStable) {
  const auto hash_keys = [](PlannerOptions options) {
    options.first_chained_start_id = 1;
    const PhysicalPlan plan =
        PlanQueries({MakeTopN("sums", "v"), std::string(kIntervalJoin),
                     MakeAggregate("first_rows", "SUM(x * 2)", "HOP"), MakeAggregate("mixed", "SUM(x)", "SESSION")},
                    options);
    FingerprintBuilder keys("keys");
    for (int index = 0; index < 4; ++index) {
      for (const StateName& name : ListQueryStateNames(plan, index)) keys.Add(name.key);
    }
    return keys.Finish();
  };
  EXPECT_EQ(hash_keys({}), "f6d39248d143ad95cf6e27463cb9e203");
  // An interval join that was saved as one instance stays one.
  StateName single = ListQueryStateNames(PlanQueries({std::string(kIntervalJoin)}), 0).front();
  single.key = single.state_id;
  EXPECT_EQ(hash_keys({.state_names = {{single.key, single}}}), "9a3209a5ace413f5a0bdd054465a1401");
}

TEST(PhysicalPlanTest, TopNNeedsNoOrderIfItSortsByTheUpstreamKey) {
  EXPECT_THAT(GetReport(MakeTopN("sums", "v DESC, k")).order_sensitivity, IsEmpty());
  EXPECT_THAT(GetReport(MakeTopN("sums", "v DESC")).order_sensitivity, HasSubstr("tie"));
}

TEST(PhysicalPlanTest, KeepsCascadesAndJoinsNative) {
  for (const std::string& query :
       {MakeAggregate("derived", "SUM(x)"), MakeAggregate("mixed", "1E0"), MakeAggregate("first_rows", "MAX(x)", "HOP"),
        MakeAggregate("both_tables", "SUM(x)", "SESSION"), MakeTopN("sums", "v"), std::string(kIntervalJoin)}) {
    EXPECT_THAT(GetReport(query).fallback_reason, IsEmpty()) << query;
  }
}

TEST(PhysicalPlanTest, ChainsOperatorsWhereTheExactWatermarkSequenceMatters) {
  for (const std::string& query : {MakeAggregate("derived PARTITION BY k", "MAX(x)", "SESSION") + ", k",
                                   MakeAggregate("mixed", "SUM(x)") + ", k"}) {
    const PhysicalPlan plan = PlanQueries({query});
    EXPECT_TRUE(plan.query_reports[0].is_native) << query;
    EXPECT_EQ(CollectSteps<OperatorStep>(plan).back().distribution, Distribution::kHash) << query;
  }
}

TEST(PhysicalPlanTest, QueriesOfEarlierReleasesKeepTheirFallback) {
  const PlannerOptions options{.first_chained_start_id = 1};
  EXPECT_THAT(PlanQueries({MakeAggregate("derived", "MAX(x)", "SESSION")}, options).query_reports[0].fallback_reason,
              HasSubstr("SESSION"));
  const PhysicalPlan plan = PlanQueries({MakeAggregate("mixed", "SUM(x)")}, options);
  const auto steps = CollectSteps<OperatorStep>(plan);
  ASSERT_THAT(steps, SizeIs(1));
  EXPECT_EQ(steps[0].distribution, Distribution::kSingle);
  EXPECT_THAT(ExplainPlan(plan), HasSubstr("reference, because the rows of a UNION ALL"));
}

TEST(PhysicalPlanTest, ReportsAReferenceSubtreeOfNativeJoins) {
  const PhysicalPlan plan =
      PlanQueries({"SELECT l.k, b.x FROM (SELECT a.k, a.ts FROM a JOIN b ON a.k = b.k AND a.ts = b.ts) l "
                   "JOIN b ON l.k = b.k AND l.ts = b.ts"},
                  {.first_chained_start_id = 1});
  EXPECT_THAT(ExplainPlan(plan), HasSubstr("reference, because an interval or temporal join over derived rows"));
  EXPECT_FALSE(plan.query_reports[0].is_native);
  EXPECT_FALSE(plan.query_reports[0].has_reference_operators);
}

TEST(PhysicalPlanTest, ReferenceFractionSelectsNodesBySeed) {
  const std::vector<std::string> queries = {MakeTopN("sums", "v"), MakeAggregate("derived", "SUM(x)")};
  EXPECT_THAT(ExplainPlan(PlanQueries(queries, {.reference_fraction = 1})), Not(HasSubstr("native")));
  std::set<std::string> plans;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const std::string text = ExplainPlan(PlanQueries(queries, {0.5, seed}));
    EXPECT_EQ(text, ExplainPlan(PlanQueries(queries, {0.5, seed})));
    plans.insert(text);
  }
  EXPECT_GT(plans.size(), 5);
}

}  // namespace
}  // namespace lockstep
