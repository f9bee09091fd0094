#pragma once

#include <string>
#include <string_view>

namespace lockstep {

// Returns the OperatorStep::state_id for text that identifies an operator's state and its layout.
std::string ComputeStateId(std::string_view identity);

}  // namespace lockstep
