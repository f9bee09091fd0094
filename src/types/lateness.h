#pragma once

#include <cstdint>

namespace lockstep {

// The effect of a late row on one operator. docs/audit.md has the rule of each operator.
enum class Lateness : uint8_t {
  kDropped,  // No result has the row.
  kPartial,  // The row was processed, but it may have missed results that were emitted or state that had expired.
};

}  // namespace lockstep
