#include "sql/planner/aggregate_forms.h"

#include <algorithm>
#include <set>

#include "expression/numeric_conversion.h"
#include "types/decimal.h"

namespace lockstep {
namespace {

bool TriggersRewrite(const AggregateTerm& term) {
  return term.function == AggregateFunction::kSum || term.function == AggregateFunction::kAvg;
}

bool DependsOnForm(const AggregateTerm& term);

// Bounds the digits before the decimal point of a number. A SUM counts as one of its summands, so that the bound of a
// sum of sums depends on the total row count.
class DigitEstimator {
 public:
  // `value` reads the columns of `input`.
  int EstimateDigits(const Expression& value, const Relation& input) {
    static const std::set<std::string_view> kBoundedByArguments = {"CASE",   "CAST",  "COALESCE", "GREATEST",
                                                                   "IFNULL", "LEAST", "ROUND",    "TRUNCATE"};
    if (!value.type.IsInteger() && value.type.kind != TypeKind::kDecimal) return kMaxDecimalPrecision;
    const DataType type = ToDecimalType(value.type);
    const int declared_count = type.precision - type.scale;
    if (--remaining_steps_ < 0) return declared_count;
    if (IsColumn(value)) return std::min(declared_count, EstimateColumnDigits(input, value.column_index));
    const bool is_product = value.function_name == "*";
    if (!is_product && !kBoundedByArguments.contains(value.function_name)) return declared_count;
    int digit_count = 0;
    for (const ExpressionPtr& argument : value.arguments) {
      if (argument->type.kind == TypeKind::kBoolean) continue;
      const int argument_count = IsZeroOrNull(argument) ? 0 : EstimateDigits(*argument, input);
      digit_count = is_product ? digit_count + argument_count : std::max(digit_count, argument_count);
    }
    return std::min(declared_count, digit_count);
  }

 private:
  static bool IsZeroOrNull(const ExpressionPtr& value) {
    const auto* decimal = std::get_if<Int128>(&value->literal.data);
    return IsLiteral(*value) && (value->literal.IsNull() || (decimal != nullptr && *decimal == 0));
  }

  int EstimateColumnDigits(const Relation& relation, int column) {
    const RelationOperation& operation = relation.operation;
    if (const auto* project = std::get_if<ProjectRelation>(&operation))
      return EstimateDigits(*project->expressions.at(column), *relation.inputs[0]);
    if (const auto* aggregate = std::get_if<AggregateRelation>(&operation)) {
      const auto index = column - std::ssize(aggregate->keys);
      if (index < 0 || aggregate->terms.at(index).function != AggregateFunction::kSum) return kMaxDecimalPrecision;
      return EstimateDigits(*aggregate->terms[index].argument, *relation.inputs[0]);
    }
    if (std::holds_alternative<UnionRelation>(operation)) return kMaxDecimalPrecision;
    // The other operators begin with the columns of their inputs.
    for (const RelationPtr& input : relation.inputs) {
      if (column < input->column_count()) return EstimateDigits(*input->MakeReference(column), *input);
      column -= input->column_count();
    }
    return kMaxDecimalPrecision;
  }

  int remaining_steps_ = 1000;  // Nested views can expand exponentially.
};

// Whether `term` needs Flink's nullability instead of the one in saved plans. The forms of a DECIMAL sum differ only
// after an overflow, which takes over 10^8 of the largest values of kMaxSummandPrecision digits.
bool NeedsExactNullability(const AggregateTerm& term, const Relation& input, WideSumNullability wide_sums) {
  constexpr int kMaxSummandPrecision = 30;
  if (!DependsOnForm(term)) return false;
  const DataType& type = term.argument->type;
  if (term.function != AggregateFunction::kSum || term.is_rewritten || type.kind != TypeKind::kDecimal) return true;
  return wide_sums == WideSumNullability::kExact &&
         DigitEstimator().EstimateDigits(*term.argument, input) + type.scale > kMaxSummandPrecision;
}

// Applies the rewrite once.
class TermReducer {
 public:
  TermReducer(const AggregateRelation& aggregate, const Relation& input, FormPurpose purpose,
              WideSumNullability wide_sums)
      : input_(input),
        wide_sums_(wide_sums),
        has_exact_cost_(purpose == FormPurpose::kCostEstimate && wide_sums != WideSumNullability::kSavedInCosts &&
                        std::ranges::any_of(aggregate.terms, [&](const AggregateTerm& term) {
                          return NeedsExactNullability(term, input, wide_sums);
                        })) {
    for (const ExpressionPtr& key : aggregate.keys) {
      if (aggregate.expanded_key_count == 0) key_indexes_.emplace(ToString(*key), replacements_.size());
      replacements_.push_back(MakeColumnReference(static_cast<int>(replacements_.size()), key->type));
    }
    key_count_ = static_cast<int>(aggregate.keys.size());
  }

