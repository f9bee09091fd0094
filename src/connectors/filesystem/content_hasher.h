#pragma once

#include <xxhash.h>

#include <cstdint>
#include <string_view>

namespace lockstep {

// Computes SkipEntry::content_hash. Users' SQL holds the result, so the algorithm must not change.
class ContentHasher {
 public:
  // `is_truncated` is set for the rest of a truncated file, which must not match a record of the restored file.
  ContentHasher& AddRecord(std::string_view payload, bool is_truncated = false) {
    state_ = XXH3_64bits_withSeed(payload.data(), payload.size(), state_ + is_truncated);
    return *this;
  }

  uint32_t GetHash() const { return static_cast<uint32_t>(state_); }

 private:
  uint64_t state_ = 0;
};

}  // namespace lockstep
