#include "physical/physical_plan.h"

#include <algorithm>
#include <set>

#include "native/timestamp_truncation.h"
#include "native/unnest_transform.h"
#include "native/window_assign_transform.h"
#include "physical/aggregate_planner.h"
#include "physical/node_properties.h"
#include "physical/operator_steps.h"
#include "physical/pipeline_assignment.h"
#include "physical/row_operator_adapter.h"
#include "plan/result_bounds.h"

namespace lockstep {
namespace {

// The stateful nodes of all queries that have one identity.
struct SharedOperator {
  ReplacedNode node;
  std::multiset<int> query_indexes;  // One element for each use, so that late rows are counted as without sharing.
  StreamId output;
};

// Aggregates that read the same streams.
struct AggregateGroup {
  AggregateInput input;
  std::vector<AggregateRequest> requests;
  std::vector<SharedOperator*> operators;
};

bool ReadsColumn(const CalcNode& calc, int column) {
  const auto reads_column = [&](const ExpressionPtr& expression) {
    return expression && std::ranges::binary_search(CollectColumns(*expression), column);
  };
  return reads_column(calc.filter) || std::ranges::any_of(calc.projections, reads_column);
}

// Plans operators by ascending depth, so that all the aggregates over one stream are known together.
class PhysicalPlanner {
 public:
  PhysicalPlanner(PhysicalPlan& plan, const PlannerOptions& options)
      : plan_(plan), options_(options), pipelines_(plan.logical_plan, plan.connectors), builder_(plan.nodes) {}

  void PlanQueries() {
    std::vector<ReplacedNode> roots;
    int max_depth = 0;
    for (const Query& query : plan_.logical_plan.queries) {
      const auto query_index = static_cast<int>(roots.size());
      const uint64_t start_checkpoint_id =
          options_.query_starts.empty() ? 0 : options_.query_starts.at(query_index).checkpoint_id;
      const ReplacedNode& root = roots.emplace_back(
          ReplaceOperators(query.root, options_, start_checkpoint_id, UsesAppendOrder(*query.root, plan_.connectors)));
      plan_.query_reports.push_back(CreateQueryReport(root));
      RegisterOperators(root, query_index);
      max_depth = std::max(max_depth, root.depth);
    }
    for (int depth = 1; depth <= max_depth; ++depth) PlanOperators(depth);
    for (int index = 0; index < std::ssize(roots); ++index) {
      const Sink& connector = *plan_.connectors.sinks.at(plan_.logical_plan.queries[index].sink->table_index);
      SinkStep sink{MaterializeViews(PlanViews(roots[index], connector.NeedsWatermarks())), index};
      plan_.nodes.push_back({"Write " + plan_.logical_plan.queries[index].sink->name, std::move(sink)});
    }
    builder_.Finish();
    plan_.pipelines = pipelines_.pipelines();
  }

 private:
  void RegisterOperators(const ReplacedNode& node, int query_index) {
    for (const ReplacedNode& input : node.inputs) RegisterOperators(input, query_index);
    if (!IsStateful(*node.logical)) return;
    const auto [entry, is_new] = operators_.try_emplace(GetOperatorIdentity(node));
    SharedOperator& shared = entry->second;
    if (is_new) {
      shared.node = node;
      ordered_operators_.push_back(&shared);
    }
    shared.node.needs_ordered_output |= node.needs_ordered_output;
    shared.query_indexes.insert(query_index);
  }

