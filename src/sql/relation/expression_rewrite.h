#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "common/error.h"
#include "expression/check_kind.h"
#include "expression/expression.h"
#include "plan/logical_plan.h"

// Operations on bound expressions that binding and planning share.
namespace lockstep {

using Expressions = std::vector<ExpressionPtr>;

inline bool IsColumn(const Expression& expression) { return expression.kind == Expression::Kind::kColumn; }
inline bool IsLiteral(const Expression& expression) { return expression.kind == Expression::Kind::kLiteral; }

// Whether every column that `expression` reads is in [begin, end).
bool ReadsOnlyColumns(const Expression& expression, int begin, int end);

// Returns the node count. Throws PlanError as soon as a limit is exceeded, so shared subtrees cannot make it slow.
int64_t MeasureExpression(const Expression& expression, SqlLocation location);

// Returns 1 plus the number of fields at all levels. Throws PlanError above the limit.
int64_t MeasureType(const DataType& type, SqlLocation location);

// Replaces each column i with replacements[i], and applies the limits to the result.
ExpressionPtr SubstituteColumns(const ExpressionPtr& expression, const Expressions& replacements, SqlLocation location);

ExpressionPtr RenumberColumns(const ExpressionPtr& expression, const std::function<int(int)>& get_new_index);
ExpressionPtr ShiftColumns(const ExpressionPtr& expression, int distance);

// Returns the operands of nested calls of `function_name`, or `expression` itself if it is no such call.
Expressions SplitOperands(const ExpressionPtr& expression, const std::string& function_name);

// Returns AND or OR of `operands`: the operand itself for one, and nullptr for none.
ExpressionPtr CombineOperands(const Expressions& operands, const std::string& function_name);

// Evaluates an expression that reads no column. Throws PlanError if that fails.
Value EvaluateConstant(const ExpressionPtr& expression, SqlLocation location);

// A cast ends a column's role as an event time, even if it keeps the type. MakeCast omits such a cast, so this identity
// call represents it. The second function returns the column of such a call, or nullptr.
ExpressionPtr MaterializeEventTime(const ExpressionPtr& column);
ExpressionPtr FindMaterializedColumn(const Expression& expression);

// Returns the common value of `candidates`, which are the results under the plans that Flink may choose. The job fails
// at the first row for which they differ in a bit.
ExpressionPtr MakeAgreementCheck(const Expressions& candidates, CheckKind kind);

// Returns the declared constraints of the field or the element that `selector` reads from `container`.
TypeConstraints FindElementConstraints(const Expression& container, const Expression& selector);

// Returns the filter and the projections of a Calc, or the residual condition of a join.
Expressions ListNodeExpressions(const LogicalNode& node);

// Returns the first Expression::refusal in `expressions` or their operands, or nullptr.
std::shared_ptr<const Refusal> FindRefusal(const Expressions& expressions);

// Returns `expression` with `refusal`. Simplification rebuilds connectives, so their first operand holds it instead.
ExpressionPtr AttachRefusal(const ExpressionPtr& expression, std::shared_ptr<const Refusal> refusal);

// Runs `function`, and gives `location` to a PlanError that has none.
template <typename Function>
auto AttachLocation(SqlLocation location, const Function& function) {
  try {
    return function();
  } catch (const PlanError& error) {
    if (error.location().line != 0) throw;
    throw PlanError(location, "{}", error.what());
  }
}

// A list of expressions without duplicates.
class ExpressionSet {
 public:
  // Returns the index of the element that equals `expression`, which it appends if there is none.
  int FindOrAdd(const ExpressionPtr& expression);
  // Returns -1 if there is none.
  int Find(const Expression& expression) const;

  const Expressions& expressions() const { return expressions_; }
  int size() const { return static_cast<int>(expressions_.size()); }

 private:
  Expressions expressions_;
  std::map<std::string, int> indexes_;
};

}  // namespace lockstep
