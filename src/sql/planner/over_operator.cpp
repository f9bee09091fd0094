#include "sql/planner/aggregate_lowering.h"
#include "sql/planner/stream.h"

namespace lockstep {

PlannedStream CreateOverAggregate(const OverRelation& over, const PlannedStream& input, SqlLocation location) {
  input.RequireEventTime(*over.time, "ORDER BY in OVER", location);
  OverAggregateNode node{.time_column = over.time->column_index, .frame = over.frame};
  for (const ExpressionPtr& key : over.keys) node.key_columns.push_back(key->column_index);
  ExpressionSet columns = MakeColumnSet(input);
  for (const AggregateTerm& term : over.terms) {
    if (term.lag_offset) {
      node.lags.push_back({term.argument->column_index, *term.lag_offset});
    } else {
      node.aggregates.push_back(LowerAggregateTerm(term, columns));
    }
    node.retracts_in_hash_order |= over.frame.IsBoundedRange() && term.function == AggregateFunction::kSumZero &&
                                   HasInexactSum(term.argument->type);
  }

  const LogicalNodePtr source = MakeCalc(input.node, nullptr, columns.expressions(), {}, location);
  Schema schema = source->schema;
  const auto add_field = [&](const DataType& type) { schema.push_back({fmt::format("$f{}", schema.size()), type}); };
  for (const AggregateCall& call : node.aggregates) add_field(call.result_type);
  for (const LagCall& lag : node.lags) add_field(source->schema[lag.column].type);

  Expressions outputs = MakeReferences(*input.node);
  int next_aggregate = columns.size();
  int next_lag = columns.size() + static_cast<int>(node.aggregates.size());
  for (const AggregateTerm& term : over.terms) {
    const int column = term.lag_offset ? next_lag++ : next_aggregate++;
    outputs.push_back(DecodeAggregateResult(term, MakeColumnReference(column, schema[column].type)));
  }
  // The bounds of a window are plain timestamps to the operators above.
  std::vector<ColumnTraits> traits(schema.size());
  for (size_t column = 0; column < input.traits.size(); ++column)
    traits[column] = input.traits[column].SelectTimeTraits();
  const auto result =
      std::make_shared<LogicalNode>(LogicalNode{std::move(node), {source}, std::move(schema), location});
  PlannedStream stream = ApplyCalc({result, std::move(traits)}, nullptr, std::move(outputs), {}, location);
  for (int column = input.column_count(); const AggregateTerm& term : over.terms) {
    const ColumnTraits argument = term.argument ? input.GetTraits(*term.argument) : ColumnTraits{};
    if ((argument.is_event_time || argument.implicit_time != ImplicitTime::kNone) && term.InferType().IsTimestamp())
      stream.traits[column].implicit_time = ImplicitTime::kOverResult;
    ++column;
  }
  return stream;
}

}  // namespace lockstep
