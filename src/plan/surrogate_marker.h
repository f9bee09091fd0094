#pragma once

#include <span>

namespace lockstep {

// As the last element of a FieldPath, it selects the field with the unpaired surrogates of its JSON strings, in the
// 3-byte form of WTF-8. Without it each is '?'. Such strings may only be copied, and only to a JSON encoder.
inline constexpr int kSurrogateMarker = -1;

inline std::span<const int> RemoveSurrogateMarker(std::span<const int> path) {
  return path.first(path.size() - (path.back() == kSurrogateMarker));
}

}  // namespace lockstep
