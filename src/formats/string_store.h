#pragma once

#include <array>

#include "common/simd.h"
#include "types/column.h"

namespace lockstep {

// In this file, `text` has Record::kPadding.
LOCKSTEP_INLINE inline StringRef MakeInlineString(const char* text, size_t size) {
  static constexpr auto kInlineMasks = [] {
    std::array<std::array<uint64_t, 2>, StringRef::kInlineCapacity + 1> masks{};
    for (size_t length = 0; length < masks.size(); ++length) {
      for (size_t index = 4; index < length + 4; ++index) masks[length][index / 8] |= uint64_t{0xff} << index % 8 * 8;
    }
    return masks;
  }();
  const uint64_t words[] = {(uint64_t{LoadUnaligned<uint32_t>(text)} << 32 & kInlineMasks[size][0]) | size,
                            LoadUnaligned<uint64_t>(text + 4) & kInlineMasks[size][1]};
  return std::bit_cast<StringRef>(words);
}

// Copies whole blocks instead of calling memcpy. `copy` is in a column's arena.
LOCKSTEP_INLINE inline void CopyPaddedString(const char* text, size_t size, char* copy) {
  std::memcpy(copy, text, Column::kPadding);
  for (size_t index = Column::kPadding; index < size; index += Column::kPadding) {
    std::memcpy(copy + index, text + index, Column::kPadding);
    asm("");  // Keeps the loop from becoming a call to memcpy.
  }
}

// A faster Column::SetString.
LOCKSTEP_INLINE inline void StorePaddedString(const char* text, size_t size, Column& column, StringRef& element) {
  if (size <= StringRef::kInlineCapacity) {
    element = MakeInlineString(text, size);
    return;
  }
  char* copy = column.AllocateString(size);
  CopyPaddedString(text, size, copy);
  const uint64_t words[] = {uint64_t{LoadUnaligned<uint32_t>(text)} << 32 | size, reinterpret_cast<uint64_t>(copy)};
  element = std::bit_cast<StringRef>(words);
}

}  // namespace lockstep
