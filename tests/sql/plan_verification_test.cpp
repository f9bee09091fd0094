#include "plan/plan_verification.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sql/relation/relation_verification.h"
#include "sql/test_job.h"

namespace lockstep {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

void ExpectViolation(const LogicalNode& node, const std::string& expected_text) {
  EXPECT_THAT([&] { VerifyPlan(node, "TestPass"); },
              ThrowsMessage<InternalError>(AllOf(HasSubstr("after TestPass"), HasSubstr(expected_text))));
}

TEST(PlanVerification, DetectsInvalidCalc) {
  const LogicalNodePtr root = CompileQuery("SELECT id + 1 AS successor FROM bids").queries[0].root;
  LogicalNode node = *root;
  std::get<CalcNode>(node.operation).projections = {MakeColumnReference(7, {TypeKind::kBigInt})};
  ExpectViolation(node, "no column 7 of type BIGINT");
  node = *root;
  node.schema[0].type = {TypeKind::kInt};
  ExpectViolation(node, "is INT, not BIGINT");
  node = *root;
  node.inputs = {root};
  ExpectViolation(node, "reads a Calc");
}

TEST(PlanVerification, DetectsInvalidOperatorColumns) {
  const LogicalPlan plan = CompileQuery("SELECT tag FROM tumbled GROUP BY window_start, window_end, tag");
  LogicalNode node = *plan.queries[0].root->inputs.at(0);
  auto& aggregate = std::get<WindowAggregateNode>(node.operation);
  aggregate.key_columns = {9};
  ExpectViolation(node, "reads column 9");
  aggregate.time_column = 1 - aggregate.time_column;
  ExpectViolation(node, "is STRING");
}

TEST(PlanVerification, DetectsMistypedColumnOfRelation) {
  const RelationPtr scan = MakeRelation(ScanRelation{.columns = {{"id", {TypeKind::kInt}}}}, {}, {});
  const RelationPtr filter = MakeFilter(scan, {MakeColumnReference(0, {TypeKind::kBoolean})}, {});
  EXPECT_THAT([&] { VerifyRelation(*filter, "TestPass"); },
              ThrowsMessage<InternalError>(HasSubstr("no column 0 of type BOOLEAN")));
}

}  // namespace
}  // namespace lockstep
