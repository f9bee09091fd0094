#pragma once

#include <algorithm>
#include <string_view>

#include "common/simd.h"

namespace lockstep {

bool IsUtf8(std::string_view text);

// The same, but faster for short ASCII. `text` has Record::kPadding.
LOCKSTEP_INLINE inline bool IsPaddedUtf8(std::string_view text) {
  // The second block is the first again for a short text, so that it reads no further cache line.
  const size_t last_index = std::clamp<size_t>(text.size(), 32, 64) - 32;
  const uint64_t non_ascii = (ByteBlock<32>(text.begin()) | ByteBlock<32>(text.begin() + last_index)).FindNonAscii();
  return (text.size() <= 64 && (non_ascii & MakeLowMask(text.size() - last_index)) == 0) || IsUtf8(text);
}

}  // namespace lockstep
