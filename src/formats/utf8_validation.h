#pragma once

#include <algorithm>
#include <string_view>

#include "common/simd.h"

namespace lockstep {

bool IsUtf8(std::string_view text);

// The same, but faster for short ASCII. `text` has Record::kPadding.
LOCKSTEP_INLINE inline bool IsPaddedUtf8(std::string_view text) {
  const size_t ascii_size = std::countr_zero(ByteBlock<64>(text.begin()).FindNonAscii());
  return __builtin_expect(text.size() <= ascii_size, 1) || IsUtf8(text);
}

}  // namespace lockstep
