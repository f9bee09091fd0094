#pragma once

#if defined(__SSE4_1__)
#include <smmintrin.h>
#endif

#include <array>
#include <bit>
#include <cstdint>

#include "common/simd.h"

// Converts decimal digits without a branch on their count, which is unpredictable.
namespace lockstep {

inline constexpr std::array<uint64_t, 20> kUint64PowersOfTen = [] {
  std::array<uint64_t, 20> powers{1};
  for (size_t index = 1; index < powers.size(); ++index) powers[index] = powers[index - 1] * 10;
  return powers;
}();

inline constexpr size_t kMaxDigitRunSize = 16;

#if defined(__SSE4_1__)
// `indexes` selects the bytes of `text` to convert, from the most significant. A negative index gives a zero.
LOCKSTEP_INLINE inline uint64_t ConvertSelectedDigits(const char* text, __m128i indexes) {
  const __m128i bytes = _mm_sub_epi8(_mm_loadu_si128(reinterpret_cast<const __m128i*>(text)), _mm_set1_epi8('0'));
  const __m128i pairs = _mm_maddubs_epi16(_mm_shuffle_epi8(bytes, indexes), _mm_set1_epi16(1 << 8 | 10));
  const __m128i quads = _mm_madd_epi16(pairs, _mm_set1_epi32(1 << 16 | 100));
  const uint64_t halves =
      _mm_cvtsi128_si64(_mm_madd_epi16(_mm_packus_epi32(quads, quads), _mm_set1_epi32(1 << 16 | 10000)));
  return (halves & 0xffffffff) * kUint64PowersOfTen[8] + (halves >> 32);
}

// Returns the indexes that move the first `count` bytes to the end.
LOCKSTEP_INLINE inline __m128i GetAlignmentIndexes(size_t count) {
  alignas(32) static constexpr int8_t kIndexes[] = {-1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1,
                                                    0,  1,  2,  3,  4,  5,  6,  7,  8,  9,  10, 11, 12, 13, 14, 15};
  return _mm_loadu_si128(reinterpret_cast<const __m128i*>(kIndexes + count));
}
#endif

// Converts the first `count` of the kMaxDigitRunSize readable bytes at `text`.
LOCKSTEP_INLINE inline uint64_t ConvertDigits(const char* text, size_t count) {
#if defined(__SSE4_1__)
  return ConvertSelectedDigits(text, GetAlignmentIndexes(count));
#else
  uint64_t value = 0;
  for (size_t index = 0; index < count; ++index) value = value * 10 + (text[index] - '0');
  return value;
#endif
}

// Converts the digits on both sides of a decimal point as one integer. There are fewer than kMaxDigitRunSize.
LOCKSTEP_INLINE inline uint64_t ConvertDigitsAroundPoint(const char* text, size_t whole_count, size_t fraction_count) {
#if defined(__SSE4_1__)
  const __m128i indexes = GetAlignmentIndexes(whole_count + fraction_count);
  const __m128i is_fraction = _mm_cmpgt_epi8(indexes, _mm_set1_epi8(static_cast<char>(whole_count - 1)));
  return ConvertSelectedDigits(text, _mm_sub_epi8(indexes, is_fraction));
#else
  return ConvertDigits(text, whole_count) * kUint64PowersOfTen[fraction_count] +
         ConvertDigits(text + whole_count + 1, fraction_count);
#endif
}

}  // namespace lockstep
