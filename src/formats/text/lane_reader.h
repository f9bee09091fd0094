#pragma once

#if defined(__x86_64__)
#include <immintrin.h>

#include <cstdint>

#include "common/simd.h"
#include "formats/text/digit_run.h"

// Parses the text of eight values at once with AVX-512, one in each 64-bit lane. A shift by 64 bits or more gives 0.
namespace lockstep::lanes {

#define LOCKSTEP_LANES LOCKSTEP_AVX512 LOCKSTEP_INLINE inline

inline constexpr size_t kLaneCount = 8;

using Lanes = __m512i;

LOCKSTEP_LANES Lanes Broadcast(uint64_t value) { return _mm512_set1_epi64(static_cast<int64_t>(value)); }
LOCKSTEP_LANES __mmask8 IsEqual(Lanes left, uint64_t right) { return _mm512_cmpeq_epi64_mask(left, Broadcast(right)); }
LOCKSTEP_LANES __mmask8 IsAtMost(Lanes left, uint64_t right) { return _mm512_cmple_epu64_mask(left, Broadcast(right)); }
LOCKSTEP_LANES Lanes AddOne(Lanes values, __mmask8 mask) {
  return _mm512_mask_add_epi64(values, mask, values, Broadcast(1));
}
LOCKSTEP_LANES Lanes Negate(Lanes values, __mmask8 mask) {
  return _mm512_mask_sub_epi64(values, mask, Lanes{}, values);
}
LOCKSTEP_LANES Lanes CountTrailingOnes(Lanes bits) { return _mm512_popcnt_epi64(bits & ~(bits + 1)); }

// For exponents up to 15.
LOCKSTEP_LANES Lanes GetPowersOfTen(Lanes exponents) {
  return _mm512_permutex2var_epi64(_mm512_loadu_si512(kUint64PowersOfTen.data()), exponents,
                                   _mm512_loadu_si512(&kUint64PowersOfTen[kLaneCount]));
}

// Converts the first `counts` bytes of each lane, which are up to 8 digits.
LOCKSTEP_LANES Lanes ConvertDigits(Lanes word, Lanes counts) {
  const Lanes digits = _mm512_sllv_epi64(word & 0x0f0f0f0f0f0f0f0f, 64 - (counts << 3));
  const Lanes pairs = _mm512_maddubs_epi16(digits, _mm512_set1_epi16(1 << 8 | 10));
  const Lanes quads = _mm512_madd_epi16(pairs, _mm512_set1_epi32(1 << 16 | 100));
  return _mm512_mul_epu32(quads, Broadcast(10000)) + _mm512_srli_epi64(quads, 32);
}

// 32 bytes for each lane.
struct Text {
  Lanes words[4];

  LOCKSTEP_LANES static Text Load(const char* const* positions) {
    Lanes pairs[4];
    for (size_t index = 0; index < 4; ++index) {
      const __m256i first = _mm256_loadu_epi8(positions[2 * index]);
      pairs[index] = _mm512_inserti64x4(_mm512_castsi256_si512(first), _mm256_loadu_epi8(positions[2 * index + 1]), 1);
    }
    Text text;
    for (size_t word = 0; word < 4; word += 2) {
      const Lanes indexes = Lanes{0, 4, 8, 12, 1, 5, 9, 13} + Broadcast(word);
      const Lanes low = _mm512_permutex2var_epi64(pairs[0], indexes, pairs[1]);
      const Lanes high = _mm512_permutex2var_epi64(pairs[2], indexes, pairs[3]);
      text.words[word] = _mm512_shuffle_i64x2(low, high, 0x44);
      text.words[word + 1] = _mm512_shuffle_i64x2(low, high, 0xee);
    }
    return text;
  }

  LOCKSTEP_LANES __mmask8 StartsWith(char character) const { return IsEqual(words[0] & 0xff, character); }

  // Removes the first `counts` bytes, which are fewer than 8.
  LOCKSTEP_LANES Text Skip(Lanes counts) const {
    const Lanes shift = counts << 3;
    return {{_mm512_shrdv_epi64(words[0], words[1], shift), _mm512_shrdv_epi64(words[1], words[2], shift),
             _mm512_shrdv_epi64(words[2], words[3], shift), _mm512_srlv_epi64(words[3], shift)}};
  }

  // For indexes below 16.
  LOCKSTEP_LANES Lanes GetByte(Lanes indexes) const {
    const Lanes shift = indexes << 3;
    return (_mm512_srlv_epi64(words[0], shift) | _mm512_srlv_epi64(words[1], shift - 64)) & 0xff;
  }

  // Removes one of the first 16 bytes from the first two words.
  LOCKSTEP_LANES Text Erase(Lanes indexes) const {
    Text result = Skip(Broadcast(1));
    for (int word = 0; word < 2; ++word) {
      const Lanes moved =
          _mm512_sllv_epi64(~Lanes{}, _mm512_max_epi64((indexes << 3) - Broadcast(64L * word), Lanes{}));
      result.words[word] = (result.words[word] & moved) | (words[word] & ~moved);
    }
    return result;
  }

  // Sets a bit for each digit in the first `WordCount` words.
  template <int WordCount>
  LOCKSTEP_LANES Lanes FindDigits() const {
    Lanes bits{};
    for (int word = 0; word < WordCount; ++word) {
      const __mmask64 mask = _mm512_cmplt_epu8_mask(words[word] ^ 0x3030303030303030, _mm512_set1_epi8(10));
      bits |= _mm512_cvtepu8_epi64(_mm_cvtsi64_si128(static_cast<int64_t>(mask))) << (8L * word);
    }
    return bits;
  }

  // Converts the first `counts` bytes, which are digits within the first `WordCount` words.
  template <int WordCount>
  LOCKSTEP_LANES Lanes Convert(Lanes counts) const {
    Lanes values{};
    for (int word = 0; word < WordCount; ++word) {
      const Lanes word_counts = _mm512_min_epu64(counts, Broadcast(8));
      values = _mm512_mullo_epi64(values, GetPowersOfTen(word_counts)) + ConvertDigits(words[word], word_counts);
      counts -= word_counts;
    }
    return values;
  }
};

}  // namespace lockstep::lanes
#endif
