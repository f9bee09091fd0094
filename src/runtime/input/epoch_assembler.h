#pragma once

#include <absl/functional/function_ref.h>

#include "runtime/input/partition_buffer.h"

namespace lockstep {

// Returns SourceStep::kRowOutput: the rows of the slices in canonical order.
Batch AssembleRows(std::span<const ChunkSlice> slices);

// Gives `consume` the same rows, in canonical order only within each batch. A whole chunk is not copied unless it is
// small.
void AssembleSmallBatches(std::span<ChunkSlice> slices, absl::FunctionRef<void(const Batch&)> consume);

// Returns SourceStep::kWatermarkOutput.
Batch AssembleWatermarkChanges(std::vector<WatermarkChange> changes);

}  // namespace lockstep
