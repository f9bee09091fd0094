#include "physical/sink_order.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "native/sort_key.h"
#include "physical/node_properties.h"
#include "plan/lookback.h"
#include "plan/updating_results.h"

namespace lockstep {
namespace {

// The greatest of these output columns that is not NULL ranks a row. With `window`, they are ends of that window.
struct RankColumns {
  std::vector<int> columns;
  std::optional<WindowSpec> window;
  bool uses_watermark = false;  // The row's watermark ranks it instead.
};

RankColumns FindRankColumns(const LogicalNode& node) {
  if (IsUpdatingNode(node)) return {};  // With equal ranks, the changes of a key keep their order.
  const auto left_count = static_cast<int>(node.inputs.front()->schema.size());
  const auto& operation = node.operation;
  if (const auto* aggregate = std::get_if<WindowAggregateNode>(&operation)) {
    const auto start_column = static_cast<int>(aggregate->key_columns.size() + aggregate->aggregates.size());
    return {{start_column + 1}, aggregate->window.spec};
  }
  if (const auto* assign = std::get_if<WindowAssignNode>(&operation)) return {{left_count + 1}, assign->window};
  if (const auto* join = std::get_if<WindowJoinNode>(&operation)) {
    RankColumns rank{{join->left_window.end_column}, join->left_window.spec};
    if (std::ssize(node.schema) > left_count) rank.columns.push_back(left_count + join->right_window.end_column);
    return rank;
  }
  if (const auto* join = std::get_if<IntervalJoinNode>(&operation)) {
    RankColumns rank{{join->left_time_column}};
    if (std::ssize(node.schema) > left_count) rank.columns.push_back(left_count + join->right_time_column);
    return rank;
  }
  if (const auto* join = std::get_if<TemporalJoinNode>(&operation)) return {{join->left_time_column}};
  if (HasOperation<RegularJoinNode>(node)) return {};  // Its rows have no time, so their epochs order them.
  if (const auto* over = std::get_if<OverAggregateNode>(&operation)) return {{over->time_column}};
  if (DeduplicatesByArrival(node)) return {.uses_watermark = true};
  if (const auto* deduplicate = std::get_if<DeduplicateNode>(&operation)) return {{deduplicate->time_column}};
  const AttachedWindow* window = FindAttachedWindow(node, 0);
  LOCKSTEP_CHECK(window != nullptr, "no column ranks the results of {}", DescribeNode(node));
  return {{window->end_column}, window->spec};
}

class RankTransform final : public Transform {
 public:
  explicit RankTransform(RankColumns rank) : rank_(std::move(rank)) {}

  Batch Apply(const Batch& input) const override {
    auto column = std::make_shared<Column>(DataType{TypeKind::kBigInt}, input.row_count);
    const std::span ranks(column->mutable_data<int64_t>(), input.row_count);
    std::ranges::fill(ranks, kMinWatermark);
    if (rank_.uses_watermark && !ranks.empty())
      std::copy_n(input.order.watermarks->data<int64_t>(), ranks.size(), ranks.begin());
    for (const int index : rank_.columns) {
      const Column& times = *input.columns.at(index);
      for (size_t row = 0; row < input.row_count; ++row) {
        if (!times.IsNull(row)) ranks[row] = std::max(ranks[row], times.data<Timestamp>()[row].millis);
      }
    }
    ColumnPtr tie_breakers;
    if (rank_.window && !rank_.window->time_zone.IsUtc()) tie_breakers = EncodeWindowEnds(ranks);
    if (rank_.window) ConvertToFireTimes(*rank_.window, ranks);
    // The partition ids and positions locate the record of a later error.
    return {input.row_count,
            input.columns,
            {std::move(column), input.order.partition_ids, input.order.positions, std::move(tie_breakers)}};
  }

 private:
  static ColumnPtr EncodeWindowEnds(std::span<const int64_t> window_ends) {
    std::vector<std::string> sort_keys(window_ends.size());
    for (size_t row = 0; row < sort_keys.size(); ++row) AppendSortKeyInteger(window_ends[row], sort_keys[row]);
    return MakeSortKeyColumn(sort_keys);
  }

  static void ConvertToFireTimes(const WindowSpec& window, std::span<int64_t> window_ends) {
    int64_t last_end = kMinWatermark;
    int64_t fire_time = kMinWatermark;
    for (int64_t& value : window_ends) {
      if (std::exchange(last_end, value) != value)
        fire_time = value == kMinWatermark ? value : window.GetFireTime(value);
      value = fire_time;
    }
  }

  const RankColumns rank_;
};

// Appends the last stateful node, or else the scan, of each branch of `node`.
void CollectBranches(const LogicalNode& node, std::vector<const LogicalNode*>& branches) {
  if (IsStateful(node) || node.inputs.empty()) return branches.push_back(&node);
  for (const LogicalNodePtr& input : node.inputs) CollectBranches(*input, branches);
}

}  // namespace

StreamId AddResultRanks(const LogicalNode& node, StreamId input, StreamBuilder& builder) {
  const RankColumns rank = FindRankColumns(node);
  const std::string description = fmt::format("Order the output by ${}", fmt::join(rank.columns, ", $"));
  return builder.AddTransform(input, description, description, [&] { return std::make_shared<RankTransform>(rank); });
}

std::vector<const LogicalNode*> ListSinkBranches(const LogicalPlan& plan, int sink_index) {
  std::vector<const LogicalNode*> branches;
  for (const Query& query : plan.queries) {
    if (query.sink->table_index == sink_index) CollectBranches(*query.root, branches);
  }
  return branches;
}

bool IsFiredInRankOrder(const LogicalPlan& plan, int sink_index) {
  const std::vector<const LogicalNode*> branches = ListSinkBranches(plan, sink_index);
  // The tables of each branch, and the delay of its joins. Two versions of a query usually have the same.
  std::set<std::pair<std::set<int>, int64_t>> inputs;
  for (const LogicalNode* branch : branches) {
    if (!IsStateful(*branch) || IsUpdatingNode(*branch) || HasOperation<IntervalJoinNode>(*branch) ||
        HasOperation<RegularJoinNode>(*branch) || DeduplicatesByArrival(*branch))
      return false;
    const std::vector<const LogicalNode*> scans = CollectScans(*branch);
    std::set<int> table_indexes;
    for (const LogicalNode* scan : scans) table_indexes.insert(std::get<ScanNode>(scan->operation).table->table_index);
    inputs.emplace(std::move(table_indexes), scans.size() > 1 ? ComputeLookahead(*branch) : 0);
  }
  return inputs.size() == 1;
}

}  // namespace lockstep
