#include "formats/json/json_tile_reader.h"

#include "formats/json/json_syntax.h"

namespace lockstep {
namespace {

constexpr size_t kBlockSize = 64;

// Accepts ASCII without escapes. It builds each StringRef from the vector in which it finds the closing quote. Returns
// false as soon as a string is too long for that, or not ASCII.
LOCKSTEP_INLINE inline bool ReadInlineStrings(Column& column, const RecordTile& tile,
                                              RecordTile::Positions& value_ends) {
  using Bytes __attribute__((vector_size(16))) = uint8_t;
  constexpr size_t kLongSize = StringRef::kInlineCapacity + 1;
  // By size: a StringRef whose characters have all bits set.
  static constexpr auto kMasks = [] {
    std::array<std::array<uint8_t, sizeof(Bytes)>, kLongSize + 1> masks{};
    for (uint8_t size = 0; size < kLongSize; ++size) {
      masks[size][0] = size;
      std::fill_n(&masks[size][4], size, 0xff);
    }
    return masks;
  }();
  auto* elements = column.mutable_data<StringRef>();
  const std::span<const char* const> positions = tile.positions();
  const uint32_t* rows = tile.rows().data();
  for (size_t index = 0; index < positions.size(); ++index) {
    const char* text = positions[index] + 1;
    const size_t size = std::countr_zero(ByteBlock<16>(text).FindBelowOrAnyOf(0, '"', '\\') | 1 << kLongSize);
    const char* end = text + size + 1;
    if (text[-1] != '"' || text[size] != '"' || size == kLongSize) [[unlikely]] {
      if (text[-1] == '"' && (size == kLongSize || static_cast<int8_t>(text[size]) < 0)) return false;
      end = nullptr;
    }
    value_ends[index] = end;
    const Bytes bytes = __builtin_shufflevector(~Bytes{}, LoadUnaligned<Bytes>(text), 12, 13, 14, 15, 16, 17, 18, 19,
                                                20, 21, 22, 23, 24, 25, 26, 27);
    elements[rows[index]] = std::bit_cast<StringRef>(bytes & LoadUnaligned<Bytes>(kMasks[size].data()));
  }
  return true;
}

// Accepts UTF-8 without escapes. It stores two masks for each string, so that the arithmetic on them is vectorized.
LOCKSTEP_INLINE inline void ReadStrings(ScalarReader& reader, const RecordTile& tile,
                                        RecordTile::Positions& value_ends) {
  const size_t count = tile.size();
  const char* const* positions = tile.positions().data();
  const char* const* ends = tile.ends().data();
  std::array<uint64_t, RecordTile::kCapacity> quotes;
  std::array<uint64_t, RecordTile::kCapacity> other_stops;
#pragma clang loop unroll_count(4)
  for (size_t index = 0; index < count; ++index) {
    const ByteBlock<kBlockSize> block(positions[index]);
    quotes[index] = block.FindEqual('"');
    other_stops[index] = block.FindBelowOrAnyOf(0, '\\');
  }
  RecordTile::Positions texts;
  RecordTile::Positions string_ends;
  std::array<uint32_t, RecordTile::kCapacity> sizes;
  uint64_t other_strings = 0;
  for (size_t index = 0; index < count; ++index) {
    const uint64_t stops = (quotes[index] | other_stops[index]) >> 1;
    const int64_t size = std::countr_zero(stops);
    const bool is_plain = (quotes[index] & uint64_t{(stops & -stops & quotes[index] >> 1) != 0} &
                           uint64_t{size + 1 < ends[index] - positions[index]}) != 0;
    sizes[index] = is_plain ? size : 0;
    texts[index] = positions[index] + is_plain;
    string_ends[index] = is_plain ? positions[index] + size + 2 : nullptr;
    other_strings |= (quotes[index] & uint64_t{!is_plain}) << index;
  }
  for (; other_strings != 0; other_strings &= other_strings - 1) {
    const int index = std::countr_zero(other_strings);
    if (positions[index] >= ends[index]) continue;
    const char* stop = FindPlainStringEnd<kBlockSize>(positions[index] + 1, ends[index]);
    if (stop >= ends[index] || *stop == '\\') continue;
    if (*stop != '"') stop = FindUnescapedStringEnd(stop, ends[index]);
    if (stop == nullptr) continue;
    texts[index] = positions[index] + 1;
    sizes[index] = stop - texts[index];
    string_ends[index] = stop + 1;
  }
  value_ends = string_ends;
  reader.StoreStrings(tile.rows(), texts.data(), sizes.data());
}

}  // namespace

void ReadUsualJsonValues(ScalarReader& reader, const RecordTile& tile, RecordTile::Positions& value_ends) {
  if (reader.kind() == ScalarKind::kString) {
    return RunVectorized([&]() LOCKSTEP_INLINE {
      if (reader.column() == nullptr || !ReadInlineStrings(*reader.column(), tile, value_ends))
        ReadStrings(reader, tile, value_ends);
    });
  }
  if (reader.ReadTile(tile, /*has_quoted_timestamps=*/true, value_ends)) return;
  VisitScalarKind(reader.kind(), [&]<ScalarKind Kind>() {
    RunVectorized([&, positions = tile.positions(), ends = tile.ends(), rows = tile.rows()]() LOCKSTEP_INLINE {
      ScalarReader local_reader = reader;
      for (size_t index = 0; index < positions.size(); ++index) {
        value_ends[index] = ReadUsualJsonValue<Kind>(local_reader, positions[index], ends[index], rows[index]);
      }
      if (Kind == ScalarKind::kTimestamp) reader = local_reader;
    });
  });
}

}  // namespace lockstep
