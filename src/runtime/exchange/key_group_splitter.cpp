#include "runtime/exchange/key_group_splitter.h"

#include <algorithm>
#include <bit>
#include <memory>

namespace lockstep {
namespace {

constexpr size_t kMaxSelectionPassCount = 4;

std::vector<uint64_t> HashRows(const Batch& batch, std::span<const int> key_columns) {
  std::vector<ColumnPtr> keys;
  keys.reserve(key_columns.size());
  for (const int column : key_columns) keys.push_back(batch.columns.at(column));
  std::vector<uint64_t> hashes(batch.row_count);
  HashKeys(keys, hashes);
  return hashes;
}

}  // namespace

std::vector<KeyGroupRange> DivideKeyGroups(KeyGroupRange range, size_t count) {
  const size_t width = range.end - range.begin;
  count = std::min(count, width);
  const auto get_bound = [&](size_t index) { return static_cast<uint32_t>(range.begin + width * index / count); };
  std::vector<KeyGroupRange> ranges(count);
  for (size_t index = 0; index < count; ++index) ranges[index] = {get_bound(index), get_bound(index + 1)};
  return ranges;
}

KeyGroupSplit::KeyGroupSplit(const Batch& batch, std::span<const int> key_columns,
                             std::span<const KeyGroupRange> ranges)
    : rows_(std::make_unique_for_overwrite<uint32_t[]>(batch.row_count + 1)), parts_(ranges.size()) {
  if (batch.row_count == 0) return;
  std::vector<uint64_t> hashes = HashRows(batch, key_columns);
  ranges.size() <= kMaxSelectionPassCount ? SelectRows(hashes, ranges) : SortRows(hashes, ranges);
}

// One pass for each range. Its cursor stays in a register, where those of a counting sort wait for each other's stores.
void KeyGroupSplit::SelectRows(std::span<const uint64_t> hashes, std::span<const KeyGroupRange> ranges) {
  uint32_t* cursor = rows_.get();
  for (size_t index = 0; index < ranges.size(); ++index) {
    const auto [begin, end] = ranges[index];
    const uint32_t* first_row = cursor;
    for (uint32_t row = 0; row < hashes.size(); ++row) {
      *cursor = row;
      cursor += GetKeyGroup(hashes[row]) - begin < end - begin;
    }
    parts_[index] = {first_row, cursor};
  }
  LOCKSTEP_CHECK(cursor == rows_.get() + hashes.size(), "only {} of {} rows are in the key groups",
                 cursor - rows_.get(), hashes.size());
}

void KeyGroupSplit::SortRows(std::span<uint64_t> hashes, std::span<const KeyGroupRange> ranges) {
  // A binary search over a power of two needs no branch.
  std::vector<uint32_t> begins(std::bit_ceil(ranges.size()), kKeyGroupCount);
  std::ranges::transform(ranges, begins.begin(), &KeyGroupRange::begin);
  const std::span<uint64_t> targets = hashes;
  std::vector<uint32_t> next_indexes(ranges.size());
  for (uint64_t& target : targets) {
    const uint32_t key_group = GetKeyGroup(target);
    size_t index = 0;
    for (size_t step = begins.size() / 2; step != 0; step /= 2) {
      index += step & -static_cast<size_t>(begins[index + step] <= key_group);
    }
    target = index;
    ++next_indexes[index];
  }
  uint32_t begin = 0;
  for (size_t index = 0; index < ranges.size(); ++index) {
    parts_[index] = {rows_.get() + begin, next_indexes[index]};
    begin += std::exchange(next_indexes[index], begin);
  }
  for (uint32_t row = 0; row < targets.size(); ++row) rows_[next_indexes[targets[row]]++] = row;
}

std::vector<Batch> SplitByKeyGroup(const Batch& batch, std::span<const int> key_columns,
                                   std::span<const KeyGroupRange> ranges) {
  if (ranges.size() == 1) return {batch};
  const KeyGroupSplit split(batch, key_columns, ranges);
  std::vector<Batch> parts(ranges.size());
  for (size_t index = 0; index < ranges.size(); ++index) {
    const std::span<const uint32_t> rows = split.GetRows(index);
    if (!rows.empty()) parts[index] = rows.size() == batch.row_count ? batch : TakeRows(batch, rows);
  }
  return parts;
}

Batch FilterByKeyGroup(const Batch& batch, std::span<const int> key_columns, KeyGroupRange range) {
  if (batch.row_count == 0) return batch;
  const std::vector<uint64_t> hashes = HashRows(batch, key_columns);
  std::vector<uint32_t> rows;
  for (uint32_t row = 0; row < batch.row_count; ++row) {
    if (range.Contains(GetKeyGroup(hashes[row]))) rows.push_back(row);
  }
  return rows.size() == batch.row_count ? batch : TakeRows(batch, rows);
}

}  // namespace lockstep
