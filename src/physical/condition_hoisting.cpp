#include "physical/condition_hoisting.h"

#include <algorithm>
#include <numeric>

#include "native/row_store.h"
#include "physical/aggregate_planner.h"
#include "physical/node_properties.h"
#include "plan/fingerprint.h"
#include "plan/key_conditions.h"
#include "sql/planner/calc.h"
#include "sql/planner/rewrites.h"

namespace lockstep {
namespace {

constexpr int kMaxVariedWindowCount = 3;
constexpr int kMaxVariedKeyConditionCount = 8;

// Returns the aggregate `node` as one that assigns its windows, below the conditions that read a window column. Returns
// nullptr if it has none, or if that could change a result.
LogicalNodePtr HoistWindowConditions(const LogicalNode& node) {
  WindowAggregateNode aggregate = std::get<WindowAggregateNode>(node.operation);
  const CalcView calc = ViewAsCalc(node.inputs.front());
  const auto* assign = std::get_if<WindowAssignNode>(&calc.input->operation);
  if (aggregate.time_column >= 0 || assign == nullptr || !calc.filter) return nullptr;
  // Slices and sessions merge partial results, while an assigned window folds its rows in order.
  if (assign->window.kind != WindowKind::kTumble && !DescribeOrderSensitivity(node).empty()) return nullptr;

  const Expressions assigned_columns = MakeReferences(*calc.input);
  Expressions group_columns = SelectElements(calc.projections, aggregate.key_columns);
  group_columns.resize(node.schema.size() - 3);
  group_columns.insert(group_columns.end(), assigned_columns.end() - 3, assigned_columns.end());
  Expressions row_conditions;
  Expressions window_conditions;
  for (const ExpressionPtr& conjunct : SplitOperands(calc.filter, "AND")) {
    const bool reads_window = !ReadsOnlyColumns(*conjunct, 0, static_cast<int>(assigned_columns.size()) - 3);
    const ExpressionPtr group_condition = ExpressByKeys(conjunct, group_columns);
    // A row that is dropped before sessions are formed no longer extends its session.
    if (!group_condition && (reads_window || assign->window.kind == WindowKind::kSession)) return nullptr;
    reads_window ? window_conditions.push_back(group_condition) : row_conditions.push_back(conjunct);
  }
  if (window_conditions.empty()) return nullptr;

  const LogicalNodePtr input =
      MakeCalc(calc.input, CombineOperands(row_conditions, "AND"), calc.projections, {}, node.location);
  Expressions columns = MakeReferences(*input);
  // The bounds follow the keys and the arguments, unless one is itself an argument.
  aggregate.time_column = static_cast<int>(columns.size()) - 2;
  if (std::ranges::any_of(aggregate.aggregates, [&](const AggregateCall& call) {
        return std::max(call.argument_column, call.filter_column) >= aggregate.time_column;
      })) {
    return nullptr;
  }
  columns.resize(aggregate.time_column);
  const LogicalNodePtr source = AbsorbWindowAssignment(input, std::move(columns), node.location);
  if (!source) return nullptr;
  aggregate.window = {aggregate.window.spec};
  return FilterOutput(CheckSurrogateUses(ReplaceKeyAverages(GuardResultOverflows(std::make_shared<LogicalNode>(
                          LogicalNode{aggregate, {PushFieldAccess(source)}, node.schema, node.location})))),
                      CombineOperands(window_conditions, "AND"));
}

// The candidates of `selector` are the aggregates that have such conditions.
LogicalNodePtr HoistWindowConditions(const LogicalNodePtr& root, MaskSelector& selector) {
  auto copy = std::make_shared<LogicalNode>(*root);
  for (LogicalNodePtr& input : copy->inputs) input = HoistWindowConditions(input, selector);
  const LogicalNodePtr hoisted = HasOperation<WindowAggregateNode>(*copy) ? HoistWindowConditions(*copy) : nullptr;
  return hoisted && selector.SelectNext() ? hoisted : copy;
}

std::vector<int32_t> ListMasks(int candidate_count, int max_varied_count) {
  std::vector<int32_t> masks(size_t{1} << std::min(candidate_count, max_varied_count));
  std::iota(masks.begin(), masks.end(), 0);
  if (candidate_count > max_varied_count) masks.push_back(-1);
  return masks;
}

}  // namespace

LogicalNodePtr HoistConditions(const LogicalNodePtr& root, HoistedConditions conditions) {
  MaskSelector window_selector{conditions.window_mask};
  MaskSelector key_selector{conditions.key_mask};
  return HoistKeyConditions(HoistWindowConditions(root, window_selector), key_selector);
}

bool CanKeyConditionsFail(const LogicalNodePtr& root, HoistedConditions conditions) {
  MaskSelector selector{conditions.key_mask};
  Expressions key_conditions;
  HoistKeyConditions(HoistConditions(root, {conditions.window_mask}), selector, &key_conditions);
  return std::ranges::any_of(key_conditions, [](const ExpressionPtr& condition) { return CanFail(*condition); });
}

std::map<std::string, HoistedConditions> ListHoistings(const LogicalNodePtr& root) {
  std::map<std::string, HoistedConditions> hoistings;
  MaskSelector window_selector{-1};
  HoistWindowConditions(root, window_selector);
  for (const int32_t window_mask : ListMasks(window_selector.candidate_count, kMaxVariedWindowCount)) {
    MaskSelector key_selector{-1};
    HoistKeyConditions(HoistConditions(root, {window_mask}), key_selector);
    for (const int32_t key_mask : ListMasks(key_selector.candidate_count, kMaxVariedKeyConditionCount)) {
      const HoistedConditions conditions{window_mask, key_mask};
      hoistings.try_emplace(ComputeStateFingerprint(*HoistConditions(root, conditions)), conditions);
    }
  }
  return hoistings;
}

void ApplyHoistedConditions(std::span<const QueryStart> starts, LogicalPlan& plan) {
  for (size_t index = 0; index < std::min(starts.size(), plan.queries.size()); ++index) {
    Query& query = plan.queries[index];
    if (starts[index].hoisted_conditions.IsEmpty() || std::exchange(query.has_hoisted_conditions, true)) continue;
    query.root = HoistConditions(query.root, starts[index].hoisted_conditions);
  }
}

}  // namespace lockstep
