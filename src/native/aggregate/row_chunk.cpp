#include "native/aggregate/row_chunk.h"

#include <bit>
#include <numeric>

#include "common/bytes.h"
#include "common/simd.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace lockstep {
namespace {

using EightIndexes __attribute__((ext_vector_type(8))) = uint16_t;

constexpr uint64_t kOnePerByte = 0x0101010101010101;
// The top byte of a product with this number has bit i set if byte i of the other factor is 1.
constexpr uint64_t kByteToBitMultiplier = 0x0102040810204080;

// The indexes of the set bits of each byte.
constexpr auto kBitIndexes = [] {
  std::array<std::array<uint16_t, 8>, 256> table{};
  for (size_t byte = 0; byte < table.size(); ++byte) {
    size_t count = 0;
    for (uint16_t bit = 0; bit < 8; ++bit) {
      if ((byte >> bit & 1) != 0) table[byte][count++] = bit;
    }
  }
  return table;
}();

#if defined(__x86_64__)
// Writes up to 32 elements after the selected ones, and returns the number of those.
LOCKSTEP_AVX512 size_t CompressRows(const uint8_t* filter, const uint8_t* nulls, size_t row_count, uint16_t* rows) {
  std::array<uint16_t, 32> first_indexes;
  std::iota(first_indexes.begin(), first_indexes.end(), 0);
  __m512i indexes = _mm512_loadu_si512(first_indexes.data());
  size_t size = 0;
  for (size_t row = 0; row < row_count; row += first_indexes.size()) {
    auto bits = static_cast<uint32_t>(MakeLowMask(row_count - row));
    if (filter != nullptr) bits = _mm256_cmpneq_epi8_mask(_mm256_maskz_loadu_epi8(bits, filter + row), __m256i{});
    if (nulls != nullptr) bits &= _mm256_cmpeq_epi8_mask(_mm256_maskz_loadu_epi8(bits, nulls + row), __m256i{});
    _mm512_storeu_si512(rows + size, _mm512_maskz_compress_epi16(bits, indexes));
    indexes = _mm512_add_epi16(indexes, _mm512_set1_epi16(first_indexes.size()));
    size += std::popcount(bits);
  }
  return size;
}
#endif

}  // namespace

void ChunkSelection::Select(const uint8_t* filter, const uint8_t* nulls, size_t row_count) {
#if defined(__x86_64__)
  if (GetInstructionSet() == InstructionSet::kAvx512) {
    size_ = CompressRows(filter, nulls, row_count, rows_.data());
    return;
  }
#endif
  size_t size = 0;
  size_t row = 0;
  EightIndexes first_indexes = 0;  // Each element is `row`.
  for (; row + 8 <= row_count; row += 8) {
    uint64_t flags = filter != nullptr ? LoadUnaligned<uint64_t>(filter + row) : kOnePerByte;
    if (nulls != nullptr) flags &= ~LoadUnaligned<uint64_t>(nulls + row);
    const uint64_t bits = flags * kByteToBitMultiplier >> 56;
    const auto indexes = std::bit_cast<EightIndexes>(kBitIndexes[bits]) + first_indexes;
    std::memcpy(&rows_[size], &indexes, sizeof(indexes));
    first_indexes += 8;
    size += std::popcount(bits);
  }
  for (; row < row_count; ++row) {
    rows_[size] = row;
    size += (filter == nullptr || filter[row] != 0) && (nulls == nullptr || nulls[row] == 0);
  }
  size_ = size;
}

}  // namespace lockstep
