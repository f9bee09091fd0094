#include "shadow/verification_scope.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "checkpoint/stored_message.h"
#include "expression/function_call.h"
#include "plan/interval_joins.h"
#include "plan/lookback.h"
#include "plan/result_bounds.h"
#include "shadow/sink_comparison.h"
#include "types/calendar.h"

namespace lockstep {
namespace {

// Only ASCII letters and digits count, so that a key has the same hash after a round trip through any sink's format.
bool IsSampledKey(std::span<const Value> key, uint64_t sample_divisor) {
  std::string text;
  for (const Value& value : key) {
    if (const auto* characters = std::get_if<std::string>(&value.data)) {
      std::ranges::copy_if(*characters, std::back_inserter(text), absl::ascii_isalnum);
    } else if (!value.IsNull()) {
      text += std::to_string(value.Get<int64_t>());
    }
    text += ',';
  }
  return ComputeChecksum(text) % sample_divisor == 0;
}

// Returns `filter`, which is over the columns of the query input `node`, over those of its scan.
ExpressionPtr RewriteForScan(const ExpressionPtr& filter, const LogicalNode& node) {
  const auto* calc = std::get_if<CalcNode>(&node.operation);
  if (calc == nullptr) return filter;
  return RewriteForScan(
      ReplaceColumns(filter, [&](const Expression& column) { return calc->projections[column.column_index]; }),
      *node.inputs[0]);
}

// `filters` has one element for each query input, from left to right. Appends those of the subtree to `scan_filters`.
LogicalNodePtr FilterInputs(const LogicalNodePtr& node, std::span<const ExpressionPtr> filters,
                            std::vector<ExpressionPtr>& scan_filters) {
  LogicalNode copy = *node;
  if (IsQueryInput(*node)) {
    LOCKSTEP_CHECK(scan_filters.size() < filters.size(), "a query has more inputs than the {} of its lineage",
                   filters.size());
    CalcNode calc{.filter = filters[scan_filters.size()]};
    scan_filters.push_back(RewriteForScan(calc.filter, *node));
    for (const Field& field : node->schema) {
      calc.projections.push_back(MakeColumnReference(static_cast<int>(calc.projections.size()), field.type));
    }
    copy.operation = std::move(calc);
    copy.inputs = {node};
  } else {
    for (LogicalNodePtr& input : copy.inputs) input = FilterInputs(input, filters, scan_filters);
  }
  return std::make_shared<const LogicalNode>(std::move(copy));
}

// Returns the output columns by which the rows are sampled; none if the sink has no integer or STRING key.
std::vector<int> SampleQueries(const SinkLayout& layout, uint64_t sample_divisor, LogicalPlan& plan, SinkScope& scope) {
  const QueryLineage& lineage = layout.lineage;
  std::vector<int> columns;
  std::vector<FunctionCall> calls(lineage.inputs.size(), {"IS_SAMPLED_KEY"});
  for (size_t index = 0; index < lineage.key_columns.size(); ++index) {
    const DataType& type = layout.root->schema[lineage.key_columns[index]].type;
    if (!type.IsInteger() && type.kind != TypeKind::kString) continue;
    columns.push_back(lineage.key_columns[index]);
    for (size_t input = 0; input < calls.size(); ++input)
      calls[input].arguments.push_back(lineage.inputs[input].keys[index]);
  }
  if (columns.empty()) return columns;
  const KernelPtr kernel = CreateValueKernel(
      {TypeKind::kBoolean}, /*can_fail=*/false,
      [sample_divisor](std::span<const Value> key) { return Value{IsSampledKey(key, sample_divisor)}; });
  std::vector<ExpressionPtr> filters;
  std::ranges::transform(calls, std::back_inserter(filters),
                         [&](const FunctionCall& call) { return call.BindKernel(kernel); });
  for (const int index : layout.query_indexes)
    plan.queries[index].root = FilterInputs(plan.queries[index].root, filters, scope.scan_filters[index]);
  return columns;
}

// Returns SinkScope::min_event_times for the windows that start at or after the local time `from`. The reference must
// repeat the job's treatment of late records too.
std::map<int, int64_t> FindReplayedEventTimes(const LogicalNode& root, int64_t from) {
  for (const auto& [table_index, lookback] : ComputeLookbacks(root)) {
    if (lookback.has_timer_history && !lookback.horizon_ms) return {};
  }
  std::map<int, int64_t> event_times = FindMinEventTimesByWindowStart(root, from);
  std::erase_if(event_times, [](const auto& entry) { return entry.second == kMinWatermark; });
  return event_times;
}

// A row without a window belongs to every range, so it can depend on any part of the input.
bool CanLackWindow(const SinkLayout& layout) {
  const OutputWindowColumns& window = *layout.lineage.window;
  return std::ranges::all_of(std::array{window.start_column, window.end_column, window.time_column},
                             [&](int column) { return column < 0 || CanPadColumn(*layout.root, column); });
}

}  // namespace

SinkScope RestrictSink(LogicalPlan& plan, const TablePtr& sink, const RowSelection& selection) {
  SinkScope scope{.is_ignored_row = CreateForeignRowTest(plan, sink)};
  const bool has_range = selection.from || selection.until;
  if (has_range || scope.is_ignored_row) scope.find_window_end = CreateWindowEndFinder(DescribeSink(plan, sink));
  if (!has_range && selection.sample_divisor == 1) return scope;
  const auto layout = std::make_shared<SinkLayout>(DescribeSink(plan, sink));
  if (has_range && !layout->lineage.window) return {.is_verifiable = false};
  if (has_range && !CanLackWindow(*layout)) {
    scope.min_window_start = selection.from;
    if (selection.from) scope.min_event_times = FindReplayedEventTimes(*layout->root, *selection.from);
    if (selection.until) scope.max_event_time = layout->lineage.window->spec.GetFireTime(*selection.until);
  }
  if (!EmitsRowsAtOnce(*layout->root)) scope.max_watermark = scope.max_event_time;
  std::vector<int> key_columns;
  // The rows and timers of all keys decide whether an interval join still matches a late row.
  if (selection.sample_divisor > 1 && !ContainsIntervalJoin(*layout->root))
    key_columns = SampleQueries(*layout, selection.sample_divisor, plan, scope);

  scope.is_ignored_row = [=, is_foreign_row = scope.is_ignored_row,
                          decoder = std::make_shared<PayloadDecoder>(*layout)](std::string_view payload) {
    if (is_foreign_row && is_foreign_row(payload)) return true;
    const Row values = decoder->Decode(payload);
    if (values.empty()) return false;  // A malformed row is reported.
    const std::optional<TimeRange> window = has_range ? FindRowWindow(*layout->lineage.window, values) : std::nullopt;
    if (window && (window->start < selection.from.value_or(kMinWatermark) ||
                   window->end > selection.until.value_or(kMaxWatermark))) {
      return true;
    }
    Row key;
    for (const int column : key_columns) key.push_back(values[column]);
    return !key.empty() && !IsSampledKey(key, selection.sample_divisor);
  };
  return scope;
}

}  // namespace lockstep
