#include <algorithm>
#include <set>

#include "sql/planner/aggregate_lowering.h"
#include "sql/planner/rewrites.h"
#include "sql/planner/stream.h"
#include "sql/relation/predicate_simplification.h"

namespace lockstep {
namespace {

void ValidateTerm(const AggregateTerm& term, const WindowAggregateNode& node) {
  using enum AggregateFunction;
  if (!MergesAccumulators(node)) return;
  if (term.function == kFirstValue || term.function == kLastValue) {
    throw PlanError(term.location,
                    "FIRST_VALUE and LAST_VALUE cannot merge partial results, so they need a TUMBLE window");
  }
  if (term.function == kListAgg && term.filter && term.has_delimiter_argument && term.delimiter != "," &&
      node.window.spec.kind == WindowKind::kSession) {
    throw PlanError(term.location,
                    "Flink's LISTAGG loses its delimiter when it merges a session whose rows the FILTER rejects; write "
                    "LISTAGG(CASE WHEN condition THEN argument END, delimiter)");
  }
  if (!term.is_distinct || term.function == kCount) return;
  if (term.function == kSum && !term.is_rewritten && node.window.spec.kind == WindowKind::kHop &&
      !node.window.spec.is_legacy) {
    throw PlanError(term.location, "Flink does not support SUM(DISTINCT ...) in a HOP window");
  }
  if (term.function == kListAgg || HasInexactSum(term.argument->type)) {
    throw PlanError(term.location,
                    "DISTINCT in LISTAGG or ARRAY_AGG, or in a sum of floating-point numbers or of DECIMAL with more "
                    "than {} digits, needs a "
                    "TUMBLE window: in other windows Flink's result depends on the iteration order of a hash table",
                    kMaxOrderFreePrecision);
  }
}

void ValidateWindowKeys(const AggregateRelation& aggregate, const PlannedStream& input, SqlLocation location) {
  if (!input.FindRole(aggregate.keys, WindowRole::kStart) || !input.FindRole(aggregate.keys, WindowRole::kEnd)) {
    throw PlanError(location,
                    "Flink's optimizer decides whether this aggregation would update its results; group by both "
                    "window_start and window_end of a window table function, unchanged");
  }
  input.RequireVariableBounds(aggregate.keys, "aggregation", location);
  const WindowSpec& window = input.window->spec;
  if (window.kind == WindowKind::kHop && window.size % window.step != 0) {
    throw PlanError(location,
                    "to aggregate, the size of HOP must be a multiple of its slide, but they are {} ms and {} ms",
                    window.size, window.step);
  }
  if (window.kind != WindowKind::kSession) return;
  std::set<int> session_keys;
  for (const ExpressionPtr& key : aggregate.keys) {
    const ColumnTraits traits = input.GetTraits(*key);
    if (traits.window_role == WindowRole::kNone) session_keys.insert(traits.session_key_index);
  }
  if (session_keys.contains(-1) || std::ssize(session_keys) != input.window->session_key_count) {
    throw PlanError(location,
                    "this aggregation would update its results; beside the window, group by exactly the PARTITION BY "
                    "columns of SESSION");
  }
}

// Whether Flink computes any of `columns` below the aggregate. It casts each event time that it aggregates or groups
// by.
bool NeedsCalc(const AggregateRelation& aggregate, const PlannedStream& input, const Expressions& columns) {
  const CalcView calc = ViewAsCalc(input.node);
  return std::ranges::any_of(aggregate.terms,
                             [](const AggregateTerm& term) { return term.filter || term.has_delimiter_argument; }) ||
         std::ranges::any_of(columns, [&](const ExpressionPtr& lowered) {
           const ExpressionPtr column = SkipElementEncoding(lowered);
           return !IsColumn(*column) || !IsColumn(*calc.projections[column->column_index]) ||
                  input.GetTraits(*column).is_event_time;
         });
}

// Once the window function is gone, Flink merges the Calcs around it and simplifies their condition again.
LogicalNodePtr SimplifyFilter(const LogicalNodePtr& node) {
  if (!ViewAsCalc(node).filter) return node;
  LogicalNode copy = *node;
  ExpressionPtr& filter = std::get<CalcNode>(copy.operation).filter;
  filter = SimplifyCondition(filter);
  return std::make_shared<LogicalNode>(std::move(copy));
}

void RefuseUncertainSlicing(const AggregateRelation& aggregate, const StreamWindow& window, SqlLocation location) {
  if ((!aggregate.has_uncertain_slicing && !window.has_unstable_filter) || !DependsOnSlicing(aggregate, window.spec))
    return;
  throw PlanError(
      location,
      "Flink's cost estimates decide whether this aggregate merges partial results, which changes its values; {}",
      window.has_unstable_filter         ? "move the filter into the input of the window function"
      : aggregate.expanded_key_count > 0 ? "write each grouping set as a query of its own"
                                         : "select the window column itself instead of an aggregate of it");
}

// Returns the operator's input, which starts with `columns`, and completes the window of `node`.
LogicalNodePtr ConnectWindow(const AggregateRelation& aggregate, const PlannedStream& input, ExpressionSet columns,
                             WindowAggregateNode& node, SqlLocation location) {
  if (aggregate.legacy_time) {
    input.RequireEventTime(*aggregate.legacy_time, "a window", location);
    node.window.spec = aggregate.legacy_window;
    node.time_column = columns.FindOrAdd(aggregate.legacy_time);
  } else {
    ValidateWindowKeys(aggregate, input, location);
    node.window.spec = input.window->spec;
    const bool has_calc = !aggregate.has_lost_projection || NeedsCalc(aggregate, input, columns.expressions());
    if (std::holds_alternative<WindowAssignNode>(ViewAsCalc(input.node).input->operation)) {
      RefuseUncertainSlicing(aggregate, *input.window, location);
    }
    if (LogicalNodePtr source =
            has_calc ? AbsorbWindowAssignment(input.node, columns.expressions(), location) : nullptr) {
      node.time_column = columns.size();
      return source;
    }
    node.window.start_column = columns.FindOrAdd(input.FindRole(aggregate.keys, WindowRole::kStart));
    node.window.end_column = columns.FindOrAdd(input.FindRole(aggregate.keys, WindowRole::kEnd));
  }
  return MakeCalc(input.node, nullptr, columns.expressions(), {}, location);
}

// Sets the keys and the calls of `node`, and returns the input columns that they read.
ExpressionSet LowerAggregate(const Expressions& keys, const std::vector<AggregateTerm>& terms, auto& node) {
  ExpressionSet columns;
  for (const ExpressionPtr& key : keys) node.key_columns.push_back(columns.FindOrAdd(key));
  for (const AggregateTerm& term : terms) node.aggregates.push_back(LowerAggregateTerm(term, columns));
  return columns;
}

Schema MakeAggregateSchema(const auto& node, const LogicalNode& input) {
  Schema schema;
  for (const int column : node.key_columns) schema.push_back(input.schema[column]);
  for (const AggregateCall& call : node.aggregates)
    schema.push_back({fmt::format("$f{}", schema.size()), call.result_type});
  return schema;
}

// Returns the output of the operator: the keys and the aggregates.
PlannedStream CreateGroupAggregate(const AggregateRelation& aggregate, const PlannedStream& input,
                                   SqlLocation location) {
  if (aggregate.has_ttl_hint && !aggregate.hinted_ttl_ms) {
    throw PlanError(location,
                    "the STATE_TTL hint of an aggregation takes the only table or alias in FROM, and a duration such "
                    "as '1 h'");
  }
  GroupAggregateNode node{.state_ttl_ms = aggregate.hinted_ttl_ms};
  const ExpressionSet columns = LowerAggregate(aggregate.keys, aggregate.terms, node);
  const LogicalNodePtr source = MakeCalc(input.node, nullptr, columns.expressions(), {}, location);
  Schema schema = MakeAggregateSchema(node, *source);
  std::vector<ColumnTraits> traits(schema.size());
  return {std::make_shared<LogicalNode>(LogicalNode{std::move(node), {source}, std::move(schema), location}),
          std::move(traits)};
}

// Returns the output of the operator: the keys, the aggregates and the window columns.
PlannedStream CreateAggregateOperator(const AggregateRelation& aggregate, const Expressions& keys,
                                      const PlannedStream& input, SqlLocation location) {
  WindowAggregateNode node;
  ExpressionSet columns = LowerAggregate(keys, aggregate.terms, node);
  const LogicalNodePtr source = ConnectWindow(aggregate, input, std::move(columns), node, location);
  for (const AggregateTerm& term : aggregate.terms) ValidateTerm(term, node);

  Schema schema = MakeAggregateSchema(node, *source);
  std::vector<ColumnTraits> traits;
  for (const ExpressionPtr& key : keys)
    traits.push_back({.session_key_index = input.GetTraits(*key).session_key_index});
  traits.resize(schema.size());
  const TypeKind time_kind = aggregate.legacy_time ? aggregate.legacy_time->type.kind : input.window->time_kind;
  std::ranges::copy(MakeWindowColumns(time_kind), std::back_inserter(schema));
  // The bounds of a legacy window are plain timestamps to the operators above it.
  for (const ColumnTraits& window_traits : MakeWindowTraits()) {
    traits.push_back(aggregate.legacy_time ? ColumnTraits{window_traits.is_event_time} : window_traits);
  }
  return {std::make_shared<LogicalNode>(LogicalNode{std::move(node), {source}, std::move(schema), location}),
          std::move(traits), aggregate.legacy_time ? std::nullopt : input.window};
}

}  // namespace

LogicalNodePtr AbsorbWindowAssignment(const LogicalNodePtr& input, Expressions columns, SqlLocation location) {
  const CalcView calc = ViewAsCalc(input);
  const auto* assign = std::get_if<WindowAssignNode>(&calc.input->operation);
  if (assign == nullptr) return nullptr;
  const LogicalNodePtr& source = calc.input->inputs[0];
  const auto reads_no_window_column = [&](const ExpressionPtr& expression) {
    return !expression || ReadsOnlyColumns(*expression, 0, static_cast<int>(source->schema.size()));
  };
  for (ExpressionPtr& column : columns) column = SubstituteColumns(column, calc.projections, location);
  if (!reads_no_window_column(calc.filter) || !std::ranges::all_of(columns, reads_no_window_column)) return nullptr;
  columns.push_back(MakeColumnReference(assign->time_column, source->schema[assign->time_column].type));
  return SimplifyFilter(MakeCalc(source, calc.filter, columns, {}, location));
}

bool MergesAccumulators(const WindowAggregateNode& node) {
  return node.time_column >= 0 && node.window.spec.kind != WindowKind::kTumble;
}

bool DependsOnSlicing(const AggregateRelation& aggregate, const WindowSpec& window) {
  const auto depends_on_order = [](const AggregateTerm& term) {
    using enum AggregateFunction;
    if (term.function == kCount || term.function == kListAgg) return term.function == kListAgg;
    const bool is_extremum = term.function == kMin || term.function == kMax;
    const DataType& type = term.argument->type;
    return type.IsFloatingPoint() || (!is_extremum && (!type.IsNumeric() || type.precision > kMaxOrderFreePrecision));
  };
  return window.kind == WindowKind::kSession ||
         (window.kind != WindowKind::kTumble && std::ranges::any_of(aggregate.terms, depends_on_order));
}

PlannedStream CreateAggregate(const AggregateRelation& aggregate, const PlannedStream& input, SqlLocation location) {
  const bool is_updating = !aggregate.legacy_time && !input.MayHaveWindowBounds(aggregate.keys);
  const auto get_role = [&](const ExpressionPtr& key) {
    return aggregate.legacy_time || is_updating ? WindowRole::kNone : input.GetTraits(*key).window_role;
  };
  Expressions plain_keys = aggregate.keys;
  std::erase_if(plain_keys, [&](const ExpressionPtr& key) { return get_role(key) != WindowRole::kNone; });
  PlannedStream stream = is_updating ? CreateGroupAggregate(aggregate, input, location)
                                     : CreateAggregateOperator(aggregate, plain_keys, input, location);
  Expressions columns = MakeReferences(*stream.node);
  for (size_t index = 0; index < aggregate.terms.size(); ++index) {
    ExpressionPtr& result = columns[plain_keys.size() + index];
    result = DecodeAggregateResult(aggregate.terms[index], result);
  }
  if (aggregate.legacy_time) return ApplyCalc(stream, nullptr, std::move(columns), {}, location);

  Expressions outputs;
  auto next = columns.begin();
  for (const ExpressionPtr& key : aggregate.keys) {
    outputs.push_back(get_role(key) == WindowRole::kNone ? *next++ : stream.FindRole(columns, get_role(key)));
  }
  outputs.insert(outputs.end(), next, next + std::ssize(aggregate.terms));
  return ApplyCalc(stream, nullptr, std::move(outputs), {}, location);
}

}  // namespace lockstep
