#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace lockstep {

// Returns a Java regular expression that finds a match in exactly the texts that are SIMILAR TO `pattern` in Flink.
// Throws PlanError for an invalid pattern.
std::string TranslateSimilarPattern(std::string_view pattern, std::optional<char> escape);

}  // namespace lockstep
