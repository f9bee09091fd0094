#include "runtime/execution/epoch_progress.h"

#include <algorithm>

namespace lockstep {

EpochProgress::EpochProgress(const DataflowGraph& graph, const Topology& topology)
    : graph_(graph),
      steps_(graph.plan().nodes.size()),
      unfinished_producer_count_(graph.source_indexes().size() + graph.operator_indexes().size()) {
  for (const int operator_index : graph.operator_indexes()) {
    const DataflowGraph::OperatorLayout& layout = graph.GetLayout(operator_index);
    auto& pending_counts = steps_[operator_index].pending_counts;
    pending_counts[0] = static_cast<int>(layout.producer_indexes.size());
    LOCKSTEP_CHECK(pending_counts[0] != 0, "operator {} has no input", operator_index);
    for (size_t hop_index = 0; hop_index < layout.hop_count; ++hop_index) {
      pending_counts[hop_index + 1] = topology.hops[hop_index].sender_count + 1;
    }
  }
}

void EpochProgress::FinishProducer(int step_index, int64_t watermark) {
  LOCKSTEP_CHECK(!steps_[step_index].output_watermark, "step {} finishes an epoch twice", step_index);
  steps_[step_index].output_watermark = watermark;
  --unfinished_producer_count_;
  for (const int operator_index : graph_.GetDependentOperators(step_index)) RecordProgress({operator_index}, watermark);
}

void EpochProgress::RecordProgress(Phase phase, int64_t watermark) {
  if (IsComplete(phase)) {
    throw JobError("malformed data: operator {} expects no progress after {} hops", phase.operator_index,
                   phase.passed_hop_count);
  }
  StepProgress& step = steps_[phase.operator_index];
  step.input_watermark = std::min(step.input_watermark, watermark);
  if (--step.pending_counts[phase.passed_hop_count] == 0) complete_phases_.push_back(phase);
}

std::optional<EpochProgress::Phase> EpochProgress::TakeCompletePhase() {
  if (complete_phases_.empty()) return {};
  const Phase phase = complete_phases_.back();
  complete_phases_.pop_back();
  return phase;
}

}  // namespace lockstep