  AggregateForm Reduce(const AggregateForm& form, SqlLocation location) {
    for (const AggregateTerm& term : form.terms) {
      replacements_.push_back(AttachLocation(term.location, [&] { return ReduceTerm(term); }));
    }
    Expressions outputs;
    for (const ExpressionPtr& output : form.outputs)
      outputs.push_back(SubstituteColumns(output, replacements_, location));
    return {std::move(terms_), std::move(outputs)};
  }

 private:
  // `argument` is that of `term`, or its square. Flink's nullability matters only if the form can change a value.
  bool IsArgumentNotNull(const AggregateTerm& term, const Expression& argument) const {
    const bool is_not_null = IsNotNull(argument, input_.columns);
    return has_exact_cost_ || NeedsExactNullability(term, input_, wide_sums_)
               ? term.is_argument_not_null.value_or(is_not_null)
               : is_not_null;
  }

  ExpressionPtr ReduceTerm(const AggregateTerm& term) {
    using enum AggregateFunction;
    if (term.variance) return ReduceVariance(term);
    if (term.function == kSum) {
      ExpressionPtr sum = AddCall(term, kSumZero, term.argument);
      if (!term.filter && IsArgumentNotNull(term, *term.argument)) return sum;
      return MakeNullForCount(AddCall(term, kCount, term.argument), 0, sum);
    }
    if (term.function != kCount && term.function != kSumZero && term.function != kListAgg && !term.filter) {
      const auto key = key_indexes_.find(ToString(*term.argument));
      if (key != key_indexes_.end()) return MakeCast(replacements_[key->second], term.InferType());
    }
    if (term.function != kAvg) return AddCall(term, term.function, term.argument);
    const ExpressionPtr sum = MakeCast(AddCall(term, kSum, term.argument), term.InferType());
    return MakeCast(MakeCall("/", {sum, AddCall(term, kCount, term.argument)}), term.InferType());
  }

  ExpressionPtr ReduceVariance(const AggregateTerm& term) {
    const DataType type = term.InferType();
    const ExpressionPtr value = MakeCast(term.argument, type);
    const ExpressionPtr square_sum = AddCall(term, AggregateFunction::kSum, MakeCall("*", {value, value}));
    const ExpressionPtr sum = MakeCast(AddCall(term, AggregateFunction::kSum, term.argument), type);
    const ExpressionPtr count = AddCall(term, AggregateFunction::kCount, term.argument);
    const ExpressionPtr deviation = MakeCall("-", {square_sum, MakeCall("/", {MakeCall("*", {sum, sum}), count})});
    const ExpressionPtr divisor =
        term.variance->is_sample ? MakeNullForCount(count, 1, MakeCall("-", {count, MakeBigIntLiteral(1)})) : count;
    ExpressionPtr result = MakeCall("/", {deviation, divisor});
    if (term.variance->is_standard_deviation) {
      result = MakeCall("POWER", {result, MakeLiteral({Int128{5}}, {TypeKind::kDecimal, 2, 1})});
    }
    return MakeCast(result, type);
  }

  // Returns the column of a call that has the FILTER and DISTINCT of `term`.
  ExpressionPtr AddCall(AggregateTerm term, AggregateFunction function, const ExpressionPtr& argument) {
    const bool counts_every_row =
        function == AggregateFunction::kCount && argument && !term.is_distinct && IsArgumentNotNull(term, *argument);
    term.is_rewritten |= term.function != function;
    term.function = function;
    term.variance.reset();
    term.argument = counts_every_row ? nullptr : argument;
    const auto [entry, is_new] = term_indexes_.emplace(term.ComputeIdentity(), terms_.size());
    if (is_new) terms_.push_back(term);
    return MakeColumnReference(key_count_ + entry->second, term.InferType());
  }

