#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "expression/function_call.h"
#include "expression/json_embedding.h"
#include "expression/numeric_conversion.h"
#include "sql/planner/rewrites.h"
#include "sql/relation/undeclared_nulls.h"
#include "types/decimal.h"

// Flink's generated code passes the NULL of a DECIMAL overflow on, whatever the types are. It loses it where it writes
// a NOT NULL result of most other types, and where its planner removes a COALESCE or a test for NULL.
namespace lockstep {
namespace {

struct ValueFacts {
  bool is_declared_not_null = false;
  bool may_overflow = false;  // It can be NULL because of an overflow.
  // It is computed from a sample variance and NULL for a group of one row, although Flink declares it NOT NULL.
  bool is_not_null_variance = false;

  void MakeNullable() { is_declared_not_null = is_not_null_variance = false; }
};

using ColumnFacts = std::vector<ValueFacts>;

bool IsDecimal(const Expression& value) { return value.type.kind == TypeKind::kDecimal; }

bool IsCaseCondition(const Expression& call, size_t index) {
  return call.function_name == "CASE" && index % 2 == 0 && index + 1 < call.arguments.size();
}

bool CanExceedPrecision(const Expression& call) {
  static const std::set<std::string_view> kWideningFunctions = {"+", "-", "*", "/"};
  static const std::set<std::string_view> kRoundingFunctions = {"CEIL", "CEILING", "FLOOR", "ROUND"};
  if (kWideningFunctions.contains(call.function_name)) return call.type.precision == kMaxDecimalPrecision;
  if (call.function_name != "CAST") return kRoundingFunctions.contains(call.function_name);
  const DataType& argument_type = call.arguments[0]->type;
  if (!argument_type.IsNumeric() || argument_type.IsFloatingPoint()) return true;
  const DataType source = ToDecimalType(argument_type);
  const int carry_digit_count = source.scale > call.type.scale ? 1 : 0;
  return source.precision - source.scale + carry_digit_count > call.type.precision - call.type.scale;
}

// If `call` equates a value with a literal whose cast to DECIMAL overflows, as IN can, returns that value.
ExpressionPtr FindOverflowingCandidateOperand(const Expression& call) {
  for (size_t index = 0; call.function_name == "=" && index < 2; ++index) {
    const Expression& candidate = *call.arguments[index];
    if (IsDecimal(candidate) && candidate.function_name == "CAST" && IsLiteral(*candidate.arguments[0]))
      return call.arguments[1 - index];
  }
  return nullptr;
}

// Whether `value` is the divisor in the sample variance of a NOT NULL DECIMAL. See MarkNotNullVariance.
bool IsNotNullVarianceDivisor(const Expression& value) {
  if (value.function_name != "CASE") return false;
  const Expression& result = *value.arguments[1];
  return IsLiteral(result) && result.literal.IsNull() && result.type.kind == TypeKind::kBigInt &&
         result.constraints.is_not_null;
}

// What the consumer of a value does with the NULL of an overflow.
enum class NullUse {
  kStored,      // It is written to a row in the value's own type.
  kKept,        // Flink handles it like any NULL.
  kCondition,   // As kKept, but Flink simplifies the tests for NULL.
  kSimplified,  // As kLost for a NOT NULL DECIMAL, whose predicate Flink rewrites by two-valued logic.
  kLost,
};

class OverflowGuard {
 public:
  // Unless `may_change_values`, the result only fails for more rows.
  OverflowGuard(const ColumnFacts& columns, bool may_change_values)
      : columns_(columns), may_change_values_(may_change_values) {}

  ValueFacts DeriveFacts(const ExpressionPtr& value) {
    if (IsColumn(*value)) return columns_.at(value->column_index);
    if (IsLiteral(*value)) return {!value->literal.IsNull()};
    if (const auto entry = facts_.find(value.get()); entry != facts_.end()) return entry->second;
    const std::string& name = value->function_name;
    ValueFacts facts{value->is_not_null || value->constraints.is_not_null,
                     IsDecimal(*value) && CanExceedPrecision(*value)};
    // An implicit call has no constraints.
    if (name == "REQUIRE_NOT_NULL" || name == "$REQUIRE_SAME" || (name == "CAST" && !value->is_explicit_conversion))
      facts.is_declared_not_null = DeriveFacts(value->arguments[0]).is_declared_not_null;
    for (size_t index = 0; index < value->arguments.size(); ++index) {
      facts.may_overflow |= PassesNull(*value, index) && DeriveFacts(value->arguments[index]).may_overflow;
    }
    facts.is_not_null_variance = IsNotNullVariance(*value);
    return facts_[value.get()] = facts;
  }

