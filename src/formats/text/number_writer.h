#pragma once

#include <bit>
#include <cstdint>
#include <cstring>

#include "types/value.h"

// Each writer stores at most kMaxNumberTextSize bytes at `output`, and returns the end of the text.
namespace lockstep {

inline constexpr size_t kMaxNumberTextSize = 64;

// Returns the 8 digits of `value`, which is below 10^8, as bytes from 0 to 9 with the first in the lowest byte.
inline uint64_t SplitEightDigits(uint64_t value) {
  const uint64_t quads = value / 10000 | value % 10000 << 32;
  const uint64_t high_pairs = quads * 10486 >> 20 & 0x0000007f0000007f;
  const uint64_t pairs = high_pairs | (quads - high_pairs * 100) << 16;
  const uint64_t high_digits = pairs * 103 >> 10 & 0x000f000f000f000f;
  return high_digits | (pairs - high_digits * 10) << 8;
}

// Writes the last `count` of the 8 digits in `digits`, which are as SplitEightDigits returns them.
inline char* WriteLastDigits(uint64_t digits, int count, char* output) {
  const uint64_t text = (digits | 0x3030303030303030) >> (64 - 8 * count);
  std::memcpy(output, &text, sizeof(text));
  return output + count;
}

inline char* WriteUnsigned(uint64_t value, char* output) {
  constexpr uint64_t kGroup = 100'000'000;
  const auto write_first_group = [&](uint64_t group) {
    const uint64_t digits = SplitEightDigits(group);
    output = WriteLastDigits(digits, 8 - std::countr_zero(digits | uint64_t{1} << 56) / 8, output);
  };
  if (value < kGroup) {
    write_first_group(value);
    return output;
  }
  if (value < kGroup * kGroup) {
    write_first_group(value / kGroup);
  } else {
    write_first_group(value / (kGroup * kGroup));
    output = WriteLastDigits(SplitEightDigits(value / kGroup % kGroup), 8, output);
  }
  return WriteLastDigits(SplitEightDigits(value % kGroup), 8, output);
}

inline char* WriteInteger(int64_t value, char* output) {
  *output = '-';
  return value < 0 ? WriteUnsigned(-static_cast<uint64_t>(value), output + 1) : WriteUnsigned(value, output);
}

// As AppendPlainDecimal or AppendStrippedDecimal.
char* WriteDecimal(Int128 value, int scale, bool is_plain, char* output);

// As AppendFloat or AppendDouble.
char* WriteFloatingPoint(double value, bool is_float, char* output);

}  // namespace lockstep
