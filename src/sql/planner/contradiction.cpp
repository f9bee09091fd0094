#include "sql/planner/contradiction.h"

#include <algorithm>
#include <span>

#include "sql/relation/condition_normalization.h"
#include "sql/relation/predicate_simplification.h"

namespace lockstep {
namespace {

// The search is quadratic.
constexpr size_t kMaxConjunctCount = 64;

ExpressionPtr ReplaceOperand(const ExpressionPtr& expression, const std::string& operand, const ExpressionPtr& value) {
  if (expression->type == value->type && ToString(*expression) == operand) return value;
  Expression call = *expression;
  for (ExpressionPtr& argument : call.arguments) argument = ReplaceOperand(argument, operand, value);
  return std::make_shared<Expression>(std::move(call));
}

bool IsNullLiteral(const ExpressionPtr& expression) { return IsLiteral(*expression) && expression->literal.IsNull(); }

// Whether `first` allows only a few values of its operand, and `second` rejects each.
bool ExcludesAllValues(const Expression& first, const ExpressionPtr& second) {
  const std::string& name = first.function_name;
  if (name != "=" && name != "IN" && name != "IS NULL") return false;
  const ExpressionPtr& operand = first.arguments[0];
  const Expressions values = name == "IS NULL" ? Expressions{MakeLiteral({}, operand->type)}
                                               : Expressions(first.arguments.begin() + 1, first.arguments.end());
  return std::ranges::all_of(values, [&, text = ToString(*operand)](const ExpressionPtr& value) {
    if (!IsLiteral(*value) || (value->type != operand->type && !operand->type.IsNumeric())) return false;
    return IsNeverTrue(ReplaceOperand(second, text, MakeCast(value, operand->type)));
  });
}

// Returns the outcomes that a comparison operator accepts, as bits for less, equal and greater.
int GetOutcomes(const std::string& name, bool is_mirrored) {
  const auto accepts = [&](char symbol) { return name.find(symbol) != std::string::npos; };
  return accepts(is_mirrored ? '>' : '<') << 2 | accepts('=') << 1 | accepts(is_mirrored ? '<' : '>');
}

// Whether `operand` is a cast whose result can compare differently from its argument.
bool IsLossyCast(const Expression& operand) {
  if (operand.function_name != "CAST") return false;
  const DataType& source = operand.arguments[0]->type;
  const DataType& target = operand.type;
  if (source.IsFloatingPoint() && target.IsFloatingPoint()) return target.kind == TypeKind::kFloat;
  if (source.IsNumeric() && target.IsNumeric()) return FindCommonType(source, target) != target;
  const bool is_timestamp = target.kind == TypeKind::kTimestamp || target.kind == TypeKind::kTimestampLtz;
  return (source.kind != target.kind && !is_timestamp) || target.precision < source.precision;
}

// Only = and <> cast their operands, so a widening cast is ignored.
bool AreEquivalentOperands(const Expression& first, const Expression& second) {
  const auto describe_without_cast = [](const Expression& operand) {
    return ToString(operand.function_name == "CAST" ? *operand.arguments[0] : operand);
  };
  if (IsLossyCast(first) || IsLossyCast(second)) return ToString(first) == ToString(second);
  return describe_without_cast(first) == describe_without_cast(second);
}

// Whether `comparison` rounds an exact operand to a floating-point type that `other` does not compare in.
bool HasAdditionalRounding(const Expression& comparison, const Expression& other) {
  return std::ranges::any_of(comparison.arguments, [&](const ExpressionPtr& operand) {
    if (operand->function_name != "CAST" || !operand->type.IsFloatingPoint()) return false;
    const TypeKind source = operand->arguments[0]->type.kind;
    const TypeKind target = operand->type.kind;
    const bool can_round = source == TypeKind::kBigInt || source == TypeKind::kDecimal ||
                           (source == TypeKind::kInt && target == TypeKind::kFloat);
    return can_round && std::ranges::none_of(other.arguments,
                                             [&](const ExpressionPtr& value) { return value->type.kind == target; });
  });
}

bool IsDistinctFromItself(const ExpressionPtr& condition) {
  return condition->function_name == "IS DISTINCT FROM" && IsSelfDistinctnessTest(*condition);
}

// With `needs_negation`, two comparisons of the same two variables count only if one is the negation of the other.
bool AreDisjointComparisons(const Expression& first, const Expression& second, bool needs_negation) {
  if (!IsComparison(first) || !IsComparison(second)) return false;
  if (HasAdditionalRounding(first, second) || HasAdditionalRounding(second, first)) return false;
  for (const size_t index : {0, 1}) {
    if (AreEquivalentOperands(*first.arguments[0], *second.arguments[index]) &&
        AreEquivalentOperands(*first.arguments[1], *second.arguments[1 - index])) {
      const int first_outcomes = GetOutcomes(first.function_name, false);
      const int second_outcomes = GetOutcomes(second.function_name, index == 1);
      const bool has_constant = IsLiteral(*first.arguments[0]) || IsLiteral(*first.arguments[1]);
      return (first_outcomes & second_outcomes) == 0 &&
             (!needs_negation || has_constant || (first_outcomes | second_outcomes) == 0b111);
    }
  }
  const Expressions bounds = {first.arguments[1], second.arguments[1]};
  const bool is_range = first.function_name.starts_with('>') && second.function_name.starts_with('<') &&
                        second.function_name != "<>" && IsLiteral(*bounds[0]) && IsLiteral(*bounds[1]) &&
                        ToString(*first.arguments[0]) == ToString(*second.arguments[0]);
  const bool is_closed = first.function_name == ">=" && second.function_name == "<=";
  return is_range && IsNeverTrue(MakeCall(is_closed ? "<=" : "<", bounds, first.time_zone));
}

// Returns `expression` over `outputs`, or nullptr if it reads a value that is none of them.
ExpressionPtr ExpressOverOutputs(const ExpressionPtr& expression, const std::map<std::string, int>& output_indexes) {
  if (IsLiteral(*expression)) return expression;
  const auto output = output_indexes.find(ToString(*expression));
  if (output != output_indexes.end()) return MakeColumnReference(output->second, expression->type);
  if (IsColumn(*expression)) return nullptr;
  Expression call = *expression;
  for (ExpressionPtr& argument : call.arguments) {
    argument = ExpressOverOutputs(argument, output_indexes);
    if (!argument) return nullptr;
  }
  return std::make_shared<Expression>(std::move(call));
}

bool FindContradiction(const Expressions& conjuncts, bool needs_negation) {
  if (std::ranges::any_of(conjuncts, IsNeverTrue) || std::ranges::any_of(conjuncts, IsDistinctFromItself)) return true;
  const std::span<const ExpressionPtr> checked(conjuncts.data(), std::min(conjuncts.size(), kMaxConjunctCount));
  return std::ranges::any_of(checked, [&](const ExpressionPtr& first) {
    return std::ranges::any_of(checked, [&](const ExpressionPtr& second) {
      return first != second &&
             (ExcludesAllValues(*first, second) || AreDisjointComparisons(*first, *second, needs_negation));
    });
  });
}

}  // namespace

Expressions ForwardConjuncts(const Expressions& conjuncts, const Expressions& outputs) {
  ExpressionSet known;
  for (const ExpressionPtr& conjunct : conjuncts) known.FindOrAdd(conjunct);
  const auto is_known = [&](const ExpressionPtr& test) { return known.Find(*test) >= 0; };
  Expressions result;
  std::map<std::string, int> output_indexes;
  for (int index = 0; index < std::ssize(outputs); ++index) {
    const ExpressionPtr& output = outputs[index];
    const ExpressionPtr reference = MakeColumnReference(index, output->type);
    output_indexes[ToString(*output)] = index;
    // A test for NULL of an arithmetic expression has been replaced by tests of its operands.
    if (IsNullLiteral(output) || std::ranges::any_of(SplitOperands(MakeCall("IS NULL", {output}), "OR"), is_known)) {
      result.push_back(MakeCall("IS NULL", {reference}));
    } else if (IsLiteral(*output) && !output->type.IsNested()) {
      result.push_back(MakeCall("=", {reference, output}));
    }
  }
  for (const ExpressionPtr& conjunct : conjuncts) {
    const ExpressionPtr forwarded = ExpressOverOutputs(conjunct, output_indexes);
    if (forwarded && result.size() < kMaxConjunctCount) result.push_back(forwarded);
  }
  return result;
}

Expressions CollectKnownConjuncts(const Relation& relation) {
  if (relation.inputs.size() != 1 || std::holds_alternative<UnnestRelation>(relation.operation)) return {};
  Expressions conjuncts = CollectKnownConjuncts(*relation.inputs[0]);
  if (const auto* project = std::get_if<ProjectRelation>(&relation.operation))
    return ForwardConjuncts(conjuncts, project->expressions);
  if (const auto* aggregate = std::get_if<AggregateRelation>(&relation.operation))
    return ForwardConjuncts(conjuncts, aggregate->keys);
  if (const auto* filter = std::get_if<FilterRelation>(&relation.operation))
    conjuncts.insert(conjuncts.end(), filter->conjuncts.begin(), filter->conjuncts.end());
  return conjuncts;
}

bool IsNeverTrue(const ExpressionPtr& condition) {
  const Expressions& arguments = condition->arguments;
  if (condition->function_name == "AND") return std::ranges::any_of(arguments, IsNeverTrue);
  if (condition->function_name == "OR") return std::ranges::all_of(arguments, IsNeverTrue);
  if (IsComparison(*condition) && std::ranges::any_of(arguments, IsNullLiteral)) return true;
  // Flink inserts no implicit cast into that test, so its operands can still differ there.
  if (IsDistinctFromItself(condition) && arguments[0]->function_name != "CAST") return true;
  if (!ReadsOnlyColumns(*condition, 0, 0) || CanFail(*condition)) return false;
  const Value value = EvaluateConstant(condition, {});
  return value.IsNull() || !value.Get<bool>();
}

bool HasContradiction(const Expressions& conjuncts) { return FindContradiction(conjuncts, /*needs_negation=*/false); }

bool HasNormalizedContradiction(const Expressions& conjuncts, const RelationColumns& columns) {
  Expressions normalized;
  for (const ExpressionPtr& conjunct : conjuncts)
    std::ranges::copy(NormalizeCondition(conjunct, columns), std::back_inserter(normalized));
  return HasContradiction(conjuncts) || FindContradiction(normalized, /*needs_negation=*/true);
}

bool CoversAllValues(const Expressions& disjuncts) {
  Expressions negations;
  for (const ExpressionPtr& disjunct : disjuncts) {
    if (IsComparison(*disjunct)) negations.push_back(MakeCall("NOT", {disjunct}, disjunct->time_zone));
  }
  return HasContradiction(negations);
}

}  // namespace lockstep
