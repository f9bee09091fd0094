#include "runtime/execution/dataflow_graph.h"

#include <xxhash.h>

#include <algorithm>
#include <cmath>

#include "runtime/exchange/key_group_splitter.h"

namespace lockstep {
namespace {

// Reading, decoding and ordering a row, in the unit of OperatorStep::cost.
constexpr double kSourceCost = 10;

}  // namespace

DataflowGraph::DataflowGraph(std::shared_ptr<const PhysicalPlan> plan, const Topology& topology, int parallelism)
    : plan_(std::move(plan)),
      consumers_(plan_->nodes.size()),
      layouts_(plan_->nodes.size()),
      query_producers_(plan_->logical_plan.queries.size()),
      stages_(1) {
  ConnectNodes();
  AssignStages();
  AssignShards(topology, parallelism);
}

std::span<const DataflowGraph::Consumer> DataflowGraph::GetConsumers(StreamId stream) const {
  const auto& outputs = consumers_[stream.node_index];
  if (static_cast<size_t>(stream.output_index) >= outputs.size()) return {};
  return outputs[stream.output_index];
}

bool DataflowGraph::ReachesExchange(StreamId stream) const {
  return std::ranges::any_of(GetConsumers(stream), [&](const Consumer& consumer) {
    const auto* step = std::get_if<OperatorStep>(&plan_->nodes[consumer.step_index].step);
    return step != nullptr ? step->distribution != Distribution::kLocal : ReachesExchange({consumer.step_index});
  });
}

bool DataflowGraph::NeedsCuts(int pipeline_index) const {
  const auto is_pipeline_source = [&](int producer_index) {
    const auto* source = std::get_if<SourceStep>(&plan_->nodes[producer_index].step);
    return source != nullptr && source->pipeline_index == pipeline_index;
  };
  const std::vector<Query>& queries = plan_->logical_plan.queries;
  for (int query_index = 0; query_index < std::ssize(queries); ++query_index) {
    const Sink& sink = *plan_->connectors.sinks.at(queries[query_index].sink->table_index);
    if (sink.NeedsWatermarks() && std::ranges::any_of(GetQueryProducers(query_index), is_pipeline_source)) return true;
  }
  return std::ranges::any_of(operator_indexes_, [&](int operator_index) {
    return std::ranges::any_of(layouts_[operator_index].producer_indexes, is_pipeline_source);
  });
}

int DataflowGraph::FindProducer(StreamId stream) const {
  const auto* transform = std::get_if<TransformStep>(&plan_->nodes[stream.node_index].step);
  return transform != nullptr ? FindProducer(transform->input) : stream.node_index;
}

void DataflowGraph::ConnectNodes() {
  const auto connect = [&](StreamId stream, Consumer consumer) {
    auto& outputs = consumers_[stream.node_index];
    outputs.resize(std::max<size_t>(outputs.size(), stream.output_index + 1));
    outputs[stream.output_index].push_back(consumer);
    return FindProducer(stream);
  };
  for (int index = 0; index < static_cast<int>(plan_->nodes.size()); ++index) {
    const auto& step = plan_->nodes[index].step;
    if (const auto* transform = std::get_if<TransformStep>(&step)) {
      connect(transform->input, {index});
    } else if (const auto* sink = std::get_if<SinkStep>(&step)) {
      for (const StreamId stream : sink->inputs)
        query_producers_[sink->query_index].push_back(connect(stream, {index}));
    } else if (const auto* operation = std::get_if<OperatorStep>(&step)) {
      operator_indexes_.push_back(index);
      for (int input_index = 0; input_index < static_cast<int>(operation->inputs.size()); ++input_index) {
        int stream_rank = 0;
        for (const StreamId stream : operation->inputs[input_index].streams) {
          layouts_[index].producer_indexes.push_back(connect(stream, {index, input_index, stream_rank++}));
        }
      }
    } else {
      source_indexes_.push_back(index);
    }
  }
}

// Local operators take odd stages and distributed ones even stages, so that as few stages as possible need an exchange.
void DataflowGraph::AssignStages() {
  for (const int index : operator_indexes_) {
    OperatorLayout& layout = layouts_[index];
    for (const int producer_index : layout.producer_indexes) {
      layout.stage = std::max(layout.stage, layouts_[producer_index].stage + 1);
    }
    const bool is_distributed = GetStep<OperatorStep>(index).distribution != Distribution::kLocal;
    if (is_distributed != (layout.stage % 2 == 0)) ++layout.stage;
    stages_.resize(std::max<size_t>(stages_.size(), layout.stage + 1));
    stages_[layout.stage].operator_indexes.push_back(index);
    stages_[layout.stage].has_exchange = is_distributed;
  }
}

// Operators run beside each other, and dividing rows among shards costs a copy. So an operator gets only as many shards
// as it needs to keep up with the rest of the job.
void DataflowGraph::AssignShards(const Topology& topology, int parallelism) {
  const KeyGroupRange key_groups = topology.node_ranges.at(topology.node_index);
  double total_cost = kSourceCost;
  int hashed_count = 0;
  for (const int index : operator_indexes_) {
    total_cost += GetStep<OperatorStep>(index).cost;
    hashed_count += GetStep<OperatorStep>(index).distribution == Distribution::kHash;
  }
  const double headroom = parallelism > 4 ? 1.5 : 1;
  for (const int index : operator_indexes_) {
    const OperatorStep& step = GetStep<OperatorStep>(index);
    OperatorLayout& layout = layouts_[index];
    const int count =
        std::clamp(static_cast<int>(std::ceil(parallelism * headroom * step.cost / total_cost)), 1, parallelism);
    if (step.distribution == Distribution::kLocal) {
      layout.shard_ranges.resize(count);
    } else if (step.distribution == Distribution::kHash) {
      // Firing and snapshots take time in proportion to state, not rows, and should use every thread too.
      layout.shard_ranges = DivideKeyGroups(key_groups, std::max(count, parallelism / hashed_count));
    } else {
      AssignSingleShard(step, topology, layout);
    }
    layout.first_shard_index = shard_count_;
    shard_count_ += static_cast<int>(layout.shard_ranges.size());
  }
}

void DataflowGraph::AssignSingleShard(const OperatorStep& step, const Topology& topology,
                                      OperatorLayout& layout) const {
  const std::string_view base_id = GetBaseStateId(step.state_id);
  layout.single_key_group = GetKeyGroup(XXH3_64bits(base_id.data(), base_id.size()));
  const auto is_source = [&](int index) { return std::holds_alternative<SourceStep>(plan_->nodes[index].step); };
  if (topology.group_count > 1 && step.has_small_state && step.inputs.front().is_ordered &&
      std::ranges::all_of(layout.producer_indexes, is_source)) {
    layout.ring.emplace(topology, layout.single_key_group);
    layout.single_key_group = layout.ring->own_key_group().value_or(layout.single_key_group);
  }
  if (topology.node_ranges[topology.node_index].Contains(layout.single_key_group)) {
    layout.shard_ranges = {{layout.single_key_group, layout.single_key_group + 1}};
  }
}

}  // namespace lockstep
