#pragma once

#include <optional>
#include <string>

#include "runtime/execution/operator_executor.h"

namespace lockstep {

// Runs this node's member of an OperatorRing.
class RingExecutor final : public OperatorExecutor {
 public:
  RingExecutor(const ExecutionContext& context, int operator_index, KeyGroupRange range, EngineHost& host)
      : OperatorExecutor(context, operator_index, {&range, 1}), host_(host) {}

  void Start() override LOCKSTEP_IN_EVENT;
  void AddQueueTimes(QueueTimes& times) const override LOCKSTEP_IN_EVENT;

  // `state` is what follows the operator index in a FrameKind::kRingState frame.
  void ReceiveState(std::string state) LOCKSTEP_IN_EVENT;

 private:
  bool StartInput(ShardSlot& slot) override LOCKSTEP_IN_EVENT;
  void StartMerge(ShardSlot& slot) LOCKSTEP_IN_EVENT;
  RowExchange::RouteFunction PrepareFold(ShardSlot& slot) LOCKSTEP_IN_EVENT;
  std::string ExportState(Shard& shard) const;

  EngineHost& host_;
  std::optional<std::string> state_ LOCKSTEP_CONTROL_STATE;  // Present when it is this member's turn.
};

}  // namespace lockstep
