// The primitives of lane_parser.inc for eight lanes.
#if defined(__x86_64__)
#include <immintrin.h>

#include "formats/text/scalar_reader.h"

#define LOCKSTEP_LANE_TARGET LOCKSTEP_AVX512
#define LOCKSTEP_LANES LOCKSTEP_LANE_TARGET LOCKSTEP_INLINE inline

namespace lockstep {
namespace {

constexpr InstructionSet kLaneInstructionSet = InstructionSet::kAvx512;

using Lanes __attribute__((vector_size(64))) = int64_t;
using Doubles __attribute__((vector_size(sizeof(Lanes)))) = double;
using Words = std::array<Lanes, 4>;

LOCKSTEP_LANES Lanes ShiftLeft(Lanes bits, Lanes counts) { return _mm512_sllv_epi64(bits, counts); }
LOCKSTEP_LANES Lanes ShiftRight(Lanes bits, Lanes counts) { return _mm512_srlv_epi64(bits, counts); }
LOCKSTEP_LANES Lanes ShiftPairRight(Lanes low, Lanes high, Lanes counts) {
  return _mm512_shrdv_epi64(low, high, counts);
}
LOCKSTEP_LANES Lanes CountTrailingOnes(Lanes bits) { return _mm512_popcnt_epi64(bits & ~(bits + 1)); }
LOCKSTEP_LANES bool AreAllSet(Lanes mask) { return _mm512_movepi64_mask(mask) == 0xff; }
LOCKSTEP_LANES Doubles ConvertToDoubles(Lanes values) { return _mm512_cvtepi64_pd(values); }

LOCKSTEP_LANES Lanes GetPowersOfTen(Lanes exponents) {
  return _mm512_permutex2var_epi64(_mm512_loadu_si512(kUint64PowersOfTen.data()), exponents,
                                   _mm512_loadu_si512(&kUint64PowersOfTen[8]));
}

LOCKSTEP_LANES Lanes FindDigitBytes(Lanes word) {
  const __mmask64 mask = _mm512_cmplt_epu8_mask(word ^ 0x3030303030303030, _mm512_set1_epi8(10));
  return _mm512_cvtepu8_epi64(_mm_cvtsi64_si128(static_cast<int64_t>(mask)));
}

LOCKSTEP_LANES Lanes CombineDigits(Lanes digits) {
  const __m512i pairs = _mm512_maddubs_epi16(digits, _mm512_set1_epi16(1 << 8 | 10));
  const __m512i quads = _mm512_madd_epi16(pairs, _mm512_set1_epi32(1 << 16 | 100));
  return _mm512_mul_epu32(quads, _mm512_set1_epi64(10000)) + _mm512_srli_epi64(quads, 32);
}

LOCKSTEP_LANES Words LoadWords(const char* const* positions) {
  Words pairs;
  for (size_t index = 0; index < pairs.size(); ++index) {
    const __m256i first = _mm256_loadu_epi8(positions[2 * index]);
    pairs[index] = _mm512_inserti64x4(_mm512_castsi256_si512(first), _mm256_loadu_epi8(positions[2 * index + 1]), 1);
  }
  Words words;
  for (int word = 0; word < std::ssize(words); word += 2) {
    const Lanes indexes = Lanes{0, 4, 8, 12, 1, 5, 9, 13} + word;
    const __m512i low = _mm512_permutex2var_epi64(pairs[0], indexes, pairs[1]);
    const __m512i high = _mm512_permutex2var_epi64(pairs[2], indexes, pairs[3]);
    words[word] = _mm512_shuffle_i64x2(low, high, 0x44);
    words[word + 1] = _mm512_shuffle_i64x2(low, high, 0xee);
  }
  return words;
}

}  // namespace
}  // namespace lockstep

#include "formats/text/lane_parser.inc"
#endif