  void PlanOperators(int depth) {
    std::vector<AggregateGroup> groups;
    for (SharedOperator* shared : ordered_operators_) {
      const ReplacedNode& node = shared->node;
      if (node.depth != depth) continue;
      operator_scans_ = IsAppendOrder(node) ? ListScanWatermarks(*node.logical) : std::vector<ScanWatermark>();
      if (node.mode == ExecutionMode::kNative && HasOperation<WindowAggregateNode>(*node.logical)) {
        AddAggregateRequest(*shared, groups);
        continue;
      }
      const std::vector query_indexes(shared->query_indexes.begin(), shared->query_indexes.end());
      plan_.nodes.push_back(
          CreateOperatorNode(node, PlanOperatorStreams(node), query_indexes, options_.state_names, builder_));
      shared->output = {static_cast<int>(plan_.nodes.size()) - 1};
    }
    for (AggregateGroup& group : groups) {
      group.input.column_signatures =
          builder_.GetColumnSignatures(group.input.streams.front(), *options_.signature_scheme);
      const std::vector<StreamId> outputs =
          PlanAggregates(group.input, group.requests, plan_.nodes, options_.state_names);
      for (size_t index = 0; index < outputs.size(); ++index) group.operators[index]->output = outputs[index];
    }
  }

  bool IsAppendOrder(const ReplacedNode& node) const {
    return pipelines_.IsAppendOrder(ListScannedTables(*node.logical).begin()->first);
  }

  OperatorStreams PlanOperatorStreams(const ReplacedNode& node) {
    OperatorStreams streams{.is_append_order = IsAppendOrder(node)};
    for (const ReplacedNode& input : node.inputs) streams.inputs.push_back(MaterializeViews(PlanViews(input, true)));
    if (!IsSerialOperator(node)) return streams;
    for (const LogicalNode* scan : CollectScans(*node.logical)) {
      const StreamView view = PlanScan(*scan, node.start_checkpoint_id, true);
      const int table_index = std::get<ScanNode>(scan->operation).table->table_index;
      streams.watermarks_by_table[table_index] = {view.stream.node_index, SourceStep::kWatermarkOutput};
      if (node.mode == ExecutionMode::kReferenceSubtree) streams.inputs.push_back({builder_.Materialize(view)});
    }
    return streams;
  }

  void AddAggregateRequest(SharedOperator& shared, std::vector<AggregateGroup>& groups) {
    const ReplacedNode& node = shared.node;
    const ReplacedNode& source = node.inputs.front();
    const std::vector<StreamView> views = PlanViews(source, true);
    const bool is_hoisted = views.size() == 1 && !node.needs_reordering;
    const StreamView view = is_hoisted ? views.front() : CreateStreamView({}, source.signature, source.logical->schema);
    AggregateSettings settings = AggregateSettings::Draw(options_.seed);
    settings.checkpoint_interval_ms = options_.checkpoint_interval_ms;
    const AggregateInput input{.streams = is_hoisted ? std::vector{view.stream} : MaterializeViews(views),
                               .has_order_keys = source.output.HasOrderKeys(),
                               .signature = view.signature,
                               .needs_reordering = node.needs_reordering,
                               .signature_scheme = options_.signature_scheme,
                               .settings = settings};

    auto group = std::ranges::find_if(groups, [&](const AggregateGroup& candidate) {
      return candidate.input.streams == input.streams && candidate.input.signature == input.signature &&
             !candidate.input.needs_reordering && !input.needs_reordering;
    });
    if (group == groups.end()) group = groups.insert(groups.end(), {input});
    group->requests.push_back({node.logical,
                               view.filter,
                               view.projections,
                               node.signature,
                               {shared.query_indexes.begin(), shared.query_indexes.end()},
                               node.needs_ordered_output});
    group->operators.push_back(&shared);
  }

  // Returns the views whose union is the node's output. `feeds_state` says whether a stateful node is above it.
  std::vector<StreamView> PlanViews(const ReplacedNode& node, bool feeds_state, bool needs_window_time = true) {
    const LogicalNode& logical = *node.logical;
    if (IsStateful(logical)) {
      return {CreateStreamView(operators_.at(GetOperatorIdentity(node)).output, node.signature, logical.schema)};
    }
    if (HasOperation<ScanNode>(logical)) return {PlanScan(logical, node.start_checkpoint_id, feeds_state)};

    std::vector<StreamView> views;
    const auto* calc = node.mode == ExecutionMode::kNative ? std::get_if<CalcNode>(&logical.operation) : nullptr;
    for (const ReplacedNode& input : node.inputs) {
      const int last_column = static_cast<int>(input.logical->schema.size()) - 1;
      for (const StreamView& view : PlanViews(input, feeds_state, calc == nullptr || ReadsColumn(*calc, last_column))) {
        if (HasOperation<UnionNode>(logical)) {
          const StreamId stream =
              builder_.AddTruncation(builder_.Materialize(view), FindTruncatedColumns(logical.schema));
          views.push_back(CreateStreamView(stream, node.signature, logical.schema));
        } else if (calc != nullptr) {
          views.push_back(builder_.ApplyCalc(view, *calc, input.signature, node.signature));
        } else {
          views.push_back(PlanTransform(node, builder_.Materialize(view), needs_window_time));
        }
      }
    }
    return views;
  }