  ExpressionPtr GuardValue(const ExpressionPtr& value, NullUse use) {
    if (value->function_name.ends_with(" NULL") && DeriveFacts(value->arguments[0]).is_not_null_variance)
      return RemoveNullTest(value);
    const ValueFacts facts = DeriveFacts(value);
    if (use == NullUse::kSimplified && IsDecimal(*value) && facts.is_declared_not_null) use = NullUse::kLost;
    if (value->function_name == "REQUIRE_NOT_NULL")
      return ReplaceArguments(value, {GuardValue(value->arguments[0], NullUse::kKept)});
    if (use == NullUse::kStored && value->constraints.is_not_null && HasPlaceholder(value->type)) use = NullUse::kLost;
    const bool is_required = use == NullUse::kLost && IsDecimal(*value);
    ExpressionPtr result = GuardArguments(value, is_required ? NullUse::kKept : use);
    if (!facts.may_overflow) return result;
    if (const ExpressionPtr& fallback = value->omitted_fallback; fallback && IsDecimal(*value)) {
      if (!may_change_values_ || fallback->literal.IsNull()) return RequireNoOverflow(result);
      auto nullable = std::make_shared<Expression>(*result);
      nullable->is_not_null = false;
      return MakeCall("IFNULL", {nullable, fallback});
    }
    return is_required ? RequireNoOverflow(result) : result;
  }

 private:
  bool IsDeclaredNotNull(const ExpressionPtr& value) {
    return value->is_not_null || value->constraints.is_not_null || DeriveFacts(value).is_declared_not_null;
  }

  // Whether `condition` can be NULL because of an overflow other than that of a candidate, which forms no range.
  bool HasOperandOverflow(const ExpressionPtr& condition) {
    if (condition->function_name == "AND" || condition->function_name == "OR")
      return std::ranges::any_of(condition->arguments, [&](const auto& term) { return HasOperandOverflow(term); });
    const ExpressionPtr operand = FindOverflowingCandidateOperand(*condition);
    return DeriveFacts(operand ? operand : condition).may_overflow;
  }

  bool IsNotNullVariance(const Expression& call) {
    static const std::set<std::string_view> kStrictFunctions = {
        "+", "-", "*", "/", "ABS", "CAST", "NEGATE", "POWER", "ROUND", "REQUIRE_NOT_NULL", "$REQUIRE_SAME"};
    if (IsNotNullVarianceDivisor(call.function_name == "/" ? *call.arguments[1] : call)) return true;
    const auto is_variance = [&](const ExpressionPtr& value) { return DeriveFacts(value).is_not_null_variance; };
    const auto is_not_null = [&](const ExpressionPtr& value) { return is_variance(value) || IsDeclaredNotNull(value); };
    return kStrictFunctions.contains(call.function_name) && std::ranges::any_of(call.arguments, is_variance) &&
           std::ranges::all_of(call.arguments, is_not_null);
  }

  ExpressionPtr RemoveNullTest(const ExpressionPtr& test) const {
    ExpressionPtr result = MakeLiteral({test->function_name == "IS NOT NULL"}, test->type);
    if (may_change_values_) return result;
    return MakeAgreementCheck({test, result}, CheckKind::kVarianceNullTest);
  }

  // Whether Flink's result is NULL if the argument at `index` is, at least for some rows.
  static bool PassesNull(const Expression& call, size_t index) {
    const std::string& name = call.function_name;
    if (name == "COALESCE" || name == "IFNULL") return index == (call.overlooks_null ? 0 : 1);
    return !name.starts_with("IS ") && name != "CONCAT_WS" && !EmbedsRawJson(name) && !call.type.IsNested() &&
           !IsCaseCondition(call, index);
  }

  static ExpressionPtr ReplaceArguments(const ExpressionPtr& call, Expressions arguments) {
    if (arguments == call->arguments) return call;
    auto copy = std::make_shared<Expression>(*call);
    copy->arguments = std::move(arguments);
    return copy;
  }

  // Whether Flink's planner may negate the argument at `index`, or reduce `call` to a constant or to that argument.
  bool MayRewritePredicate(const Expression& call, size_t index, NullUse use) {
    const std::string& name = call.function_name;
    if (IsCaseCondition(call, index)) return is_in_predicate_;
    if (name == "IS TRUE" || name == "IS FALSE") return use != NullUse::kCondition;
    if (name == "IS NOT TRUE" || name == "IS NOT FALSE") return true;
    if (use == NullUse::kLost) return false;
    const auto may_overflow = [&](const ExpressionPtr& operand) {
      return use == NullUse::kCondition ? HasOperandOverflow(operand) : DeriveFacts(operand).may_overflow;
    };
    const bool merges_ranges = name == "OR" || (name == "AND" && use != NullUse::kCondition);
    return name == "LIKE" || (merges_ranges && may_overflow(call.arguments[index]) &&
                              std::ranges::count_if(call.arguments, may_overflow) > 1);
  }

