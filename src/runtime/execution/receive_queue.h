#pragma once

#include <deque>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "runtime/execution/flow_limits.h"
#include "runtime/execution/routed_batch.h"
#include "runtime/task_scheduler.h"

namespace lockstep {

// Delivers the frames from other nodes in their order. Rows beyond FlowLimits::received_bytes spill first. Withholding
// credit cannot bound them, because an operator starts an epoch only when it has all of its rows.
class ReceiveQueue {
 public:
  using DeliverFunction = std::function<void(std::span<RoutedBatch> batches)>;

  // All references must outlive it.
  ReceiveQueue(const FlowLimits& limits, RowSpiller& row_spiller, TaskScheduler& scheduler)
      : limits_(limits), row_spiller_(row_spiller), scheduler_(scheduler) {}

  // Calls `deliver` with `batches`, in this event or a later one.
  void AddFrame(std::vector<RoutedBatch> batches, DeliverFunction deliver) LOCKSTEP_IN_EVENT;

  void ReleaseEpochs(uint64_t finished_epoch_count) LOCKSTEP_IN_EVENT;

 private:
  struct QueuedFrame {
    std::vector<RoutedBatch> batches;  // They belong to a task while `is_spilling`.
    DeliverFunction deliver;
    bool is_spilling = false;
  };

  void DeliverFrames() LOCKSTEP_IN_EVENT;

  const FlowLimits& limits_ LOCKSTEP_CONTROL_STATE;
  RowSpiller& row_spiller_;
  TaskScheduler& scheduler_;
  std::deque<QueuedFrame> frames_ LOCKSTEP_CONTROL_STATE;
  std::map<uint64_t, size_t> epoch_bytes_ LOCKSTEP_CONTROL_STATE;  // The parts of `resident_bytes_`, by epoch number.
  size_t resident_bytes_ LOCKSTEP_CONTROL_STATE = 0;
};

}  // namespace lockstep
