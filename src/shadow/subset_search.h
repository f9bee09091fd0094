#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <vector>

namespace lockstep {

struct SubsetScore {
  bool is_match = false;
  double similarity = 0;  // Greater is closer to a match.
};

// Receives ascending indexes.
using SubsetScorer = std::function<SubsetScore(const std::vector<size_t>& indexes)>;

// Returns a non-empty subset of the indexes below `count` that matches, or nothing after `max_trial_count` trials. It
// tries the whole set, local searches by similarity, the prefixes, and then all subsets from the extreme sizes inward.
std::optional<std::vector<size_t>> SearchSubsets(size_t count, size_t max_trial_count, const SubsetScorer& score);

}  // namespace lockstep
