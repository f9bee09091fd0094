#pragma once

#include <memory>

#include "native/serial_operator.h"

namespace lockstep {

// Passes on the rows of its only input. In a serial operator it thus gives rows from timers their exact watermarks and
// order keys, so that a sharded consumer can treat them as a table's.
std::unique_ptr<SerialComputation> CreateWatermarkStamper();

}  // namespace lockstep
