#include "physical/stream_union.h"

namespace lockstep {

void UniteStreams(const std::map<StreamId, StreamId>& added_streams, std::vector<PhysicalNode>& nodes) {
  std::vector<std::vector<int>> new_indexes;  // By old index: the node and its copy, if any.
  const auto list_new_streams = [&](const std::vector<StreamId>& old_streams) {
    std::vector<StreamId> streams;
    const auto add_stream = [&](StreamId stream) {
      for (const int index : new_indexes.at(stream.node_index)) streams.push_back({index, stream.output_index});
    };
    for (const StreamId stream : old_streams) {
      add_stream(stream);
      if (added_streams.contains(stream)) add_stream(added_streams.at(stream));
    }
    return streams;
  };
  for (PhysicalNode& node : std::exchange(nodes, {})) {
    const auto add_node = [&] {
      new_indexes.back().push_back(static_cast<int>(nodes.size()));
      nodes.push_back(node);
    };
    new_indexes.emplace_back();
    if (auto* transform = std::get_if<TransformStep>(&node.step)) {
      for (const StreamId input : list_new_streams({transform->input})) {
        transform->input = input;
        add_node();
      }
      continue;
    }
    if (auto* sink = std::get_if<SinkStep>(&node.step)) sink->inputs = list_new_streams(sink->inputs);
    if (auto* step = std::get_if<OperatorStep>(&node.step)) {
      for (OperatorInput& input : step->inputs) input.streams = list_new_streams(input.streams);
    }
    add_node();
  }
}

}  // namespace lockstep
