#pragma once

#include <array>

#include "common/simd.h"
#include "types/column.h"

namespace lockstep {

// Column::SetString for `text` that has Record::kPadding. It copies whole blocks instead of calling memcpy.
LOCKSTEP_INLINE inline void StorePaddedString(const char* text, size_t size, Column& column, StringRef& element) {
  static constexpr auto kInlineMasks = [] {
    std::array<std::array<uint64_t, 2>, StringRef::kInlineCapacity + 1> masks{};
    for (size_t length = 0; length < masks.size(); ++length) {
      for (size_t index = 4; index < length + 4; ++index) masks[length][index / 8] |= uint64_t{0xff} << index % 8 * 8;
    }
    return masks;
  }();
  if (size <= StringRef::kInlineCapacity) {
    const uint64_t words[] = {(uint64_t{LoadUnaligned<uint32_t>(text)} << 32 & kInlineMasks[size][0]) | size,
                              LoadUnaligned<uint64_t>(text + 4) & kInlineMasks[size][1]};
    element = std::bit_cast<StringRef>(words);
    return;
  }
  char* copy = column.AllocateString(size);
  std::memcpy(copy, text, Column::kPadding);
  if (size > Column::kPadding) std::memcpy(copy, text, size);
  const uint64_t words[] = {uint64_t{LoadUnaligned<uint32_t>(text)} << 32 | size, reinterpret_cast<uint64_t>(copy)};
  element = std::bit_cast<StringRef>(words);
}

}  // namespace lockstep
