#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>

#include "state/state_block.h"

namespace lockstep {

// Receives one segment of a snapshot. The operator adds it as a StateBlock whose header ends with `description`.
using SegmentSink = std::function<void(std::string_view description, std::shared_ptr<const StateObject> object)>;

// Estimates, for segments of which only a part is in use.
struct RunsSize {
  uint64_t entry_count = 0;
  uint64_t byte_count = 0;
};

}  // namespace lockstep
