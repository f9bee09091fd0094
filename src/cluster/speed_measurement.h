#pragma once

#include <cstddef>

#include "common/environment.h"

namespace lockstep {

// Implements Environment::MeasureSpeed: the speed of the processor, in multiplications per nanosecond of CPU time,
// times the share of `thread_count` CPUs that the whole process gets while that many extra threads compete for them.
// Blocks.
double MeasureThreadSpeed(size_t thread_count, Duration duration);

}  // namespace lockstep
