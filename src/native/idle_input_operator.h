#pragma once

#include <memory>

#include "native/operator.h"
#include "native/watermark_tree.h"
#include "plan/window.h"

namespace lockstep {

// An input of a window operator that skips idle inputs (plan/idle_inputs.h).
struct IdleInput {
  std::vector<WatermarkNode> watermark_nodes;  // Their root is the window operator.
  size_t producer_index = 0;                   // Among them.
  AttachedWindow window;
  int time_column = -1;  // Unless it is -1, the window operator assigns a TUMBLE window by it.
};

// Precedes that input. Input 0 has the producer's rows, with sort keys. Input 1 is the window operator's
// SourceStep::kWatermarkOutput, in order. The output watermark is raised to the window operator's floor, and a row is
// reported as late if that floor had fired its window when the producer emitted it. It may start without state.
std::unique_ptr<Operator> CreateIdleInputOperator(const IdleInput& input);

}  // namespace lockstep
