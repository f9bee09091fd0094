#include "sql/planner/aggregate_lowering.h"

#include "expression/element_encoding.h"

namespace lockstep {

AggregateCall LowerAggregateTerm(const AggregateTerm& term, ExpressionSet& columns) {
  ExpressionPtr argument = term.argument;
  DataType result_type = term.InferType();
  if (term.array_form != ArrayForm::kNone) {
    const bool keeps_null = term.array_form == ArrayForm::kRespectsNulls;
    argument = BindElementEncoding({"$ENCODE_ELEMENT", {argument, MakeLiteral({keeps_null}, {TypeKind::kBoolean})}});
    result_type = argument->type;
  }
  return {term.function,
          argument ? columns.FindOrAdd(argument) : -1,
          term.filter ? columns.FindOrAdd(term.filter) : -1,
          term.is_distinct,
          term.delimiter,
          result_type,
          term.key_replacement};
}

ExpressionPtr SkipElementEncoding(const ExpressionPtr& column) {
  return column->function_name == "$ENCODE_ELEMENT" ? column->arguments[0] : column;
}

ExpressionPtr DecodeAggregateResult(const AggregateTerm& term, const ExpressionPtr& result) {
  if (term.array_form == ArrayForm::kNone) return result;
  auto array = std::make_shared<Expression>(*BindArrayDecoding({"$DECODE_ARRAY", {result}}, term.InferType()));
  if (term.has_undeclared_null)
    array->undeclared_null = {.cause = UndeclaredNull::Cause::kEmptyAggregate, .location = term.location};
  return array;
}

}  // namespace lockstep
