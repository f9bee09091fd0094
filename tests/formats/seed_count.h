#pragma once

#include <cstdint>
#include <cstdlib>
#include <string>

namespace lockstep {

// Scales the length of the seeded fuzz tests.
inline uint64_t GetSeedCount() {
  const char* text = std::getenv("LOCKSTEP_FUZZ_SEED_COUNT");
  return text == nullptr ? 20 : std::stoull(text);
}

}  // namespace lockstep