  NullUse ClassifyArgument(const Expression& call, size_t index, NullUse use) {
    using enum NullUse;
    const std::string& name = call.function_name;
    const ExpressionPtr& argument = call.arguments[index];
    if (TestsNull(call)) {
      // Flink leaves only a direct test of a call as it is, and one whose call it cannot simplify.
      const bool is_simplified = use == kCondition || use == kSimplified || call.overlooks_null ||
                                 IsColumn(*argument) || argument->function_name == "REQUIRE_NOT_NULL";
      return is_simplified && DeriveFacts(argument).is_declared_not_null ? kLost : kKept;
    }
    if (MayRewritePredicate(call, index, use)) return kSimplified;
    if (IsCaseCondition(call, index) || name.starts_with("IS ")) return kCondition;
    if (name == "ARRAY" || name == "ROW") return kStored;
    if (name == "COALESCE" && call.overlooks_null && index == 0) return kLost;
    if (!PassesNull(call, index)) return kKept;
    // These checks and the rebuilt connectives have no constraints.
    const bool is_transparent = name.starts_with('$') || name == "AND" || name == "OR" || name == "NOT" ||
                                (call.type.kind == TypeKind::kString && (name == "CASE" || name == "COALESCE"));
    return use == kStored && !is_transparent ? kKept : use;
  }

  ExpressionPtr GuardFallback(const ExpressionPtr& first, const ExpressionPtr& fallback) {
    if (!DeriveFacts(fallback).may_overflow) return GuardValue(fallback, NullUse::kKept);
    return MakeCall("CASE", {MakeCall("IS NULL", {first}), GuardValue(fallback, NullUse::kLost),
                             GuardValue(fallback, NullUse::kKept)});
  }

  ExpressionPtr GuardArguments(const ExpressionPtr& call, NullUse use) {
    Expressions arguments = call->arguments;
    if (call->function_name == "COALESCE" && call->overlooks_null && may_change_values_ && IsDecimal(*call) &&
        DeriveFacts(arguments[0]).may_overflow) {
      return GuardValue(arguments[0], use);
    }
    const bool was_in_predicate =
        std::exchange(is_in_predicate_, is_in_predicate_ || call->type.kind == TypeKind::kBoolean);
    for (size_t index = 0; index < arguments.size(); ++index) {
      const NullUse argument_use = ClassifyArgument(*call, index, use);
      const bool is_fallback = index == 1 && (call->function_name == "COALESCE" || call->function_name == "IFNULL");
      arguments[index] = is_fallback && argument_use == NullUse::kLost ? GuardFallback(arguments[0], arguments[1])
                                                                       : GuardValue(arguments[index], argument_use);
    }
    is_in_predicate_ = was_in_predicate;
    // In the expansion of IS DISTINCT FROM, the test of the first operand must not skip the guard of the second.
    if (call->function_name == "AND" && arguments.size() == 2 &&
        (IsLiteral(*arguments[0]) || arguments[0]->function_name == "IS NULL") &&
        arguments[1]->function_name == "IS NULL" && arguments[1] != call->arguments[1]) {
      std::swap(arguments[0], arguments[1]);
    }
    return ReplaceArguments(call, std::move(arguments));
  }

