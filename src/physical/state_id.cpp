#include "physical/state_id.h"

#include <fmt/format.h>
#include <xxhash.h>

namespace lockstep {

std::string ComputeStateId(std::string_view identity) {
  const XXH128_hash_t hash = XXH3_128bits(identity.data(), identity.size());
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

}  // namespace lockstep
