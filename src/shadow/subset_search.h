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

// Returns a subset of the indexes below `count`, other than `baseline`, that matches, or nothing after
// `max_trial_count` trials. It tries local searches by similarity from the whole set and from `baseline`, the prefixes,
// and then all subsets by their distance from `baseline` and from its complement.
std::optional<std::vector<size_t>> SearchSubsets(size_t count, const std::vector<size_t>& baseline,
                                                 size_t max_trial_count, const SubsetScorer& score);

}  // namespace lockstep
