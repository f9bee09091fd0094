#include "expression/json_embedding.h"
#include "sql/planner/contradiction.h"
#include "sql/refusals/value_tracer.h"
#include "sql/relation/predicate_simplification.h"

// Such a NULL gives Flink's rows while it is stored, computed with as a DECIMAL, or compared where NULL acts as FALSE.
// Every other use is refused. See journal/bug-379-null-test-of-decimal-variance.md.
namespace lockstep {
namespace {

constexpr const char* kVarianceMessage =
    "the sample variance of a NOT NULL argument is NULL for a group of one row, which Flink's optimizer overlooks "
    "here; "
    "use a nullable argument, such as TRY_CAST(argument AS DECIMAL(p, s)) with the argument's own type";

struct NullTrait {
  bool is_variance = false;  // It is computed from the sample variance of a NOT NULL DECIMAL.
  bool is_indirect = false;  // By a call whose test for NULL GuardResultOverflows does not remove.
  // The value depends on a comparison with such a NULL. This applies if that NULL can be told from FALSE.
  std::optional<Refusal> comparison;

  void Merge(const NullTrait& other) {
    is_variance |= other.is_variance;
    is_indirect |= other.is_indirect;
    if (!comparison) comparison = other.comparison;
  }
};

// Returns the implicit cast of a literal that overflows among the operands of `comparison`, or nullptr.
const Expression* FindOverflowingCandidate(const Expression& comparison) {
  for (const ExpressionPtr& operand : comparison.arguments) {
    const Expression& cast = operand->function_name == "REQUIRE_NOT_NULL" ? *operand->arguments[0] : *operand;
    if (cast.function_name == "CAST" && cast.type.kind == TypeKind::kDecimal && !cast.is_explicit_conversion &&
        IsLiteral(*cast.arguments[0]) && cast.arguments[0]->type.IsNumeric())
      return &cast;
  }
  return nullptr;
}

// Whether Flink may merge the comparisons in the operands of an OR, or in the conditions of a CASE that have one
// result, into a range of all values, which it replaces by TRUE.
bool MayMergeIntoFullRange(const Expression& call, const std::vector<NullTrait>& arguments) {
  const bool is_case = call.function_name == "CASE";
  if (!is_case && call.function_name != "OR") return false;
  std::map<std::string, Expressions> disjuncts_by_result;
  for (size_t index = 0; index + (is_case ? 1 : 0) < arguments.size(); index += is_case ? 2 : 1) {
    if (!arguments[index].comparison) continue;
    disjuncts_by_result[is_case ? ToString(*call.arguments[index + 1]) : ""].push_back(call.arguments[index]);
  }
  return std::ranges::any_of(disjuncts_by_result, [](const auto& entry) {
    const Expressions& disjuncts = entry.second;
    if (disjuncts.size() < 2 || std::ranges::count(disjuncts, "=", &Expression::function_name) == std::ssize(disjuncts))
      return false;
    return disjuncts.size() > 2 || !IsComparison(*disjuncts[0]) || !IsComparison(*disjuncts[1]) ||
           CoversAllValues(disjuncts);
  });
}

class DecimalNullTracer final : public ValueTracer<NullTrait> {
  NullTrait DeriveCall(const Expression& call, const Traits& arguments) override {
    static const std::set<std::string_view> kStrictFunctions = {"+",    "-",      "*",     "/",    "ABS",
                                                                "CAST", "NEGATE", "POWER", "ROUND"};
    NullTrait result = MergeTraits(arguments);
    if (result.comparison && MayMergeIntoFullRange(call, arguments)) AddRefusal(*result.comparison);
    if (call.type.kind == TypeKind::kBoolean) return DerivePredicate(call, result);
    if (call.function_name == "TRY_CAST" || EmbedsRawJson(call.function_name)) return {.comparison = result.comparison};
    if (result.is_variance && call.function_name == "REQUIRE_NOT_NULL") AddRefusal({location(), kVarianceMessage});
    result.is_indirect |= result.is_variance && !kStrictFunctions.contains(call.function_name);
    return result;
  }

  NullTrait DerivePredicate(const Expression& call, const NullTrait& operands) {
    const std::string& name = call.function_name;
    if (operands.comparison) {
      if (name != "AND" && name != "IS TRUE" && name != "OR") AddRefusal(*operands.comparison);
      return {.comparison = operands.comparison};
    }
    if (!IsComparison(call)) {
      const bool is_removed_null_test = name.ends_with(" NULL") && !operands.is_indirect && !feeds_operator();
      if (operands.is_variance && !is_removed_null_test) AddRefusal({location(), kVarianceMessage});
      return {};
    }
    if (operands.is_variance) return {.comparison = Refusal{location(), kVarianceMessage}};
    const Expression* cast = FindOverflowingCandidate(call);
    if (cast == nullptr) return {};
    const Refusal refusal{location(),
                          fmt::format("the candidate {} exceeds its operand's type {}, so Flink's optimizer decides "
                                      "between FALSE and NULL; remove it, since it matches no value",
                                      ToString(*cast->arguments[0]), cast->type.ToString())};
    if (name != "=") AddRefusal(refusal);
    return {.comparison = refusal};
  }

  NullTrait DeriveTerm(const AggregateTerm& term, const NullTrait& argument, const NullTrait& /*filter*/) override {
    // Flink counts all rows instead of the values of a NOT NULL argument.
    if (argument.is_variance &&
        (term.function == AggregateFunction::kCount || term.function == AggregateFunction::kAvg))
      AddRefusal({location(), kVarianceMessage});
    const bool is_variance = term.variance && term.variance->is_sample && !term.filter &&
                             term.argument->type.kind == TypeKind::kDecimal &&
                             HasNotNullArgument(term, relation().inputs[0]->columns);
    return {is_variance || argument.is_variance, argument.is_indirect};
  }

  void VisitResult(const Expression& result, const NullTrait& trait) override {
    if (trait.comparison && result.type.kind == TypeKind::kBoolean) AddRefusal(*trait.comparison);
    if (trait.is_variance && !IsColumn(result) && result.call_location.line != 0 && result.constraints.is_not_null &&
        result.type.kind != TypeKind::kDecimal && !result.type.IsNested())
      AddRefusal({location(), kVarianceMessage});
  }

  // An outer join makes the value nullable.
  void AdjustOutput(int column, NullTrait& trait) override {
    const auto* join = std::get_if<JoinRelation>(&relation().operation);
    if (join != nullptr &&
        (column < relation().inputs[0]->column_count() ? PadsLeftSide(join->type) : PadsRightSide(join->type)))
      trait = {};
  }
};

}  // namespace

Refusals FindUndeclaredDecimalNulls(const Relation& query) { return DecimalNullTracer().FindRefusals(query); }

}  // namespace lockstep
