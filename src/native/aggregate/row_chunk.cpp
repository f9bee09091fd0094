#include "native/aggregate/row_chunk.h"

#include <bit>

#include "common/bytes.h"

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

}  // namespace

void ChunkSelection::Select(const uint8_t* filter, const uint8_t* nulls, size_t row_count) {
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
