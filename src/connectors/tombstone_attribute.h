#pragma once

#include <string_view>

namespace lockstep {

// Starts the attributes (AttributedRowConsumer) of a message without a value.
inline constexpr std::string_view kTombstoneAttribute = " value=null";

}  // namespace lockstep