  StreamView PlanTransform(const ReplacedNode& node, StreamId input, bool needs_window_time) {
    const bool is_native = node.mode == ExecutionMode::kNative;
    const bool is_unnest = HasOperation<UnnestNode>(*node.logical);
    const bool has_all_columns = needs_window_time || is_unnest || !is_native;
    const std::string signature = (has_all_columns ? "" : "without window_time ") + node.signature;
    const std::string description = DescribeNode(*node.logical) + (is_native ? "" : " [reference]");
    const StreamId stream = builder_.AddTransform(input, signature, description, [&] {
      if (is_native && is_unnest) return CreateUnnestTransform(*node.logical);
      return is_native ? CreateWindowAssignTransform(*node.logical, needs_window_time)
                       : CreateReferenceTransform(node.logical);
    });
    return CreateStreamView(stream, signature, node.logical->schema);
  }

  StreamView PlanScan(const LogicalNode& node, uint64_t start_checkpoint_id, bool feeds_state) {
    const LogicalNode rows{.operation = ScanNode{std::get<ScanNode>(node.operation).table}};
    const int table_index = std::get<ScanNode>(node.operation).table->table_index;
    const bool is_ordered = feeds_state || plan_.connectors.sources.at(table_index)->IsBounded();
    return builder_.AddScan(node, options_.signature_scheme->identify_node(rows, start_checkpoint_id),
                            pipelines_.GetPipelineIndex(table_index, is_ordered), is_ordered,
                            feeds_state ? operator_scans_ : std::vector<ScanWatermark>());
  }

  std::vector<StreamId> MaterializeViews(const std::vector<StreamView>& views) {
    std::vector<StreamId> streams;
    streams.reserve(views.size());
    for (const StreamView& view : views) streams.push_back(builder_.Materialize(view));
    return streams;
  }

  PhysicalPlan& plan_;
  const PlannerOptions& options_;
  PipelineAssignment pipelines_;
  StreamBuilder builder_;
  std::vector<ScanWatermark> operator_scans_;        // SourceStep::scans for the operator that is being planned.
  std::map<std::string, SharedOperator> operators_;  // By identity.
  std::vector<SharedOperator*> ordered_operators_;   // By first use.
};

// Assigned names can demand one operator for aggregates that no longer have the same input or keys.
void CheckStateIdsAreUnique(const PhysicalPlan& plan) {
  std::map<std::string, const PhysicalNode*> nodes_by_state_id;
  for (const PhysicalNode& node : plan.nodes) {
    const auto* step = std::get_if<OperatorStep>(&node.step);
    if (step == nullptr || step->state_id.empty()) continue;
    const auto [entry, is_new] = nodes_by_state_id.emplace(step->state_id, &node);
    if (is_new) continue;
    throw PlanError(
        "'{}' and '{}' have one state in the checkpoint, but cannot be one operator; remove one of their queries with "
        "--allow-changes, and then add it again",
        entry->second->description, node.description);
  }
}

}  // namespace

PhysicalPlan CreatePhysicalPlan(LogicalPlan logical_plan, JobConnectors connectors, const PlannerOptions& options) {
  ApplyQueryStarts(options.query_starts, logical_plan);
  PhysicalPlan plan{std::move(logical_plan), std::move(connectors)};
  PhysicalPlanner(plan, options).PlanQueries();
  CheckStateIdsAreUnique(plan);
  return plan;
}

}  // namespace lockstep
