#include "physical/query_nodes.h"

#include <algorithm>
#include <set>

#include "plan/fingerprint.h"

namespace lockstep {
namespace {

void AppendInputStateNames(const PhysicalPlan& plan, const PhysicalNode& node, std::vector<StateName>& names) {
  for (const StreamId stream : GetInputStreams(node)) {
    const PhysicalNode& producer = plan.nodes[stream.node_index];
    const auto* step = std::get_if<OperatorStep>(&producer.step);
    if (step != nullptr && !step->state_names.empty()) names.push_back(step->state_names.at(stream.output_index));
    AppendInputStateNames(plan, producer, names);
  }
}

}  // namespace

std::vector<StreamId> GetInputStreams(const PhysicalNode& node) {
  if (const auto* transform = std::get_if<TransformStep>(&node.step)) return {transform->input};
  if (const auto* sink = std::get_if<SinkStep>(&node.step)) return sink->inputs;
  std::vector<StreamId> streams;
  if (const auto* step = std::get_if<OperatorStep>(&node.step)) {
    for (const OperatorInput& input : step->inputs) std::ranges::copy(input.streams, std::back_inserter(streams));
  }
  return streams;
}

std::vector<const PhysicalNode*> ListSinkNodes(const PhysicalPlan& plan) {
  std::vector<const PhysicalNode*> sink_nodes(plan.logical_plan.queries.size());
  for (const PhysicalNode& node : plan.nodes) {
    if (const auto* sink = std::get_if<SinkStep>(&node.step)) sink_nodes.at(sink->query_index) = &node;
  }
  return sink_nodes;
}

std::vector<const PhysicalNode*> FindQueryNodes(const PhysicalPlan& plan, const PhysicalNode& sink_node) {
  std::vector<const PhysicalNode*> nodes;
  // A producer precedes its consumers in the plan.
  for (std::set<const PhysicalNode*, std::greater<>> pending_nodes = {&sink_node}; !pending_nodes.empty();) {
    nodes.push_back(pending_nodes.extract(pending_nodes.begin()).value());
    for (const StreamId stream : GetInputStreams(*nodes.back()))
      pending_nodes.insert(&plan.nodes.at(stream.node_index));
  }
  return nodes;
}

std::vector<const PhysicalNode*> FindQueryNodes(const PhysicalPlan& plan, int query_index) {
  return FindQueryNodes(plan, *ListSinkNodes(plan).at(query_index));
}

std::vector<StateName> ListQueryStateNames(const PhysicalPlan& plan, const PhysicalNode& sink_node) {
  std::vector<StateName> names;
  AppendInputStateNames(plan, sink_node, names);
  return names;
}

std::vector<StateName> ListQueryStateNames(const PhysicalPlan& plan, int query_index) {
  return ListQueryStateNames(plan, *ListSinkNodes(plan).at(query_index));
}

bool HasSameStateLayouts(const PhysicalPlan& plan, const PhysicalPlan& other_plan, int query_index) {
  return ComputeStructureFingerprint(*plan.logical_plan.queries.at(query_index).root) ==
             ComputeStructureFingerprint(*other_plan.logical_plan.queries.at(query_index).root) &&
         std::ranges::equal(ListQueryStateNames(plan, query_index), ListQueryStateNames(other_plan, query_index), {},
                            &StateName::layout, &StateName::layout);
}

}  // namespace lockstep
