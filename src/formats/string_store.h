#pragma once

#include "common/simd.h"
#include "types/column.h"

namespace lockstep {

// In this file, `text` has Record::kPadding.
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
    element = StringRef::FromPaddedText({text, size});
    return;
  }
  char* copy = column.AllocateString(size);
  CopyPaddedString(text, size, copy);
  const uint64_t words[] = {uint64_t{LoadUnaligned<uint32_t>(text)} << 32 | size, reinterpret_cast<uint64_t>(copy)};
  element = std::bit_cast<StringRef>(words);
}

}  // namespace lockstep
