#include "runtime/exchange/key_group_splitter.h"

#include <algorithm>
#include <bit>
#include <memory>
#include <numeric>

namespace lockstep {
namespace {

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

std::vector<Batch> SplitByKeyGroup(const Batch& batch, std::span<const int> key_columns,
                                   std::span<const KeyGroupRange> ranges) {
  if (ranges.size() == 1) return {batch};
  std::vector<Batch> parts(ranges.size());
  if (batch.row_count == 0) return parts;

  // A binary search over a power of two needs no branch.
  std::vector<uint32_t> begins(std::bit_ceil(ranges.size()), kKeyGroupCount);
  std::ranges::transform(ranges, begins.begin(), &KeyGroupRange::begin);
  std::vector<uint64_t> targets = HashRows(batch, key_columns);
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
  std::exclusive_scan(next_indexes.begin(), next_indexes.end(), next_indexes.begin(), uint32_t{0});
  const auto rows = std::make_unique_for_overwrite<uint32_t[]>(batch.row_count);
  for (uint32_t row = 0; row < batch.row_count; ++row) rows[next_indexes[targets[row]]++] = row;

  size_t begin = 0;
  for (size_t index = 0; index < ranges.size(); begin = next_indexes[index++]) {
    const std::span<const uint32_t> part_rows(rows.get() + begin, next_indexes[index] - begin);
    if (!part_rows.empty()) parts[index] = part_rows.size() == batch.row_count ? batch : TakeRows(batch, part_rows);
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
