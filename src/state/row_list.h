#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

#include "common/simd.h"

namespace lockstep {

// Row numbers: a range of consecutive ones, or an array that outlives this object.
class RowList {
 public:
  RowList(size_t first_row, size_t size) : first_row_(first_row), size_(size) {}
  explicit RowList(std::span<const uint32_t> rows) : rows_(rows.data()), size_(rows.size()) {}

  size_t size() const { return size_; }
  bool IsRange() const { return rows_ == nullptr; }
  size_t operator[](size_t index) const { return IsRange() ? first_row_ + index : rows_[index]; }

  std::span<const uint32_t> array() const { return {rows_, size_}; }  // Unless IsRange.

  RowList GetPart(size_t begin, size_t size) const {
    return IsRange() ? RowList(first_row_ + begin, size) : RowList({rows_ + begin, size});
  }

  // Calls `function(index, row)` for each row, in a loop that is compiled for each representation.
  template <typename Function>
  [[gnu::always_inline]] void ForEach(Function function) const {
    const auto [rows, first_row, size] = *this;
    if (rows == nullptr) {
#pragma clang loop unroll_count(2)
      for (size_t index = 0; index < size; ++index) function(index, first_row + index);
    } else {
#pragma clang loop unroll_count(2)
      for (size_t index = 0; index < size; ++index) function(index, size_t{rows[index]});
    }
  }

 private:
  const uint32_t* rows_ = nullptr;
  size_t first_row_ = 0;
  size_t size_ = 0;
};

// Calls `function(index)` for each of `flags` that equals `value`, in ascending order. The memory after `flags` must be
// readable up to a multiple of 64 bytes.
template <typename Function>
LOCKSTEP_INLINE inline void ForEachFlag(std::span<const uint8_t> flags, Function function, char value = 1) {
  for (size_t begin = 0; begin < flags.size(); begin += 64) {
    uint64_t bits = 0;
    for (size_t offset = 0; offset < 64; offset += 16) {
      bits |= ByteBlock<16>(reinterpret_cast<const char*>(flags.data()) + begin + offset).FindEqual(value) << offset;
    }
    for (bits &= MakeLowMask(flags.size() - begin); bits != 0; bits &= bits - 1)
      function(begin + std::countr_zero(bits));
  }
}

}  // namespace lockstep
