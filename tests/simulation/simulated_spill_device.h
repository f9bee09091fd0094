#pragma once

#include <memory>

#include "common/spill_device.h"
#include "simulation/scheduler.h"

namespace lockstep {

// The number of active faults of each kind. Each affects some of the operations on every node's spill device.
struct SpillFaults {
  int io_error_count = 0;    // A read fails, or a write fails after storing a prefix.
  int corruption_count = 0;  // A read returns a wrong bit, or a write is lost, and neither reports an error.
};

// Both arguments must outlive the last read or write.
std::unique_ptr<SpillDevice> CreateSimulatedSpillDevice(Scheduler& scheduler, const SpillFaults& faults);

}  // namespace lockstep
