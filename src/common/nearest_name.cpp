#include "common/nearest_name.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <utility>

namespace lockstep {
namespace {

constexpr size_t kMaxComparedSize = 128;

// The Levenshtein distance, without regard to case.
size_t ComputeEditDistance(std::string_view left, std::string_view right) {
  std::vector<size_t> distances(right.size() + 1);
  std::iota(distances.begin(), distances.end(), 0);
  for (const char left_character : left) {
    size_t diagonal = distances[0]++;
    for (size_t i = 0; i < right.size(); ++i) {
      const size_t substitution = diagonal + (absl::ascii_tolower(left_character) != absl::ascii_tolower(right[i]));
      diagonal = std::exchange(distances[i + 1], std::min({substitution, distances[i] + 1, distances[i + 1] + 1}));
    }
  }
  return distances.back();
}

}  // namespace

std::string SuggestNearestName(std::string_view name, const std::vector<std::string>& candidates) {
  if (name.size() > kMaxComparedSize) return "";
  const std::string* nearest = nullptr;
  size_t least_distance = std::min(name.size(), std::max<size_t>(name.size() / 4, 2) + 1);
  for (const std::string& candidate : candidates) {
    if (candidate.size() > kMaxComparedSize) continue;
    const size_t distance = ComputeEditDistance(name, candidate);
    if (distance < least_distance) {
      least_distance = distance;
      nearest = &candidate;
    }
  }
  return nearest == nullptr ? "" : fmt::format("; did you mean '{}'?", *nearest);
}

}  // namespace lockstep
