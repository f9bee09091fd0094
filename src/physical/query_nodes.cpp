#include "physical/query_nodes.h"

#include <set>

namespace lockstep {
namespace {

std::vector<StreamId> GetInputStreams(const PhysicalNode& node) {
  if (const auto* transform = std::get_if<TransformStep>(&node.step)) return {transform->input};
  if (const auto* sink = std::get_if<SinkStep>(&node.step)) return sink->inputs;
  std::vector<StreamId> streams;
  if (const auto* step = std::get_if<OperatorStep>(&node.step)) {
    for (const OperatorInput& input : step->inputs) std::ranges::copy(input.streams, std::back_inserter(streams));
  }
  return streams;
}

}  // namespace

std::vector<const PhysicalNode*> FindQueryNodes(const PhysicalPlan& plan, int query_index) {
  std::vector<const PhysicalNode*> nodes;
  std::set<int> producer_indexes;
  for (auto index = static_cast<int>(plan.nodes.size()) - 1; index >= 0; --index) {
    const PhysicalNode& node = plan.nodes[index];
    const auto* sink = std::get_if<SinkStep>(&node.step);
    if (sink != nullptr ? sink->query_index != query_index : !producer_indexes.contains(index)) continue;
    nodes.push_back(&node);
    for (const StreamId stream : GetInputStreams(node)) producer_indexes.insert(stream.node_index);
  }
  return nodes;
}

}  // namespace lockstep
