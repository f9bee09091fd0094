#include "sql/planner/selected_nulls.h"

#include <algorithm>
#include <optional>
#include <set>

#include "expression/check_kind.h"
#include "sql/planner/calc.h"
#include "sql/relation/predicate_simplification.h"
#include "sql/relation/undeclared_nulls.h"

namespace lockstep {
namespace {

bool IsLagGuard(const Expression& value) {
  return value.function_name == "$REQUIRE_SAME" &&
         value.arguments[2]->literal.Get<std::string>() == GetCheckDefinition(CheckKind::kLagPlaceholder).name;
}

bool CanComputeUndeclaredNull(const ExpressionPtr& value) {
  return IsLagGuard(*value) || (value->type.kind == TypeKind::kDecimal && !value->arguments.empty()) ||
         std::ranges::any_of(value->arguments, CanComputeUndeclaredNull);
}

// Whether the subtree has a projection at which Flink may already write a placeholder.
bool ProjectsUndeclaredNull(const RelationPtr& relation) {
  const auto* project = std::get_if<ProjectRelation>(&relation->operation);
  return (project != nullptr && std::ranges::any_of(project->expressions, CanComputeUndeclaredNull)) ||
         std::ranges::any_of(relation->inputs, ProjectsUndeclaredNull);
}

// Flink computes the select list that has a ROW_NUMBER below that operator, and so before the sink's casts.
bool FiltersRank(const Relation& relation) {
  if (std::holds_alternative<FilterRelation>(relation.operation)) return FiltersRank(*relation.inputs.at(0));
  return std::holds_alternative<RankRelation>(relation.operation);
}

// Whether Flink may reduce `comparison` of NOT NULL operands, as in `flag >= FALSE` or `value = value + 0`.
bool MayReduceComparison(const Expression& comparison) {
  const Expressions& operands = comparison.arguments;
  if (operands[0]->type.kind == TypeKind::kBoolean) return true;
  const auto left_columns = CollectColumns(*operands[0]);
  const auto right_columns = CollectColumns(*operands[1]);
  return std::ranges::all_of(operands, CanComputeUndeclaredNull) &&
         std::ranges::find_first_of(left_columns, right_columns) != left_columns.end();
}

// Whether Flink's `call` is NULL for a NULL argument, and its planner does not reduce it for NOT NULL ones.
bool IsStrict(const Expression& call) {
  static const std::set<std::string_view> kNames = {"+",   "-",      "*",        "/",           "||",    "ABS",  "CAST",
                                                    "MOD", "NEGATE", "TRY_CAST", "CHAR_LENGTH", "LOWER", "UPPER"};
  if (IsComparison(call))
    return !MayReduceComparison(call) && ToString(*call.arguments[0]) != ToString(*call.arguments[1]);
  if (!kNames.contains(call.function_name) || call.type.IsNested()) return false;
  // Whether Flink declares the sum of a date or time and an interval NOT NULL is not modeled.
  if (call.arguments.size() == 2 && !call.type.IsNumeric()) return call.function_name == "||";
  // Flink turns a cast of a BOOLEAN to an exact number into a CASE.
  return call.arguments[0]->type.kind != TypeKind::kBoolean || !call.type.IsNumeric() || call.type.IsFloatingPoint();
}

ExpressionPtr RemoveGuards(const ExpressionPtr& value) {
  // Flink replaces a COALESCE of the value by the value, and keeps an IFNULL.
  if (value->omitted_fallback) return value;
  // A test for NULL moves into the guard of LAG, and Flink removes it.
  const bool guards_lag_value = IsLagGuard(*value) && value->arguments[1]->function_name == "COALESCE";
  if (guards_lag_value || value->function_name == "REQUIRE_NOT_NULL")
    return value->arguments[0]->omitted_fallback ? value : RemoveGuards(value->arguments[0]);
  if (!IsStrict(*value)) return value;
  auto copy = std::make_shared<Expression>(*value);
  std::ranges::transform(copy->arguments, copy->arguments.begin(), RemoveGuards);
  if (copy->arguments == value->arguments) return value;
  copy->is_not_null = false;
  return copy;
}

// CodeGenUtils.primitiveDefaultValue, for the types whose value is valid.
std::optional<Value> FindPlaceholder(const DataType& type) {
  if (type.IsInteger() || type.kind == TypeKind::kDate) return Value{int64_t{-1}};
  if (type.IsFloatingPoint()) return Value{-1.0};
  if (type.kind == TypeKind::kString) return Value{std::string()};
  return type.kind == TypeKind::kBoolean ? std::optional(Value{false}) : std::nullopt;
}

}  // namespace

LogicalNodePtr ResolveSelectedNulls(const LogicalNodePtr& root, const SinkInput& input) {
  const Relation& select = *input.relation->inputs.at(0);
  if (!std::holds_alternative<CalcNode>(root->operation) || !std::holds_alternative<ProjectRelation>(select.operation))
    return root;
  // A SELECT with OVER has two projections above that operator.
  const RelationPtr& below = select.inputs.at(0);
  const bool has_over = std::holds_alternative<ProjectRelation>(below->operation) &&
                        std::holds_alternative<OverRelation>(below->inputs.at(0)->operation);
  if (FiltersRank(*below) || ProjectsUndeclaredNull(has_over ? below->inputs.at(0) : below)) return root;
  const Expressions& sink_columns = std::get<ProjectRelation>(input.relation->operation).expressions;
  auto node = std::make_shared<LogicalNode>(*root);
  Expressions& projections = std::get<CalcNode>(node->operation).projections;
  for (int column = 0; column < std::ssize(sink_columns); ++column) {
    ExpressionPtr& projection = projections.at(column);
    const ExpressionPtr value = RemoveGuards(projection);
    const auto sources = CollectColumns(*sink_columns[column]);
    if (value == projection || sources.size() != 1) continue;
    // If the sink needs any cast, Flink casts every column to its nullable type.
    if (!input.cast_columns.empty() || !select.columns.at(*sources.begin()).constraints.is_not_null ||
        !HasPlaceholder(value->type)) {
      projection = value;
    } else if (const std::optional<Value> placeholder = FindPlaceholder(value->type)) {
      projection = MakeCall("IFNULL", {value, MakeLiteral(*placeholder, value->type)});
    }
  }
  return node;
}

}  // namespace lockstep
