#include "server/monitoring/plan_json.h"

namespace lockstep {
namespace {

using Json = nlohmann::json;

void AppendInputs(const std::vector<StreamId>& streams, Json& step) {
  for (const StreamId& stream : streams) step["inputs"].push_back(stream.node_index);
}

void DescribeStep(const SourceStep& source, Json& step) {
  step.update({{"kind", "source"}, {"table", source.table->name}});
}

void DescribeStep(const TransformStep& transform, Json& step) {
  step["kind"] = "transform";
  AppendInputs({transform.input}, step);
}

void DescribeStep(const OperatorStep& operator_step, Json& step) {
  step["kind"] = operator_step.distribution == Distribution::kLocal ? "combiner" : "operator";
  for (const OperatorInput& input : operator_step.inputs) AppendInputs(input.streams, step);
}

void DescribeStep(const SinkStep& sink, Json& step) {
  step.update({{"kind", "sink"}, {"query_index", sink.query_index}});
  AppendInputs(sink.inputs, step);
}

}  // namespace

Json FormatPlanGraph(const PhysicalPlan& plan) {
  Json steps = Json::array();
  for (const PhysicalNode& node : plan.nodes) {
    Json step = {{"description", node.description}, {"inputs", Json::array()}};
    std::visit([&](const auto& alternative) { DescribeStep(alternative, step); }, node.step);
    steps.push_back(std::move(step));
  }
  return {{"steps", std::move(steps)}};
}

}  // namespace lockstep
