#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace lockstep {

// Returns "; did you mean 'x'?" for the candidate that `name` most probably misspells, or "" if none is close.
std::string SuggestNearestName(std::string_view name, const std::vector<std::string>& candidates);

}  // namespace lockstep
