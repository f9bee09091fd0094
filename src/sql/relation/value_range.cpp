#include "sql/relation/value_range.h"

#include <algorithm>

#include "sql/relation/predicate_simplification.h"

namespace lockstep {
namespace {

// The search is quadratic in the number of constants. With more, many values count as admitted.
constexpr size_t kMaxConstantCount = 256;

bool IsConstant(const ExpressionPtr& expression) { return IsLiteral(*expression) && !expression->literal.IsNull(); }

ExpressionPtr SkipLosslessTimestampCast(const ExpressionPtr& value) {
  if (const ExpressionPtr column = FindMaterializedColumn(*value)) return column;
  if (value->function_name != "CAST" || !value->type.IsTimestamp()) return value;
  const DataType& source = value->arguments[0]->type;
  const bool is_lossless = source.kind == value->type.kind && source.precision <= value->type.precision;
  return is_lossless ? SkipLosslessTimestampCast(value->arguments[0]) : value;
}

std::strong_ordering CompareConstants(const ExpressionPtr& left, const ExpressionPtr& right) {
  if (left->type == right->type && !left->type.IsFloatingPoint()) return CompareKeys(left->literal, right->literal);
  const auto is_less = [](const ExpressionPtr& first, const ExpressionPtr& second) {
    return EvaluateConstant(MakeCall("<", {first, second}), {}).Get<bool>();
  };
  return is_less(right, left) <=> is_less(left, right);
}

// A constant, or a value directly below or above it.
struct SampleValue {
  ExpressionPtr constant;
  int offset = 0;

  std::strong_ordering CompareWith(const ExpressionPtr& other) const {
    const std::strong_ordering order = CompareConstants(constant, other);
    return std::is_eq(order) ? offset <=> 0 : order;
  }
};

using Predicate = std::function<bool(const SampleValue& value)>;

// Appends the constants that `condition` compares with `operand_text` to `constants`. Any other term counts as TRUE.
Predicate CompilePredicate(const Expression& condition, const std::string& operand_text, Expressions& constants) {
  const std::string& name = condition.function_name;
  if (name == "AND" || name == "OR") {
    std::vector<Predicate> terms;
    terms.reserve(condition.arguments.size());
    for (const ExpressionPtr& term : condition.arguments)
      terms.push_back(CompilePredicate(*term, operand_text, constants));
    return [terms = std::move(terms), is_and = name == "AND"](const SampleValue& value) {
      const auto holds = [&](const Predicate& term) { return term(value); };
      return is_and ? std::ranges::all_of(terms, holds) : std::ranges::any_of(terms, holds);
    };
  }
  const ExpressionPtr operand = FindComparedOperand(condition);
  if (!operand || ToString(*operand) != operand_text) return [](const SampleValue& /*value*/) { return true; };
  const bool is_negated = name == "NOT";
  const Expression& comparison = is_negated ? *condition.arguments[0] : condition;
  Expressions bounds;
  std::ranges::copy_if(comparison.arguments, std::back_inserter(bounds), IsConstant);
  std::ranges::copy(bounds, std::back_inserter(constants));
  const std::string symbols = IsComparison(comparison) ? comparison.function_name : "=";
  return [=, is_mirrored = IsConstant(comparison.arguments[0])](const SampleValue& value) {
    return is_negated != std::ranges::any_of(bounds, [&](const ExpressionPtr& bound) {
             const std::strong_ordering order = value.CompareWith(bound);
             const char symbol = std::is_eq(order) ? '=' : std::is_lt(order) != is_mirrored ? '<' : '>';
             return symbols.find(symbol) != std::string::npos;
           });
  };
}

}  // namespace

ExpressionPtr FindComparedOperand(const Expression& term) {
  const Expressions& arguments = term.arguments;
  const std::string& name = term.function_name;
  if (name == "NOT" && arguments[0]->function_name == "IN") return FindComparedOperand(*arguments[0]);
  if (!IsComparison(term) && name != "IN" && name != "IS NOT DISTINCT FROM") return nullptr;
  const auto operand = std::ranges::find_if_not(arguments, IsConstant);
  if (std::ranges::count_if(arguments, IsConstant) + 1 != std::ssize(arguments) || (*operand)->type.IsNested()) {
    return nullptr;
  }
  return SkipLosslessTimestampCast(*operand);
}

AdmittedValues CountAdmittedValues(const Expressions& conjuncts, const Expression& operand, ExpressionPtr* only_value) {
  Expressions constants;
  const Predicate holds =
      CompilePredicate({.function_name = "AND", .arguments = conjuncts}, ToString(operand), constants);
  if (constants.empty() || constants.size() > kMaxConstantCount) return AdmittedValues::kMany;
  ExpressionPtr admitted;
  for (const ExpressionPtr& constant : constants) {
    if (holds({constant, -1}) || holds({constant, 1})) return AdmittedValues::kMany;
    if (!holds({constant})) continue;
    if (admitted && std::is_neq(CompareConstants(admitted, constant))) return AdmittedValues::kMany;
    admitted = constant;
  }
  if (only_value != nullptr) *only_value = admitted;
  return admitted ? AdmittedValues::kOne : AdmittedValues::kNone;
}

int FindFixedColumn(const Expression& term) {
  const ExpressionPtr operand = FindComparedOperand(term);
  const bool is_fixed =
      operand && CountAdmittedValues({std::make_shared<Expression>(term)}, *operand) == AdmittedValues::kOne;
  return is_fixed ? operand->column_index : -1;
}

}  // namespace lockstep
