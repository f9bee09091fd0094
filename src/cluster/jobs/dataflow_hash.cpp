#include "cluster/jobs/dataflow_hash.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "checkpoint/stored_message.h"

namespace lockstep {
namespace {

std::string FormatStreams(const std::vector<StreamId>& streams) {
  std::string text;
  for (const StreamId& stream : streams) text += fmt::format(" {}.{}", stream.node_index, stream.output_index);
  return text;
}

std::string FormatStep(const SourceStep& source) { return fmt::format("{} {}", source.pipeline_index, source.fields); }
std::string FormatStep(const TransformStep& transform) { return FormatStreams({transform.input}); }
std::string FormatStep(const SinkStep& sink) { return std::to_string(sink.query_index) + FormatStreams(sink.inputs); }

std::string FormatStep(const OperatorStep& step) {
  std::string text = fmt::format("{} {}", step.state_id, static_cast<int>(step.distribution));
  for (const OperatorInput& input : step.inputs)
    text += fmt::format("{} {} {}", FormatStreams(input.streams), input.key_columns, input.is_ordered);
  return text;
}

uint64_t ComputeDataflowHash(const PhysicalPlan& plan) {
  std::string text;
  for (const PhysicalNode& node : plan.nodes) {
    text += fmt::format("{}\n{}\n", node.description,
                        std::visit([](const auto& step) { return FormatStep(step); }, node.step));
  }
  return ComputeChecksum(text);
}

}  // namespace

void SetDataflowHash(const PhysicalPlan& plan, const proto::View& view, proto::StartAttempt& start) {
  if (std::ranges::count(view.members(), view.members(0).release(), &proto::Member::release) != view.members_size())
    start.set_dataflow_hash(ComputeDataflowHash(plan));
}

void CheckDataflowHash(const PhysicalPlan& plan, const proto::StartAttempt& start, const std::string& node_address) {
  if (!start.has_dataflow_hash() || start.dataflow_hash() == ComputeDataflowHash(plan)) return;
  throw JobError(
      "the release of node {} runs job '{}' with other operators than the leader's release. Finish or roll back the "
      "upgrade, and submit the job again",
      node_address, start.job().name());
}

}  // namespace lockstep
