#include "migration/version1_plan.h"

#include "checkpoint/stored_message.h"
#include "expression/check_kind.h"
#include "migration/version1_signature.h"
#include "plan/table_replacement.h"
#include "sql/compile_job.h"

namespace lockstep {
namespace {

// A signature has the text of each check's error.
using CheckTexts = std::map<CheckKind, std::string>;

CheckTexts ListCheckTexts(bool reduces_constants) {
  return {
      {CheckKind::kUncertainZero,
       fmt::format("Flink's optimizer may replace this -0.0, which {}, by 0.0; select the constant 0 instead",
                   reduces_constants ? "a filter makes constant" : "passed a filter on 0")},
      {CheckKind::kVarianceNullTest,
       "Flink removes a test for NULL of the sample variance of a NOT NULL argument, although "
       "it is NULL for a group of one row; remove the test, or write COUNT(*) > 1"},
      {CheckKind::kWrappedKeyAverage,
       "the sum in the AVG of a grouping key exceeds 64 bits, and Flink's optimizer may "
       "replace that call by the key; write CASE WHEN AVG(key) IS NOT NULL THEN key END"},
      {CheckKind::kAggregateForm,
       "Flink's value of a SUM, AVG or variance in this query depends on its cost estimates; cast an integer argument "
       "to BIGINT, a FLOAT to DOUBLE and a DECIMAL to at most 18 digits, and replace -0.0 by 0.0"},
      {CheckKind::kLagPlaceholder,
       "with a NOT NULL default, Flink's LAG returns a placeholder such as -1 for a NULL value; write "
       "COALESCE(LAG(value, offset) OVER ..., default)"}};
}

void InsertCheckTexts(const CheckTexts& texts, ExpressionPtr& expression) {
  if (!expression || expression->arguments.empty()) return;
  auto copy = std::make_shared<Expression>(*expression);
  for (ExpressionPtr& argument : copy->arguments) InsertCheckTexts(texts, argument);
  if (copy->function_name == "$REQUIRE_SAME") {
    for (const auto& [kind, text] : texts) {
      if (GetCheckDefinition(kind).name == expression->arguments.back()->literal.Get<std::string>())
        copy->arguments.back() = MakeLiteral({text}, {TypeKind::kString});
    }
  }
  expression = std::move(copy);
}

void InsertCheckTexts(const CheckTexts& texts, LogicalNodePtr& node) {
  auto copy = std::make_shared<LogicalNode>(*node);
  for (LogicalNodePtr& input : copy->inputs) InsertCheckTexts(texts, input);
  if (auto* calc = std::get_if<CalcNode>(&copy->operation)) {
    InsertCheckTexts(texts, calc->filter);
    for (ExpressionPtr& projection : calc->projections) InsertCheckTexts(texts, projection);
  }
  const auto edit_join = [&](auto& operation) {
    if constexpr (requires { operation.condition; }) InsertCheckTexts(texts, operation.condition.residual);
  };
  std::visit(edit_join, copy->operation);
  node = std::move(copy);
}

}  // namespace

Version1Plan CompileVersion1Plan(const LogicalPlan& plan, bool reduces_constants) {
  CompileOptions options{.skipped_passes = {"FoldBoundConditions"}};
  if (!reduces_constants) options.skipped_passes.insert("ReduceConstants");
  const auto compile_plan = [&] { return AssignTables(CompileJob(plan.sql, options), ListTableAssignments(plan)); };
  const CheckTexts texts = ListCheckTexts(reduces_constants);
  Version1Plan result{compile_plan()};
  for (Query& query : result.plan.queries) InsertCheckTexts(texts, query.root);
  options.skipped_passes.insert("KeepCopiedSurrogates");
  for (Query& query : compile_plan().queries) {
    InsertCheckTexts(texts, query.unfiltered_root);
    result.signature_hashes.push_back(ComputeChecksum(FormatVersion1Signature(*query.unfiltered_root, 0)));
  }
  return result;
}

}  // namespace lockstep
