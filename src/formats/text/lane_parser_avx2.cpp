// The primitives of lane_parser.inc for four lanes.
#if defined(__x86_64__)
#include <immintrin.h>

#include "formats/text/scalar_reader.h"

#define LOCKSTEP_LANE_TARGET LOCKSTEP_AVX2
#define LOCKSTEP_LANES LOCKSTEP_LANE_TARGET LOCKSTEP_INLINE inline

namespace lockstep {
namespace {

constexpr InstructionSet kLaneInstructionSet = InstructionSet::kAvx2;

using Lanes __attribute__((vector_size(32))) = int64_t;
using Doubles __attribute__((vector_size(sizeof(Lanes)))) = double;
using Words = std::array<Lanes, 4>;

// A shift by 64 bits or more gives 0.
LOCKSTEP_LANES Lanes ShiftLeft(Lanes bits, Lanes counts) { return _mm256_sllv_epi64(bits, counts); }
LOCKSTEP_LANES Lanes ShiftRight(Lanes bits, Lanes counts) { return _mm256_srlv_epi64(bits, counts); }

// Shifts `low` by fewer than 64 bits, and fills it from `high`.
LOCKSTEP_LANES Lanes ShiftPairRight(Lanes low, Lanes high, Lanes counts) {
  return ShiftRight(low, counts) | ShiftLeft(high, 64 - counts);
}

// For up to 30 bits. The count is the exponent of the lowest zero bit.
LOCKSTEP_LANES Lanes CountTrailingOnes(Lanes bits) {
  return Lanes(_mm256_srli_epi64(_mm256_castps_si256(_mm256_cvtepi32_ps((bits + 1) & ~bits)), 23)) - 127;
}

LOCKSTEP_LANES bool AreAllSet(Lanes mask) { return _mm256_movemask_pd(_mm256_castsi256_pd(mask)) == 0xf; }

// For exponents up to 15.
LOCKSTEP_LANES Lanes GetPowersOfTen(Lanes exponents) {
  const __m256i powers = _mm256_setr_epi32(1, 10, 100, 1000, 10'000, 100'000, 1'000'000, 10'000'000);
  return _mm256_mul_epu32(_mm256_permutevar8x32_epi32(powers, exponents), ((exponents > 7) & (100'000'000 - 1)) + 1);
}

// For values below 2^52, which fit in the significand of that number.
LOCKSTEP_LANES Doubles ConvertToDoubles(Lanes values) {
  return reinterpret_cast<Doubles>(values | std::bit_cast<int64_t>(0x1p52)) - 0x1p52;
}

// Sets one of the low 8 bits for each byte that is a digit.
LOCKSTEP_LANES Lanes FindDigitBytes(Lanes word) {
  const __m256i excesses = _mm256_subs_epu8(word ^ 0x3030303030303030, _mm256_set1_epi8(9));
  return _mm256_sad_epu8(_mm256_cmpeq_epi8(excesses, __m256i{}) & std::bit_cast<int64_t>(0x8040201008040201),
                         __m256i{});
}

// Converts 8 bytes from 0 to 9, of which the first is the most significant.
LOCKSTEP_LANES Lanes CombineDigits(Lanes digits) {
  const __m256i pairs = _mm256_maddubs_epi16(digits, _mm256_set1_epi16(1 << 8 | 10));
  const __m256i quads = _mm256_madd_epi16(pairs, _mm256_set1_epi32(1 << 16 | 100));
  return _mm256_mul_epu32(quads, _mm256_set1_epi64x(10000)) + _mm256_srli_epi64(quads, 32);
}

// Loads 32 bytes from the position of each lane.
LOCKSTEP_LANES Words LoadWords(const char* const* positions) {
  Words words;
  for (size_t word = 0; word < words.size(); word += 2) {
    const auto get_address = [&](size_t lane) {
      return reinterpret_cast<const __m128i_u*>(positions[lane] + 8 * word);
    };
    const __m256i even_lanes = _mm256_loadu2_m128i(get_address(2), get_address(0));
    const __m256i odd_lanes = _mm256_loadu2_m128i(get_address(3), get_address(1));
    words[word] = _mm256_unpacklo_epi64(even_lanes, odd_lanes);
    words[word + 1] = _mm256_unpackhi_epi64(even_lanes, odd_lanes);
  }
  return words;
}

}  // namespace
}  // namespace lockstep

#include "formats/text/lane_parser.inc"
#endif