  const Relation& input_;
  WideSumNullability wide_sums_;
  bool has_exact_cost_;
  int key_count_ = 0;
  std::map<std::string, int> key_indexes_;
  Expressions replacements_;  // For the columns of the previous form.
  std::vector<AggregateTerm> terms_;
  std::map<std::string, int> term_indexes_;
};

bool DependsOnForm(const AggregateTerm& term) {
  // No group is large enough to overflow a sum of such values, and both forms of their average round alike.
  constexpr int kMaxSafePrecision = 18;
  constexpr int kMaxSafeScale = 6;
  if (!TriggersRewrite(term)) return false;
  const DataType& type = term.argument->type;
  if (type.IsFloatingPoint()) return true;
  const bool is_sum = term.function == AggregateFunction::kSum;
  if (type.IsInteger()) return !is_sum && !term.variance && type.kind != TypeKind::kBigInt;
  return term.variance || type.precision > kMaxSafePrecision || (!is_sum && type.scale > kMaxSafeScale);
}

// Returns `output`, which reads the keys and `terms`, over the keys and the terms of `target`, to which it appends.
ExpressionPtr ImportOutput(const ExpressionPtr& output, const std::vector<AggregateTerm>& terms, int key_count,
                           AggregateForm& target) {
  return RenumberColumns(output, [&](int column) {
    if (column < key_count) return column;
    const AggregateTerm& term = terms[column - key_count];
    const auto index =
        std::ranges::find(target.terms, term.ComputeIdentity(), &AggregateTerm::ComputeIdentity) - target.terms.begin();
    if (index == std::ssize(target.terms)) target.terms.push_back(term);
    return key_count + static_cast<int>(index);
  });
}

// Checks inside a cast or root that all `candidates` share, because that can fail for a value of only one of them.
ExpressionPtr RequireSameValue(Expressions candidates) {
  Expression call = *candidates[0];
  const auto has_same_call = [&](const ExpressionPtr& other) {
    return other->function_name == call.function_name && other->arguments[0]->type == call.arguments[0]->type;
  };
  if ((call.function_name != "CAST" && call.function_name != "POWER") ||
      !std::ranges::all_of(candidates, has_same_call)) {
    return MakeAgreementCheck(candidates, CheckKind::kAggregateForm);
  }
  for (ExpressionPtr& candidate : candidates) candidate = ExpressionPtr(candidate->arguments[0]);
  call.arguments[0] = RequireSameValue(std::move(candidates));
  return std::make_shared<Expression>(std::move(call));
}

}  // namespace

std::vector<AggregateForm> ListAggregateForms(const Relation& relation, FormPurpose purpose,
                                              WideSumNullability wide_sums) {
  const auto& aggregate = std::get<AggregateRelation>(relation.operation);
  Expressions outputs = MakeIdentityProjection(relation).expressions;
  outputs.resize(aggregate.keys.size() + aggregate.terms.size());
  std::vector<AggregateForm> forms = {{aggregate.terms, std::move(outputs)}};
  while (std::ranges::any_of(forms.back().terms, TriggersRewrite)) {
    forms.push_back(
        TermReducer(aggregate, *relation.inputs[0], purpose, wide_sums).Reduce(forms.back(), relation.location));
  }
  return forms;
}

AggregateForm CombineAggregateForms(const AggregateRelation& aggregate, const std::vector<AggregateForm>& candidates) {
  const auto key_count = static_cast<int>(aggregate.keys.size());
  AggregateForm result = candidates.at(0);
  for (size_t index = 0; index < aggregate.terms.size(); ++index) {
    if (!DependsOnForm(aggregate.terms[index])) continue;
    ExpressionSet values;
    for (const AggregateForm& form : candidates) {
      values.FindOrAdd(ImportOutput(form.outputs[key_count + index], form.terms, key_count, result));
    }
    result.outputs[key_count + index] = RequireSameValue(values.expressions());
  }
  return result;
}

}  // namespace lockstep
