#include "expression/literal_digits.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "expression/connective.h"
#include "expression/constant_conditions.h"

namespace lockstep {
namespace {

using Terms = std::vector<ExpressionPtr>;

bool IsConnective(const Expression& term) { return term.function_name == "AND" || term.function_name == "OR"; }

size_t GetBoundIndex(const Expression& comparison) { return comparison.arguments[0]->literal.IsNull() ? 1 : 0; }

// A FLOAT that was computed, or converted by an equality, has its digits too.
ExpressionPtr GetBound(const Expression& comparison) {
  const ExpressionPtr& bound = comparison.arguments[GetBoundIndex(comparison)];
  if (bound->original_literal || bound->type.kind != TypeKind::kFloat) return bound;
  const ExpressionPtr reduced = ReduceLiteral(bound);
  return CompareKeys(reduced->literal, bound->literal) == 0 ? reduced : bound;
}

bool HasNumericBound(const Expression& term) {
  static const std::set<std::string_view> kOperators = {"=", "<>", "<", "<=", ">", ">="};
  if (!kOperators.contains(term.function_name)) return false;
  const Expression& bound = *term.arguments[GetBoundIndex(term)];
  return bound.type.IsNumeric() && !bound.literal.IsNull();
}

bool HasRoundedBound(const ExpressionPtr& term) {
  return IsConnective(*term) ? std::ranges::any_of(term->arguments, HasRoundedBound)
                             : HasNumericBound(*term) && GetBound(*term)->original_literal;
}

// Returns the text of the column, field or cast that all comparisons in `term` bound, or an empty string.
std::string FindBoundedValue(const Expression& term) {
  if (IsConnective(term)) {
    const std::string text = FindBoundedValue(*term.arguments[0]);
    const auto has_same_value = [&](const ExpressionPtr& part) { return FindBoundedValue(*part) == text; };
    return std::all_of(term.arguments.begin() + 1, term.arguments.end(), has_same_value) ? text : "";
  }
  if (!HasNumericBound(term)) return "";
  const ExpressionPtr value = SkipIdentityCalls(term.arguments[1 - GetBoundIndex(term)]);
  const bool is_merged =
      value->kind == Expression::Kind::kColumn || value->function_name == "FIELD" || value->function_name == "CAST";
  return is_merged ? ToString(*value) : "";
}

void CollectBounds(const Terms& terms, Terms& bounds) {
  for (const ExpressionPtr& term : terms)
    IsConnective(*term) ? CollectBounds(term->arguments, bounds) : bounds.push_back(GetBound(*term));
}

double GetWrittenValue(const ExpressionPtr& literal) {
  return MakeCast(literal, {TypeKind::kDouble})->literal.Get<double>();
}

double GetRoundedValue(const ExpressionPtr& literal) { return GetWrittenValue(RemoveOriginalLiteral(literal)); }

ExpressionPtr ConvertBound(const ExpressionPtr& bound, const DataType& type) {
  auto result = std::make_shared<Expression>(*MakeCast(bound, type));
  if (result->literal.IsNull()) return bound;
  result->original_literal = bound->original_literal ? bound->original_literal : bound;
  return result;
}

// Returns a bound whose written digits the type of another can restore, or nullptr.
ExpressionPtr FindRestorableBound(const Terms& bounds) {
  std::map<std::string, DataType> types;
  for (const ExpressionPtr& bound : bounds) types.emplace(bound->type.ToString(), bound->type);
  const auto found = std::ranges::find_if(bounds, [&](const ExpressionPtr& bound) {
    return bound->original_literal && bound->type.kind != TypeKind::kDouble &&
           std::ranges::any_of(types, [&](const auto& entry) {
             return GetRoundedValue(ConvertBound(bound, FindCommonType(entry.second, bound->type))) !=
                    GetRoundedValue(bound);
           });
  });
  return found == bounds.end() ? nullptr : *found;
}

bool AcceptsValue(const Expression& term, double value) {
  const auto accepts = [&](const ExpressionPtr& part) { return AcceptsValue(*part, value); };
  if (term.function_name == "AND") return std::ranges::all_of(term.arguments, accepts);
  if (term.function_name == "OR") return std::ranges::any_of(term.arguments, accepts);
  const double bound = GetWrittenValue(GetBound(term));
  return term.function_name.find(value == bound                                  ? '='
                                 : (value < bound) == (GetBoundIndex(term) == 1) ? '<'
                                                                                 : '>') != std::string::npos;
}

// Whether two of `bounds` are equal, or the result of `condition` does not change at one.
bool HasRedundantBound(const Expression& condition, const Terms& bounds) {
  constexpr size_t kMaxBoundCount = 256;  // The search is quadratic.
  std::set<double> values;
  return bounds.size() > kMaxBoundCount || std::ranges::any_of(bounds, [&](const ExpressionPtr& bound) {
           const double value = GetWrittenValue(bound);
           const bool is_accepted = AcceptsValue(condition, value);
           return !values.insert(value).second ||
                  (AcceptsValue(condition, std::nextafter(value, -HUGE_VAL)) == is_accepted &&
                   AcceptsValue(condition, std::nextafter(value, HUGE_VAL)) == is_accepted);
         });
}

ExpressionPtr ConvertBounds(const Expression& term, const DataType& type) {
  Terms parts = term.arguments;
  if (!IsConnective(term)) {
    parts[GetBoundIndex(term)] = ConvertBound(GetBound(term), type);
    // An equality would convert the bound back to FLOAT.
    const bool is_equality = term.function_name == "=" || term.function_name == "<>";
    if (is_equality && parts[0]->type.kind == TypeKind::kFloat &&
        GetRoundedValue(ConvertBound(parts[1], parts[0]->type)) != GetRoundedValue(parts[1]))
      parts[0] = MakeCast(parts[0], type);
    return MakeCall(term.function_name, std::move(parts), term.time_zone);
  }
  for (ExpressionPtr& part : parts) part = ConvertBounds(*part, type);
  return CombineConditions(term.function_name, std::move(parts));
}

}  // namespace

ExpressionPtr RemoveOriginalLiteral(const ExpressionPtr& expression) {
  if (!expression->original_literal) return expression;
  auto copy = std::make_shared<Expression>(*expression);
  copy->original_literal = nullptr;
  return copy;
}

ExpressionPtr ReduceLiteral(const ExpressionPtr& literal) {
  auto result = std::make_shared<Expression>(*literal);
  result->original_literal = nullptr;
  const auto* value = std::get_if<double>(&literal->literal.data);
  if (literal->type.kind != TypeKind::kFloat || value == nullptr || !std::isfinite(*value)) return result;
  const double digits = std::stod(fmt::format("{:.6e}", *value));
  result->original_literal = MakeLiteral({digits}, {TypeKind::kDouble});
  result->literal = MakeCast(result->original_literal, literal->type)->literal;
  return result;
}

bool LosesFloatDigits(const Expression& value) {
  if (!value.type.IsNumeric() || value.literal.IsNull()) return false;
  const ExpressionPtr converted = MakeCast(MakeLiteral(value.literal, value.type), {TypeKind::kFloat});
  return CompareKeys(ReduceLiteral(converted)->literal, converted->literal) != 0;
}

void UnifyRoundedBounds(FunctionCall& connective) {
  if (std::ranges::none_of(connective.arguments, HasRoundedBound)) return;
  std::map<std::string, std::vector<ExpressionPtr*>> terms_by_value;
  for (ExpressionPtr& term : connective.arguments) terms_by_value[FindBoundedValue(*term)].push_back(&term);
  terms_by_value.erase("");
  for (const auto& [text, terms] : terms_by_value) {
    Expression condition{.function_name = connective.name};
    for (const ExpressionPtr* term : terms) condition.arguments.push_back(*term);
    Terms bounds;
    CollectBounds(condition.arguments, bounds);
    const ExpressionPtr rounded = FindRestorableBound(bounds);
    const DataType type = FindCommonType(bounds);
    const auto is_narrowed = [&](const ExpressionPtr& bound) {
      return type.kind == TypeKind::kFloat && GetRoundedValue(ConvertBound(bound, type)) != GetRoundedValue(bound);
    };
    // MergeFloatingPointComparisons narrows the bounds that are not nested.
    if (!rounded && (bounds.size() == terms.size() || std::ranges::none_of(bounds, is_narrowed))) continue;
    // Two DOUBLE bounds may stem from an inner connective with a DECIMAL one, which Flink flattens before it merges
    // them.
    const bool has_lost_type =
        type.kind == TypeKind::kFloat && std::ranges::count(bounds, DataType{TypeKind::kDouble}, &Expression::type) > 1;
    if (rounded && (has_lost_type || HasRedundantBound(condition, bounds))) {
      throw PlanError(
          "a value is compared with {0} as {1} and has a redundant bound or several DOUBLE ones, so Flink's optimizer "
          "decides whether the "
          "literal is rounded; give all bounds one type, or write CAST({2} AS {1})",
          GetWrittenValue(rounded), rounded->type.ToString(), GetRoundedValue(rounded));
    }
    for (ExpressionPtr* term : terms) *term = ConvertBounds(**term, type);
  }
}

}  // namespace lockstep
