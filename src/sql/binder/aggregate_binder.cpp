#include "sql/binder/aggregate_binder.h"

#include <set>

#include "sql/binder/cast_literals.h"
#include "sql/relation/number_text_casts.h"

namespace lockstep {
namespace {

const std::map<std::string_view, AggregateTerm>& GetAggregatePrototypes() {
  using enum AggregateFunction;
  static const std::map<std::string_view, AggregateTerm> kPrototypes = {
      {"COUNT", {kCount}},
      {"SUM", {kSum}},
      {"$SUM0", {kSumZero}},
      {"AVG", {kAvg}},
      {"MIN", {kMin}},
      {"MAX", {kMax}},
      {"FIRST_VALUE", {kFirstValue}},
      {"LAST_VALUE", {kLastValue}},
      {"LISTAGG", {kListAgg}},
      {"ARRAY_AGG", {.function = kListAgg, .array_form = ArrayForm::kRespectsNulls}},
      {"VAR_POP", {kAvg, VarianceForm{}}},
      {"VAR_SAMP", {kAvg, VarianceForm{.is_sample = true}}},
      {"VARIANCE", {kAvg, VarianceForm{.is_sample = true}}},
      {"STDDEV_POP", {kAvg, VarianceForm{.is_standard_deviation = true}}},
      {"STDDEV_SAMP", {kAvg, VarianceForm{.is_sample = true, .is_standard_deviation = true}}},
      {"STDDEV", {kAvg, VarianceForm{.is_sample = true, .is_standard_deviation = true}}}};
  return kPrototypes;
}

bool AcceptsArgumentType(const AggregateTerm& term, const DataType& type) {
  switch (term.function) {
    case AggregateFunction::kCount:
      return true;
    case AggregateFunction::kSum:
    case AggregateFunction::kSumZero:
    case AggregateFunction::kAvg:
      return type.IsNumeric();
    case AggregateFunction::kMin:
    case AggregateFunction::kMax:
      return type.kind >= TypeKind::kBoolean && type.kind <= TypeKind::kTimestampLtz && type.kind != TypeKind::kBytes;
    case AggregateFunction::kFirstValue:
    case AggregateFunction::kLastValue:
      return type.kind != TypeKind::kNull;
    case AggregateFunction::kListAgg:
      break;
  }
  return term.array_form != ArrayForm::kNone ? type.kind != TypeKind::kNull : type.kind == TypeKind::kString;
}

std::string BindDelimiter(const SyntaxExpression& syntax, const ExpressionBinder& binder) {
  const Value value = EvaluateConstant(binder.Bind(syntax), syntax.location);
  const auto* text = std::get_if<std::string>(&value.data);
  if (text == nullptr) throw PlanError(syntax.location, "the delimiter of LISTAGG must be a string literal");
  return *text;
}

}  // namespace

bool IsAggregateCall(const SyntaxExpression& syntax) {
  static const std::set<std::string_view> kUnsupportedNames = {
      "ANY_VALUE",  "APPROX_COUNT_DISTINCT", "COLLECT", "JSON_ARRAYAGG", "JSON_OBJECTAGG", "LAG", "LEAD",
      "PERCENTILE", "SINGLE_VALUE"};
  return GetAggregatePrototypes().contains(syntax.function_name) || kUnsupportedNames.contains(syntax.function_name);
}

AggregateTerm BindAggregateCall(const SyntaxExpression& call, const ExpressionBinder& binder) {
  const std::string& name = call.function_name;
  const auto prototype = GetAggregatePrototypes().find(name);
  if (prototype == GetAggregatePrototypes().end()) {
    if (name == "LAG") throw PlanError(call.location, "LAG needs OVER");
    if (name == "PERCENTILE") throw PlanError(call.location, "PERCENTILE with OVER is not supported");
    throw PlanError(call.location, "the aggregate function {} is not supported", name);
  }
  AggregateTerm term = prototype->second;
  term.location = call.location;
  term.is_distinct =
      call.is_distinct && term.function != AggregateFunction::kMin && term.function != AggregateFunction::kMax;
  if (call.filter) term.filter = binder.BindCondition(*call.filter);

  const SyntaxExpressions& arguments = call.arguments;
  if (name == "LISTAGG") {
    term.has_delimiter_argument = arguments.size() == 2;
    term.delimiter = term.has_delimiter_argument ? BindDelimiter(*arguments[1], binder) : ",";
  }
  if (arguments.size() != 1 && !term.has_delimiter_argument) {
    throw PlanError(call.location, "{} takes one argument, but has {}", name, arguments.size());
  }
  const bool is_star = arguments[0]->kind == SyntaxExpression::Kind::kStar && arguments[0]->names.empty();
  if (is_star && term.function == AggregateFunction::kCount && !term.is_distinct) return term;
  term.argument = ReduceComputedFloat(WrapPendingColumn(MergePendingCasts(binder.Bind(*arguments[0]))));
  if (call.ignores_nulls) term.array_form = ArrayForm::kIgnoresNulls;
  if (!AcceptsArgumentType(term, term.argument->type)) {
    throw PlanError(call.location, "{} does not accept {}", name, term.argument->type.ToString());
  }
  return term;
}

ExpressionPtr BindPercentile(const SyntaxExpression& call, const ExpressionBinder& binder,
                             const std::function<ExpressionPtr(const AggregateTerm& term)>& add_term) {
  if (call.arguments.size() != 2 || call.is_distinct)
    throw PlanError(call.location,
                    "PERCENTILE takes a value and a percentage; a frequency and DISTINCT are not supported");
  const ExpressionPtr value =
      ReduceComputedFloat(WrapPendingColumn(MergePendingCasts(binder.Bind(*call.arguments[0]))));
  const ExpressionPtr fraction = binder.Bind(*call.arguments[1]);
  const bool is_list = fraction->type.kind == TypeKind::kArray;
  for (const DataType& type : {value->type, is_list ? GetChildType(fraction->type, 0) : fraction->type}) {
    if (!type.IsNumeric()) throw PlanError(call.location, "PERCENTILE does not accept {}", type.ToString());
  }
  const DataType double_type{TypeKind::kDouble};
  const DataType result_type = is_list ? MakeArrayType(double_type) : double_type;
  const ExpressionPtr values = add_term({.function = AggregateFunction::kListAgg,
                                         .argument = MakeCast(value, double_type),
                                         .filter = call.filter ? binder.BindCondition(*call.filter) : nullptr,
                                         .location = call.location,
                                         .array_form = ArrayForm::kIgnoresNulls});
  const Value constant = EvaluateConstant(MakeCast(fraction, result_type), call.arguments[1]->location);
  return AttachLocation(call.location, [&] {
    return AttachConstraints(MakeCall("$PERCENTILE", {values, MakeLiteral(constant, result_type)}), {});
  });
}

}  // namespace lockstep