  const ColumnFacts& columns_;
  bool may_change_values_;
  bool is_in_predicate_ = false;  // The call of GuardArguments, or one around it, is a BOOLEAN.
  std::map<const Expression*, ValueFacts> facts_;
};

// Below a stateful operator, a new guard becomes one of CalcNode::checks.
ColumnFacts GuardCalc(CalcNode& calc, const ColumnFacts& input_facts, bool feeds_state) {
  calc.checks.clear();
  OverflowGuard guard(input_facts, /*may_change_values=*/!feeds_state);
  const auto apply_guard = [&](ExpressionPtr& value, NullUse use, const ExpressionPtr& filter) {
    const ExpressionPtr guarded = guard.GuardValue(value, use);
    if (guarded == value) return;
    if (!feeds_state) value = guarded;
    if (ToString(*guarded) == ToString(*value)) return;
    calc.checks.push_back(filter ? MakeCall("CASE", {filter, guarded}) : guarded);
  };
  if (calc.filter) apply_guard(calc.filter, NullUse::kCondition, nullptr);
  ColumnFacts facts;
  for (ExpressionPtr& projection : calc.projections) {
    facts.push_back(guard.DeriveFacts(projection));
    apply_guard(projection, NullUse::kStored, calc.filter);
  }
  return facts;
}

ValueFacts DeriveAggregateFacts(const AggregateCall& call, const Schema& input, const ColumnFacts& input_facts) {
  if (call.function == AggregateFunction::kCount) return {true};
  // No group is large enough to overflow a sum of narrower values.
  constexpr int kMaxSafePrecision = 22;
  const bool is_extremum = call.function == AggregateFunction::kMin || call.function == AggregateFunction::kMax;
  ValueFacts facts = input_facts[call.argument_column];
  if (call.filter_column >= 0) facts.MakeNullable();
  facts.may_overflow |= !is_extremum && input[call.argument_column].type.precision > kMaxSafePrecision;
  return facts;
}

// Returns the facts of the first columns of `node`, which is no Calc, from those of its concatenated inputs.
template <typename Operation>
ColumnFacts DeriveColumnFacts(const Operation& operation, const LogicalNode& node, ColumnFacts facts) {
  if constexpr (std::is_same_v<Operation, UnionNode>) {
    for (size_t index = node.schema.size(); index < facts.size(); ++index) {
      facts[index % node.schema.size()].is_declared_not_null &= facts[index].is_declared_not_null;
      facts[index % node.schema.size()].is_not_null_variance &=
          facts[index].is_not_null_variance || facts[index].is_declared_not_null;
      facts[index % node.schema.size()].may_overflow |= facts[index].may_overflow;
    }
  } else if constexpr (requires { operation.aggregates; }) {
    const ColumnFacts input_facts = facts;
    if constexpr (!std::is_same_v<Operation, OverAggregateNode>) {
      facts.clear();
      for (const int column : operation.key_columns) facts.push_back(input_facts[column]);
    }
    for (const AggregateCall& call : operation.aggregates)
      facts.push_back(DeriveAggregateFacts(call, node.inputs[0]->schema, input_facts));
  } else if constexpr (requires { operation.condition; }) {
    for (size_t index = 0; index < facts.size(); ++index) {
      const JoinType type = operation.condition.type;
      if (index < node.inputs[0]->schema.size() ? PadsLeftSide(type) : PadsRightSide(type)) facts[index].MakeNullable();
    }
  }
  return facts;
}

// A join evaluates no checks, and a guard in its condition would rename its state.
bool NeedsGuard(const JoinCondition& join, const ColumnFacts& input_facts) {
  if (!join.residual) return false;
  OverflowGuard guard(input_facts, /*may_change_values=*/false);
  return ToString(*guard.GuardValue(join.residual, NullUse::kCondition)) != ToString(*join.residual);
}

// Appends the facts of the output columns to `output_facts`.
LogicalNodePtr GuardNodeOverflows(const LogicalNodePtr& root, bool feeds_state, ColumnFacts& output_facts,
                                  std::vector<Refusal>& refusals) {
  auto node = std::make_shared<LogicalNode>(*root);
  auto* calc = std::get_if<CalcNode>(&node->operation);
  const bool is_operator = calc == nullptr && !std::holds_alternative<UnionNode>(node->operation);
  ColumnFacts facts;
  for (LogicalNodePtr& input : node->inputs)
    input = GuardNodeOverflows(input, feeds_state || is_operator, facts, refusals);
  if (const JoinCondition* join = FindJoinCondition(*node); join != nullptr && NeedsGuard(*join, facts)) {
    refusals.push_back({node->location,
                        "the condition of this join tests, replaces or negates a NOT NULL DECIMAL that can overflow, "
                        "whose NULL Flink's optimizer overlooks; compute that value with TRY_CAST, or with a precision "
                        "that cannot overflow"});
  }
  facts = calc != nullptr
              ? GuardCalc(*calc, facts, feeds_state)
              : std::visit([&](const auto& operation) { return DeriveColumnFacts(operation, *node, facts); },
                           node->operation);
  facts.resize(node->schema.size());
  std::ranges::copy(facts, std::back_inserter(output_facts));
  return node;
}

}  // namespace

LogicalNodePtr GuardResultOverflows(const LogicalNodePtr& root) {
  ColumnFacts facts;
  std::vector<Refusal> refusals;
  return GuardNodeOverflows(root, /*feeds_state=*/false, facts, refusals);
}

std::vector<Refusal> FindUnguardedJoinOverflows(const LogicalNodePtr& root) {
  ColumnFacts facts;
  std::vector<Refusal> refusals;
  GuardNodeOverflows(root, /*feeds_state=*/false, facts, refusals);
  return refusals;
}

}  // namespace lockstep
