#pragma once

#include <map>
#include <memory>
#include <vector>

#include "runtime/execution/epoch_progress.h"
#include "runtime/execution/output_collector.h"
#include "runtime/task_scheduler.h"

namespace lockstep {

// One epoch on one node. It exists from its start or from the first frame for it, until every operator has finished it.
struct Epoch {
  const uint64_t number;
  EpochProgress progress LOCKSTEP_CONTROL_STATE;

  // These do not change after the start, so tasks may read them.
  EpochPlan plan;
  Duration start_time{};
  std::map<int, EpochSpan> spans;  // By source index.

  // By operator index: the rows that wait for the operator, and those that wait for their second hop.
  std::map<int, std::vector<RoutedBatch>> input_batches LOCKSTEP_CONTROL_STATE;
  std::map<int, std::vector<RoutedBatch>> relay_batches LOCKSTEP_CONTROL_STATE;
  // By exchange depth and hop index: the operators whose progress this node has passed on.
  std::map<std::pair<int, size_t>, int> forwarded_counts LOCKSTEP_CONTROL_STATE;

  std::shared_ptr<OutputCollector> collector LOCKSTEP_CONTROL_STATE;
  bool has_audit_task LOCKSTEP_CONTROL_STATE = false;
  size_t source_row_count LOCKSTEP_CONTROL_STATE = 0;
  size_t result_bytes LOCKSTEP_CONTROL_STATE = 0;
  uint8_t report_flags LOCKSTEP_CONTROL_STATE = 0;
  std::map<int, MarkerBound> marker_bounds LOCKSTEP_CONTROL_STATE;  // By operator index, of the shards in `snapshot`.
  NodeSnapshot snapshot LOCKSTEP_CONTROL_STATE;
};

// Tasks of earlier epochs and deeper operators come first, so that rows leave memory before more enter it.
inline constexpr int kMaxPriorityDepth = 1023;
constexpr uint64_t GetTaskPriority(uint64_t epoch_number, int depth) {
  return (epoch_number + 1) * (kMaxPriorityDepth + 1) - std::min(depth, kMaxPriorityDepth);
}

}  // namespace lockstep
