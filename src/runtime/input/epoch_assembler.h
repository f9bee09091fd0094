#pragma once

#include "runtime/input/partition_buffer.h"

namespace lockstep {

// Returns SourceStep::kRowOutput: the rows of the slices in canonical order.
Batch AssembleRows(std::span<const ChunkSlice> slices);

// Returns SourceStep::kWatermarkOutput.
Batch AssembleWatermarkChanges(std::vector<WatermarkChange> changes);

}  // namespace lockstep
