#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "common/buffer_manager.h"
#include "native/serial_operator.h"
#include "plan/logical_plan.h"
#include "types/ttl_clock.h"

// A serial subtree takes a few thousand steps, each one row or one watermark at one scan, and then runs them through
// one node at a time. Everything that a node emits is labelled with the step that caused it, which restores the order.
namespace lockstep {

// A node's output for those steps. Within one step, rows precede the watermark.
struct StepTrace {
  static constexpr int64_t kResultId = -1;

  struct WatermarkChange {
    int64_t step = 0;
    int64_t watermark = 0;
  };

  // Their positions are their steps, which ascend. The partition id is kResultId if a stateful node has produced the
  // row, and otherwise 0.
  Batch rows;
  int64_t initial_watermark = kMinWatermark;
  std::vector<WatermarkChange> watermark_changes;

  int64_t GetFinalWatermark() const {
    return watermark_changes.empty() ? initial_watermark : watermark_changes.back().watermark;
  }

  void RaiseWatermark(int64_t step, int64_t watermark) {
    if (watermark > GetFinalWatermark()) watermark_changes.push_back({step, watermark});
  }
};

// Computes one node. Not thread-safe.
class SerialStage {
 public:
  using LateRowReporter = std::function<void(const Batch& trace_rows, uint32_t row, Lateness lateness)>;

  virtual ~SerialStage() = default;

  virtual StepTrace Run(std::span<StepTrace> inputs, const LateRowReporter& report_late_row) = 0;

  virtual void ProcessTick(const ClockTick& /*tick*/) {}  // As in RowOperator.

  // `input_watermark` is the minimum over the inputs.
  virtual int64_t GetOutputWatermark(int64_t input_watermark) const { return input_watermark; }

  // As in SerialComputation.
  virtual MarkerBound FindMarkerBound() { return {}; }
  virtual void Snapshot(const std::string& /*header_prefix*/, BlockIdSequence& /*block_ids*/, StateWriter& /*writer*/) {
  }
  virtual void Restore(ByteReader& /*header*/, const StateBlock& /*block*/) {}
  virtual OperatorMetrics GetMetrics() const { return {}; }
};

bool HasNativeStage(const LogicalNode& node);

// `node` is not a scan.
std::unique_ptr<SerialStage> CreateSerialStage(const LogicalNodePtr& node, bool prefers_native,
                                               const std::shared_ptr<PageAllocator>& pages);

// Requires IsSerialJoin(node).
std::unique_ptr<SerialComputation> CreateSerialJoin(const LogicalNode& node, bool keeps_timer_order,
                                                    const std::shared_ptr<PageAllocator>& pages);

}  // namespace lockstep
