#include "native/aggregate/row_chunk.h"

#include <bit>

#include "common/bytes.h"

namespace lockstep {
namespace {

constexpr uint64_t kOnePerByte = 0x0101010101010101;
constexpr uint64_t kOnePerIndex = 0x0001000100010001;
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
  for (; row + 8 <= row_count; row += 8) {
    uint64_t flags = filter != nullptr ? LoadUnaligned<uint64_t>(filter + row) : kOnePerByte;
    if (nulls != nullptr) flags &= ~LoadUnaligned<uint64_t>(nulls + row);
    const uint64_t bits = flags * kByteToBitMultiplier >> 56;
    auto indexes = std::bit_cast<std::array<uint64_t, 2>>(kBitIndexes[bits]);
    for (uint64_t& four_indexes : indexes) four_indexes += row * kOnePerIndex;
    std::memcpy(&rows_[size], indexes.data(), sizeof(indexes));
    size += std::popcount(bits);
  }
  for (; row < row_count; ++row) {
    rows_[size] = row;
    size += (filter == nullptr || filter[row] != 0) && (nulls == nullptr || nulls[row] == 0);
  }
  size_ = size;
}

}  // namespace lockstep
