#include <gmock/gmock.h>

#include "sql/test_job.h"

namespace lockstep {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kGroupByWindow = " GROUP BY window_start, window_end";

TEST(Planner, SlicesAnAggregateAndMergesTheCalcsBelowIt) {
  EXPECT_THAT(
      DescribeQuery(std::string("SELECT SUM(twice) AS total FROM (SELECT *, qty * 2 AS twice FROM hopped WHERE id > 1) "
                                "WHERE twice < 9") +
                    kGroupByWindow),
      ElementsAre("Calc [$f0]", "WindowAggregate HOP(5 s, 10 s) on ts by [] [SUM($f0)]",
                  "Calc [*(qty, 2), ts] where AND(>(id, 1), <(*(qty, 2), 9))", "Scan bids [ts, id, qty]"));
}

TEST(Planner, AttachesWindowsThatTheQueryReads) {
  const std::string expected = "Calc WindowAggregate Calc WindowAssign Scan";
  EXPECT_EQ(ListOperators(std::string("SELECT SUM(score) FROM hopped WHERE ts > window_start") + kGroupByWindow),
            expected);
  EXPECT_EQ(
      ListOperators(std::string("SELECT SUM(score) FILTER (WHERE ts > window_start) FROM hopped") + kGroupByWindow),
      expected);
}

TEST(Planner, FiltersBelowOnlyAStatelessWindow) {
  EXPECT_EQ(ListOperators("SELECT window_end FROM hopped WHERE qty > 1"), "Calc WindowAssign Calc Scan");
  EXPECT_EQ(ListOperators("SELECT window_end FROM hopped WHERE 1 / qty > 1"), "Calc WindowAssign Scan");
  EXPECT_EQ(ListOperators("SELECT window_end FROM sessions WHERE qty > 1"), "Calc WindowAssign Scan");
}

TEST(Planner, DerivesTheRankRange) {
  const auto describe = [](const std::string& order, const std::string& condition) {
    return DescribeQuery(
        "SELECT id FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_end, tag, window_start ORDER BY " + order +
        ") AS n FROM tumbled) WHERE " + condition)[1];
  };
  EXPECT_THAT(describe("qty DESC", "10 > n AND n > 2 AND n <= 5 + 6"),
              HasSubstr("by [tag] order [qty DESC NULLS LAST] ranks 3 to 9"));
  EXPECT_THAT(describe("ts DESC", "n < 2"), HasSubstr("keep last on ts"));
  EXPECT_THAT(describe("ts, id", "n = 1"), HasSubstr("ranks 1 to 1"));
}

TEST(Planner, DerivesIntervalBoundsAndMovesJoinFilters) {
  EXPECT_THAT(
      DescribeQuery("SELECT a.id FROM bids b LEFT JOIN asks a ON a.qty = b.qty AND a.ts > b.ts - INTERVAL '1' SECOND "
                    "AND b.ts + INTERVAL '2' SECOND >= a.ts AND a.id > 1 AND b.id > 2 WHERE b.qty < 5"),
      ElementsAre("Calc [id]",
                  "IntervalJoin LEFT on [qty = qty] and >(id, 2) left ts - right ts between -2000 ms and 999 ms",
                  "Calc [ts, id, qty] where <(qty, 5)", "Scan bids [ts, id, qty]",
                  "Calc [ts, id, qty] where AND(>(id, 1), <(qty, 5))", "Scan asks [ts, id, qty]"));
}

TEST(Planner, SimplifiesOnlyOuterJoinsWhosePaddingIsRejected) {
  const std::string query = "SELECT b.id FROM bids b FULL JOIN asks a ON a.ts = b.ts WHERE ";
  EXPECT_THAT(DescribeQuery(query + "a.qty + 1 > 1"), Contains(HasSubstr("IntervalJoin RIGHT")));
  EXPECT_THAT(DescribeQuery(query + "a.qty = b.qty"), Contains(HasSubstr("IntervalJoin INNER on [qty = qty]")));
  EXPECT_THAT(DescribeQuery(query + "a.qty > 1 OR b.qty > 1"), Contains(HasSubstr("IntervalJoin FULL")));
  EXPECT_THAT(DescribeQuery(query + "COALESCE(a.qty, 2) > 1"), Contains(HasSubstr("IntervalJoin FULL")));
}

TEST(Planner, JoinsASubqueryByRowComparison) {
  EXPECT_THAT(DescribeQuery(std::string("SELECT id FROM tumbled WHERE (window_start, window_end, qty) NOT IN "
                                        "(SELECT window_start, window_end, MAX(qty) FROM tumbled_asks") +
                            kGroupByWindow + ")"),
              Contains(HasSubstr("WindowJoin ANTI on [] and IS NOT FALSE(=(qty, ")));
}

TEST(Planner, ScansRowFieldsWithoutOverlap) {
  EXPECT_THAT(DescribeQuery("SELECT detail.origin.zip, detail.code FROM bids"),
              Contains("Scan bids [detail.code, detail.origin.zip]"));
  EXPECT_THAT(DescribeQuery("SELECT detail.origin FROM bids WHERE detail.origin.zip > 1"),
              ElementsAre("Calc [origin] where >(FIELD(origin, 'zip'), 1)", "Scan bids [detail.origin]"));
}

TEST(Planner, ReducesAveragesWhereFlinkDoes) {
  const auto describe = [](const std::string& calls) {
    return DescribeQuery("SELECT " + calls + " FROM tumbled" + kGroupByWindow)[1];
  };
  EXPECT_THAT(describe("AVG(qty), SUM(qty), COUNT(*)"), HasSubstr("[AVG(qty), SUM(qty), COUNT(*)]"));
  EXPECT_THAT(describe("AVG(qty), SUM(qty), COUNT(qty)"), HasSubstr("[SUM0(qty), COUNT(qty)]"));
  EXPECT_THAT(describe("AVG(qty), VAR_POP(qty)"), HasSubstr("[SUM(qty), COUNT(qty), SUM($f1)]"));
}

}  // namespace
}  // namespace lockstep
