#pragma once

#include <array>
#include <optional>
#include <vector>

#include "runtime/execution/dataflow_graph.h"

namespace lockstep {

// Tracks which operators have all their rows of one epoch on one node, and with which watermark. An operator waits only
// for its own producers. Its input passes one phase for those on this node, and then one for each hop of its exchange,
// which is complete when this node and each of the hop's senders have reported progress. Not thread-safe.
class EpochProgress {
 public:
  struct Phase {
    int operator_index = 0;
    size_t passed_hop_count = 0;

    bool operator==(const Phase& other) const = default;
  };

  EpochProgress(const DataflowGraph& graph, const Topology& topology);

  // The source or operator has routed all its rows of the epoch on this node.
  void FinishProducer(int step_index, int64_t watermark);

  // This node or a sender has passed on all rows for `phase`. Throws JobError if all have done so before.
  void RecordProgress(Phase phase, int64_t watermark);

  // Returns each phase once, after it has become complete.
  std::optional<Phase> TakeCompletePhase();

  bool IsComplete(Phase phase) const {
    return steps_[phase.operator_index].pending_counts[phase.passed_hop_count] == 0;
  }
  bool IsFinished() const { return unfinished_producer_count_ == 0; }
  int64_t GetInputWatermark(int operator_index) const { return steps_[operator_index].input_watermark; }
  int64_t GetOutputWatermark(int step_index) const { return steps_[step_index].output_watermark.value(); }

 private:
  struct StepProgress {
    std::array<int, Topology::kMaxHopCount + 1> pending_counts{};  // By Phase::passed_hop_count.
    int64_t input_watermark = kMaxWatermark;                       // The least so far.
    std::optional<int64_t> output_watermark;
  };

  const DataflowGraph& graph_;
  std::vector<StepProgress> steps_;  // By step index.
  std::vector<Phase> complete_phases_;
  size_t unfinished_producer_count_;
};

}  // namespace lockstep
