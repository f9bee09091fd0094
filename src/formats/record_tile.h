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
  size_t index;  // In the tile.
};

// A few records that fit in the L1 cache and are decoded together, one field of all of them at a time.
//
// Within one record, each field starts where the last one ended, so the processor waits for every length. Across
// records the work is independent, the field's type is dispatched once, and its constants stay in registers.
class RecordTile {
 public:
  static constexpr size_t kCapacity = 64;

  // A position for each record of a tile.
  struct alignas(64) Positions : std::array<const char*, kCapacity> {};

  // Returns how many of `records`, from the first, should form a tile.
  static size_t ChooseSize(std::span<const Record> records) {
    constexpr size_t kMaxByteCount = 24 << 10;
    constexpr size_t kGroupSize = 8;
    const size_t size = std::clamp(kMaxByteCount / (records.front().payload.size() + 1), 2 * kGroupSize, kCapacity);
    return std::min(size / kGroupSize * kGroupSize, records.size());
  }

  size_t size() const { return size_; }
  std::span<const char* const> positions() const { return {positions_.data(), size_}; }
  std::span<const char* const> ends() const { return {ends_.data(), size_}; }
  std::span<const uint32_t> rows() const { return {rows_.data(), size_}; }

  // Starts at the beginning of the records with the indexes `rows`.
  void Reset(std::span<const Record> records, std::span<const uint32_t> rows) {
    Reset(rows.size(), [&](size_t index) {
      const std::string_view payload = records[rows[index]].payload;
      return RecordCursor{payload.begin(), payload.end(), rows[index]};
    });
  }

  template <typename GetCursor>
  LOCKSTEP_INLINE void Reset(size_t size, const GetCursor& get_cursor) {
    size_ = size;
    for (size_t index = 0; index < size; ++index) SetCursor(index, get_cursor(index));
  }

  // Moves each cursor to `read(cursor)`. If that is nullptr or past the record's end, the record leaves the tile, and
  // its row is appended to `failed_rows`.
  template <typename Read>
  LOCKSTEP_INLINE void Advance(std::vector<uint32_t>& failed_rows, const Read& read) {
    Positions new_positions;
    for (size_t index = 0, size = size_; index < size; ++index) {
      new_positions[index] = read(RecordCursor{positions_[index], ends_[index], rows_[index], index});
    }
    if (!TryAdvance(new_positions)) RemoveFailedRecords(new_positions, failed_rows);
  }

  // Moves all cursors, or none if any of `new_positions` is nullptr or past its record's end.
  LOCKSTEP_INLINE bool TryAdvance(const Positions& new_positions) {
    const size_t size = size_;
    int64_t failures = 0;
    for (size_t index = 0; index < size; ++index) failures |= ComputeFailureSign(new_positions[index], ends_[index]);
    if (failures < 0) return false;
    positions_ = new_positions;
    return true;
  }

  // Moves all cursors by `byte_count`, or none if any record is too short.
  LOCKSTEP_INLINE bool TrySkip(size_t byte_count) {
    const size_t size = size_;
    int64_t failures = 0;
    for (size_t index = 0; index < size; ++index)
      failures |= ends_[index] - positions_[index] - static_cast<int64_t>(byte_count);
    if (failures < 0) return false;
    for (size_t index = 0; index < size; ++index) positions_[index] += byte_count;
    return true;
  }

 private:
  // Negative for a failure.
  LOCKSTEP_INLINE static int64_t ComputeFailureSign(const char* position, const char* end) {
    const auto address = reinterpret_cast<int64_t>(position);
    return (address - 1) | (reinterpret_cast<int64_t>(end) - address);
  }

  LOCKSTEP_INLINE void SetCursor(size_t index, const RecordCursor& cursor) {
    positions_[index] = cursor.position;
    ends_[index] = cursor.end;
    rows_[index] = cursor.row;
  }

  // Which records fail is unpredictable, so each is written to both lists.
  void RemoveFailedRecords(const Positions& new_positions, std::vector<uint32_t>& failed_rows) {
    std::array<uint32_t, kCapacity> removed_rows;
    const size_t size = size_;
    size_t kept_count = 0;
    for (size_t index = 0; index < size; ++index) {
      const RecordCursor cursor{new_positions[index], ends_[index], rows_[index]};
      removed_rows[index - kept_count] = cursor.row;
      SetCursor(kept_count, cursor);
      kept_count += ComputeFailureSign(cursor.position, cursor.end) >= 0;
    }
    failed_rows.insert(failed_rows.end(), removed_rows.data(), removed_rows.data() + (size - kept_count));
    size_ = kept_count;
  }

  Positions positions_;
  Positions ends_;
  std::array<uint32_t, kCapacity> rows_;
  size_t size_ = 0;
};

// Sets element rows[i] to `get_element(i)`.
template <typename Element, typename GetElement>
LOCKSTEP_INLINE inline void StoreElements(std::span<const uint32_t> rows, Element* elements,
                                          const GetElement& get_element) {
  uint32_t gaps = 0;
  for (uint32_t index = 0; index < rows.size(); ++index) gaps |= rows[index] - rows.front() - index;
  if (gaps == 0) {
    elements += rows.front();
    for (size_t index = 0; index < rows.size(); ++index) elements[index] = get_element(index);
    return;
  }
#pragma clang loop vectorize(disable) unroll_count(4)
  for (size_t index = 0; index < rows.size(); ++index) elements[rows[index]] = get_element(index);
}

// Starts to load the elements from `begin` up to `end`. A new column is in no cache, so stores to it would fill the
// store queue and stall the decoder.
inline void PrefetchRows(std::span<const Column> columns, size_t begin, size_t end) {
  constexpr size_t kCacheLineSize = 64;
  for (const Column& column : columns) {
    VisitStorage(column.storage(), [&]<typename T>() {
      for (size_t row = begin; row < end; row += kCacheLineSize / sizeof(T))
        __builtin_prefetch(column.data<T>() + row, 1);
    });
  }
}

// Calls `decode_tile(rows)` with the indexes of each tile of `records`. It leaves in `rows` those that it declines,
// which are appended to `declined_indexes` in order.
template <typename DecodeTile>
void DecodeTiles(std::span<const Record> records, std::span<const Column> columns, std::vector<uint32_t>& rows,
                 std::vector<uint32_t>& declined_indexes, const DecodeTile& decode_tile) {
  for (size_t start = 0; start < records.size();) {
    rows.resize(RecordTile::ChooseSize(records.subspan(start)));
    std::iota(rows.begin(), rows.end(), start);
    PrefetchRows(columns, start == 0 ? 0 : start + rows.size(), std::min(start + 2 * rows.size(), records.size()));
    start += rows.size();
    decode_tile(rows);
    std::ranges::sort(rows);
    declined_indexes.insert(declined_indexes.end(), rows.begin(), rows.end());
  }
}

}  // namespace lockstep
