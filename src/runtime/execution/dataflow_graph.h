#pragma once

#include <map>
#include <memory>
#include <vector>

#include "physical/physical_plan.h"
#include "runtime/exchange/operator_ring.h"

namespace lockstep {

// A physical plan as one node runs it: who consumes each stream, and the stage and shards of each operator.
// Within an epoch, sources are stage 0 and a stage starts when the one before it has finished. Immutable.
class DataflowGraph {
 public:
  struct Consumer {
    int step_index = 0;
    int input_index = 0;  // Operators only, like `stream_rank`.
    int stream_rank = 0;  // The index in OperatorInput::streams.

    auto operator<=>(const Consumer& other) const = default;
  };

  struct OperatorLayout {
    int stage = 0;
    std::vector<int> producer_indexes;        // The sources and operators whose watermarks it follows.
    uint32_t single_key_group = 0;            // For Distribution::kSingle.
    std::optional<OperatorRing> ring;         // For some of those, in a large cluster.
    std::vector<KeyGroupRange> shard_ranges;  // This node's shards; for kLocal only their number counts.
    int first_shard_index = 0;                // Among the shards of all operators on this node.
  };

  struct Stage {
    std::vector<int> operator_indexes;
    bool has_exchange = false;
  };

  DataflowGraph(std::shared_ptr<const PhysicalPlan> plan, const Topology& topology, int parallelism);

  const PhysicalPlan& plan() const { return *plan_; }

  template <typename Step>
  const Step& GetStep(int step_index) const {
    return std::get<Step>(plan_->nodes[step_index].step);
  }

  const OperatorInput& GetInput(const Consumer& consumer) const {
    return GetStep<OperatorStep>(consumer.step_index).inputs[consumer.input_index];
  }

  const std::vector<int>& source_indexes() const { return source_indexes_; }
  const std::vector<int>& operator_indexes() const { return operator_indexes_; }  // In the order of their shards.
  const std::vector<Stage>& stages() const { return stages_; }
  int shard_count() const { return shard_count_; }
  const OperatorLayout& GetLayout(int operator_index) const { return layouts_[operator_index]; }
  const std::vector<int>& GetQueryProducers(int query_index) const { return query_producers_[query_index]; }
  std::span<const Consumer> GetConsumers(StreamId stream) const;
  bool IsConsumed(StreamId stream) const { return !GetConsumers(stream).empty(); }
  bool ReachesExchange(StreamId stream) const;  // Whether its rows go to an operator that is not local.
  bool NeedsCuts(int pipeline_index) const;     // Whether it feeds an operator, or a sink that needs watermarks.

 private:
  void ConnectNodes();
  void AssignStages();
  void AssignShards(const Topology& topology, int parallelism);
  void AssignSingleShard(const OperatorStep& step, const Topology& topology, OperatorLayout& layout) const;
  int FindProducer(StreamId stream) const;

  std::shared_ptr<const PhysicalPlan> plan_;
  std::vector<int> source_indexes_;
  std::vector<int> operator_indexes_;
  std::vector<std::vector<std::vector<Consumer>>> consumers_;  // By step index and output index.
  std::vector<OperatorLayout> layouts_;                        // By step index.
  std::vector<std::vector<int>> query_producers_;
  std::vector<Stage> stages_;
  int shard_count_ = 0;
};

}  // namespace lockstep
