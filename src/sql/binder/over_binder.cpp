#include "sql/binder/over_binder.h"

#include "expression/zone_conversion.h"
#include "sql/binder/aggregate_binder.h"
#include "sql/binder/cast_literals.h"
#include "sql/binder/constraint_inference.h"
#include "sql/binder/window_binder.h"
#include "sql/relation/aggregate_term.h"

namespace lockstep {
namespace {

using enum AggregateFunction;

int64_t BindRowCount(const SyntaxExpression& syntax, const ExpressionBinder& binder) {
  constexpr int64_t kMaxCount = std::numeric_limits<int32_t>::max() - 1;
  const ExpressionPtr count = binder.Bind(syntax);
  const Value value = EvaluateConstant(count, syntax.location);
  if (!count->type.IsInteger() || value.IsNull() || value.Get<int64_t>() < 0 || value.Get<int64_t>() > kMaxCount) {
    throw PlanError(syntax.location, "expected a number of rows from 0 to {}", kMaxCount);
  }
  return value.Get<int64_t>();
}

OverFrame BindFrame(const FrameClause& frame, const ExpressionBinder& binder) {
  if (!frame.preceding) return {frame.is_rows};
  if (frame.is_rows) return {true, BindRowCount(*frame.preceding, binder)};
  const int64_t duration = BindDuration(*frame.preceding, binder);
  if (duration < 0)
    throw PlanError(frame.preceding->location, "the interval must not be negative, but is {} ms", duration);
  return {false, duration};
}

void ValidateRetraction(const AggregateTerm& term, const std::string& name) {
  if (term.function != kFirstValue && term.function != kLastValue && term.function != kListAgg) return;
  if (term.is_distinct) {
    throw PlanError(
        term.location,
        "{}(DISTINCT ...) needs an unbounded frame: in a bounded one, Flink's order of the values depends on "
        "rows that have left it; apply ARRAY_DISTINCT to ARRAY_AGG",
        name);
  }
  const DataType& type = term.argument->type;
  if (type.IsNested() || type.kind == TypeKind::kBytes) {
    throw PlanError(term.location,
                    "{} of {} needs an unbounded frame: Flink can keep such a value after its row has left "
                    "a bounded one",
                    name, type.ToString());
  }
}

}  // namespace

ExpressionPtr OverBinder::BindCall(const SyntaxExpression& call) {
  const std::string& name = call.function_name;
  if (name == "LEAD")
    throw PlanError(call.location, "as in Flink, LEAD cannot read the later rows of a stream; use LAG");
  if (!IsAggregateCall(call)) {
    throw PlanError(call.location, "{} with OVER is not supported; OVER takes an aggregate function, LAG or ROW_NUMBER",
                    name);
  }
  if (call.filter) {
    throw PlanError(call.location, "as in Flink, {} with OVER takes no FILTER; write a CASE in its argument", name);
  }
  const OverClause& window = ResolveWindow(call);
  BindWindow(window, call.location);
  if (name == "LAG") {
    if (window.frame) throw PlanError(call.location, "the window of LAG takes no ROWS or RANGE");
    return AttachLocation(call.location, [&] { return BindLag(call); });
  }
  const AggregateTerm term = BindAggregateCall(call, binder_);
  if (relation_->frame.preceding) ValidateRetraction(term, name);
  return AttachConstraints(AttachLocation(call.location, [&] { return ExpandAggregate(term); }),
                           InferAggregateConstraints(term, /*may_be_empty=*/relation_->frame.preceding.has_value()));
}

const OverClause& OverBinder::ResolveWindow(const SyntaxExpression& call) const {
  const OverClause& clause = *call.over;
  if (!clause.name) return clause;
  const auto window = select_.windows.find(clause.name->text);
  if (window == select_.windows.end()) {
    throw PlanError(clause.name->location, "the WINDOW clause has no window '{}'", clause.name->text);
  }
  return window->second;
}

void OverBinder::BindWindow(const OverClause& window, SqlLocation location) {
  if (window.sort_keys.size() != 1 || window.sort_keys[0].is_descending) {
    throw PlanError(location, "an aggregate with OVER must be ordered by an ascending event time, and by nothing else");
  }
  OverRelation over{binder_.BindAll(window.partition_keys), binder_.Bind(*window.sort_keys[0].expression),
                    BindFrame(window.frame.value_or(FrameClause{}), binder_)};
  std::string identity = ToString(*over.time);
  for (const ExpressionPtr& key : over.keys) identity += "," + ToString(*key);
  if (!relation_) {
    relation_ = std::move(over);
    window_identity_ = std::move(identity);
    location_ = location;
  } else if (identity != window_identity_ || over.frame != relation_->frame) {
    throw PlanError(location,
                    "as in Flink, all aggregates with OVER in a SELECT need the same window; move this one into "
                    "a subquery");
  }
}

ExpressionPtr OverBinder::BindLag(const SyntaxExpression& call) {
  const SyntaxExpressions& arguments = call.arguments;
  if (arguments.empty() || arguments.size() > 3 || call.is_distinct) {
    throw PlanError("LAG takes a value, an optional offset and an optional default, and no DISTINCT");
  }
  const ExpressionPtr value = binder_.Bind(*arguments[0]);
  if (value->type.kind == TypeKind::kNull) throw PlanError("LAG does not accept an untyped NULL");
  const int64_t offset = arguments.size() > 1 ? BindRowCount(*arguments[1], binder_) : 1;
  ExpressionPtr lag = AddTerm({.lag_offset = offset}, kLastValue, value);
  TypeConstraints constraints =
      InferAggregateConstraints({.function = kLastValue, .argument = value}, /*may_be_empty=*/true);
  if (arguments.size() < 3) return AttachConstraints(lag, constraints);

  ExpressionPtr fallback = ReduceComputedFloat(binder_.Bind(*arguments[2]));
  constraints.is_not_null = fallback->constraints.is_not_null;
  constraints.is_length_enforced &=
      fallback->constraints.is_untyped_null ||
      (fallback->constraints.is_length_enforced && fallback->constraints.length.FitsInto(constraints.length));
  const bool is_not_null = constraints.is_not_null && fallback->is_not_null;
  if (constraints.is_not_null && !is_not_null && !value->constraints.is_not_null) {
    throw PlanError(
        "with a NOT NULL default, Flink's LAG returns a placeholder such as -1 for a NULL value; write "
        "TRY_CAST(default AS {})",
        value->type.ToString());
  }
  // Flink reads the digits of a DECIMAL default in the scale of the value, and a timestamp in UTC.
  const bool has_other_scale = fallback->type.kind == TypeKind::kDecimal && value->type.kind == TypeKind::kDecimal &&
                               fallback->type.scale != value->type.scale;
  if (has_other_scale || NeedsZoneConversion(fallback->type, value->type, binder_.time_zone()) ||
      !CanCastImplicitly(fallback->type, value->type)) {
    throw PlanError("the default of LAG is {}; cast it to {}", fallback->type.ToString(), value->type.ToString());
  }
  fallback = MakeCast(fallback, value->type, binder_.time_zone());
  if (!IsLiteral(*fallback)) fallback = AddTerm({.lag_offset = 0}, kLastValue, fallback);
  const ExpressionPtr has_row = MakeCall(">", {AddTerm({}, kCount, nullptr), MakeBigIntLiteral(offset)});
  lag = MakeCall("CASE", {has_row, lag, fallback});
  if (!is_not_null || value->is_not_null) return AttachConstraints(lag, constraints);
  lag = MakeAgreementCheck({lag, MakeCall("COALESCE", {lag, fallback})}, CheckKind::kLagPlaceholder);
  return AttachConstraints(lag, constraints);
}

ExpressionPtr OverBinder::ExpandAggregate(const AggregateTerm& term) {
  if (term.variance) return ExpandVariance(term);
  if (term.function == kSum) return ExpandSum(term, term.argument);
  if (term.function != kAvg) return AddTerm(term, term.function, term.argument);
  const ExpressionPtr sum = MakeCast(ExpandSum(term, term.argument), term.InferType());
  return MakeCast(MakeCall("/", {sum, AddTerm(term, kCount, term.argument)}), term.InferType());
}

// Flink starts a sum at 0 unless it knows that the frame has a value.
ExpressionPtr OverBinder::ExpandSum(const AggregateTerm& term, const ExpressionPtr& argument) {
  // The two sums differ only for -0.0, which is no square.
  const bool may_be_negative_zero = argument->type.IsFloatingPoint() && !term.variance;
  const bool is_not_null = may_be_negative_zero ? argument->constraints.is_not_null : argument->is_not_null;
  const ExpressionPtr sum = AddTerm(term, is_not_null && !relation_->frame.preceding ? kSum : kSumZero, argument);
  return MakeNullForCount(AddTerm(term, kCount, argument), 0, sum);
}

ExpressionPtr OverBinder::ExpandVariance(const AggregateTerm& term) {
  const bool is_unbounded_sample = term.variance->is_sample && !relation_->frame.preceding;
  if (is_unbounded_sample && !select_.grouping_sets.empty()) {
    throw PlanError("a sample variance over an unbounded frame is not supported beside GROUP BY; group in a subquery");
  }
  if (is_unbounded_sample && term.argument->constraints.is_not_null) {
    throw PlanError(
        "Flink computes wrong values from the sample variance of a NOT NULL argument for a frame of one row; "
        "use a nullable argument, such as TRY_CAST(argument AS {})",
        term.argument->type.ToString());
  }
  const DataType type = term.InferType();
  const ExpressionPtr value = MakeCast(term.argument, type);
  const ExpressionPtr square_sum = ExpandSum(term, MakeCall("*", {value, value}));
  const ExpressionPtr sum = ExpandSum(term, value);
  const ExpressionPtr count = AddTerm(term, kCount, value);
  const ExpressionPtr deviation =
      MakeCall("-", {square_sum, MakeCall("/", {MakeCall("*", {sum, sum}), MakeCast(count, type)})});
  const ExpressionPtr divisor = term.variance->is_sample
                                    ? MakeNullForCount(count, 1, MakeCall("-", {count, MakeBigIntLiteral(1)}))
                                    : MakeCast(count, type);
  const ExpressionPtr variance = MakeCast(MakeCall("/", {deviation, divisor}), type);
  return term.variance->is_standard_deviation ? MakeCast(MakeSquareRoot(variance), type) : variance;
}

// Returns the column of a call that has the other properties of `term`.
ExpressionPtr OverBinder::AddTerm(AggregateTerm term, AggregateFunction function, const ExpressionPtr& argument) {
  term.function = function;
  term.variance.reset();
  term.argument = argument;
  const auto [entry, is_new] = term_indexes_.emplace(term.ComputeIdentity(), relation_->terms.size());
  if (is_new) relation_->terms.push_back(term);
  return MakeColumnReference(kFirstTermColumn + entry->second, term.InferType());
}

}  // namespace lockstep
