#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "physical/physical_plan.h"
#include "plan/lookback.h"

namespace lockstep {
namespace {

std::string FormatStreams(const std::vector<StreamId>& streams, const PhysicalPlan& plan) {
  std::vector<std::string> texts;
  for (const StreamId& stream : streams) {
    const auto& step = plan.nodes[stream.node_index].step;
    const auto* operator_step = std::get_if<OperatorStep>(&step);
    std::string& text = texts.emplace_back(fmt::format("#{}", stream.node_index));
    if (operator_step != nullptr && operator_step->output_count > 1) text += fmt::format(".{}", stream.output_index);
    if (std::holds_alternative<SourceStep>(step) && stream.output_index == SourceStep::kWatermarkOutput) {
      text += " watermarks";
    }
  }
  return fmt::format("{}", fmt::join(texts, " + "));
}

std::string DescribeInputs(const SourceStep& source, const PhysicalPlan& plan) {
  return fmt::format("pipeline {}{}", source.pipeline_index,
                     plan.pipelines[source.pipeline_index].is_ordered ? "" : ", unordered");
}

std::string DescribeInputs(const TransformStep& transform, const PhysicalPlan& plan) {
  return FormatStreams({transform.input}, plan);
}

std::string DescribeInputs(const SinkStep& sink, const PhysicalPlan& plan) { return FormatStreams(sink.inputs, plan); }

std::string DescribeInputs(const OperatorStep& step, const PhysicalPlan& plan) {
  std::vector<std::string> texts;
  for (const OperatorInput& input : step.inputs) {
    if (input.streams.empty()) continue;
    std::string& text = texts.emplace_back(FormatStreams(input.streams, plan));
    if (step.distribution == Distribution::kHash)
      text += input.key_columns.empty() ? " to all" : fmt::format(" by ${}", fmt::join(input.key_columns, ", $"));
    if (input.is_ordered) text += " in order";
  }
  if (step.distribution == Distribution::kSingle) texts.emplace_back("one instance");
  if (step.distribution == Distribution::kLocal) texts.emplace_back("before the exchange");
  return fmt::format("{}", fmt::join(texts, "; "));
}

std::string ExplainQueries(const PhysicalPlan& plan) {
  std::string text = "Queries\n";
  for (size_t index = 0; index < plan.query_reports.size(); ++index) {
    const Query& query = plan.logical_plan.queries[index];
    const QueryReport& report = plan.query_reports[index];
    text += fmt::format("  {} (line {}): {}\n", query.sink->name, query.location.line,
                        report.is_native ? "native" : "reference, because " + report.fallback_reason);
    if (!report.order_sensitivity.empty()) text += fmt::format("    depends on order: {}\n", report.order_sensitivity);
    if (const std::string lookbacks = DescribeLookbacks(*query.root); !lookbacks.empty()) {
      text += fmt::format("    lookback: {}\n", lookbacks);
    }
  }
  return text;
}

std::string ExplainSharedState(const PhysicalPlan& plan) {
  std::string text;
  for (size_t index = 0; index < plan.nodes.size(); ++index) {
    const auto* step = std::get_if<OperatorStep>(&plan.nodes[index].step);
    if (step == nullptr || step->state_id.empty()) continue;
    std::set<int> query_indexes;
    for (const std::vector<int>& indexes : step->query_indexes) query_indexes.insert(indexes.begin(), indexes.end());
    if (query_indexes.size() < 2) continue;
    std::vector<std::string_view> names;
    names.reserve(query_indexes.size());
    for (const int query_index : query_indexes) names.push_back(plan.logical_plan.queries[query_index].sink->name);
    text += fmt::format("  #{}: {}\n", index, fmt::join(names, ", "));
  }
  return "Shared state\n" + (text.empty() ? "  none\n" : text);
}

std::string ExplainNodes(const PhysicalPlan& plan) {
  std::string text = "Physical plan\n";
  for (size_t index = 0; index < plan.nodes.size(); ++index) {
    const PhysicalNode& node = plan.nodes[index];
    const std::string inputs = std::visit([&](const auto& step) { return DescribeInputs(step, plan); }, node.step);
    text += fmt::format("  #{} {} <- {}\n", index, node.description, inputs);
  }
  return text;
}

}  // namespace

std::string ExplainPlan(const PhysicalPlan& plan) {
  return fmt::format("{}\n{}\n{}", ExplainQueries(plan), ExplainSharedState(plan), ExplainNodes(plan));
}

}  // namespace lockstep
