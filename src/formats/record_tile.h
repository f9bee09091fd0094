#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <numeric>
#include <span>
#include <vector>

#include "common/simd.h"
#include "formats/format.h"

namespace lockstep {

struct RecordCursor {
  const char* position;
  const char* end;
  uint32_t row;
};

// A few records that fit in the L1 cache and are decoded together, one field of all of them at a time.
//
// Within one record, each field starts where the last one ended, so the processor waits for every length. Across
// records the work is independent, the field's type is dispatched once, and its constants stay in registers.
class RecordTile {
 public:
  static constexpr size_t kCapacity = 64;

  // Returns how many of `records`, from the first, should form a tile.
  static size_t ChooseSize(std::span<const Record> records) {
    constexpr size_t kMaxByteCount = 24 << 10;
    constexpr size_t kMinSize = 8;
    const size_t size = std::clamp(kMaxByteCount / (records.front().payload.size() + 1), kMinSize, kCapacity);
    return std::min(size, records.size());
  }

  // Starts at the beginning of the records with the indexes `rows`.
  void Reset(std::span<const Record> records, std::span<const uint32_t> rows) {
    size_ = 0;
    for (const uint32_t row : rows) {
      const std::string_view payload = records[row].payload;
      cursors_[size_++] = {payload.data(), payload.data() + payload.size(), row};
    }
  }

  // Moves each cursor to `read(cursor)`. If that is nullptr or past the record's end, the record leaves the tile, and
  // its row is appended to `failed_rows`.
  template <typename Read>
  LOCKSTEP_INLINE void Advance(std::vector<uint32_t>& failed_rows, const Read& read) {
    RecordCursor* last = cursors_.data() + size_;
    for (RecordCursor* cursor = cursors_.data(); cursor != last;) {
      const RecordCursor current = *cursor;
      const char* position = read(current);
      if (position != nullptr && position <= current.end) [[likely]] {
        cursor++->position = position;
      } else {
        failed_rows.push_back(cursor->row);
        *cursor = *--last;
      }
    }
    size_ = last - cursors_.data();
  }

  std::span<const RecordCursor> cursors() const { return {cursors_.data(), size_}; }

 private:
  std::array<RecordCursor, kCapacity> cursors_;
  size_t size_ = 0;
};

// Calls `decode_tile(rows)` with the indexes of each tile of `records`. It leaves in `rows` those that it declines,
// which are appended to `declined_indexes` in order.
template <typename DecodeTile>
void DecodeTiles(std::span<const Record> records, std::vector<uint32_t>& rows, std::vector<uint32_t>& declined_indexes,
                 const DecodeTile& decode_tile) {
  for (size_t start = 0; start < records.size();) {
    rows.resize(RecordTile::ChooseSize(records.subspan(start)));
    std::iota(rows.begin(), rows.end(), start);
    start += rows.size();
    decode_tile(rows);
    std::ranges::sort(rows);
    declined_indexes.insert(declined_indexes.end(), rows.begin(), rows.end());
  }
}

}  // namespace lockstep
