#include "runtime/exchange/batch_order.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <queue>

namespace lockstep {
namespace {

std::span<const int64_t> GetWatermarks(const BatchSlice& slice) {
  return {slice.batch->order.GetRanks()->data<int64_t>() + slice.begin, slice.end - slice.begin};
}

// Merges neighbouring sorted runs of `entries` until one remains. `bounds` holds each run's start, and then the end.
template <typename Entry>
void MergeRuns(std::vector<Entry>& entries, std::vector<size_t> bounds) {
  std::vector<Entry> merged(entries.size());
  while (bounds.size() > 2) {
    size_t bound_count = 0;
    for (size_t run = 0; run + 1 < bounds.size(); run += 2) {
      const Entry* left = entries.data() + bounds[run];
      const Entry* const left_end = entries.data() + bounds[run + 1];
      const Entry* right = left_end;
      const Entry* const right_end = entries.data() + bounds[std::min(run + 2, bounds.size() - 1)];
      Entry* target = merged.data() + bounds[run];
      // Unlike std::merge, this loop has no branch on the comparison, which is unpredictable.
      while (left != left_end && right != right_end) {
        const bool takes_right = *right < *left;
        *target++ = takes_right ? *right : *left;
        right += takes_right;
        left += !takes_right;
      }
      std::copy(right, right_end, std::copy(left, left_end, target));
      bounds[bound_count++] = bounds[run];
    }
    bounds.resize(bound_count);
    bounds.push_back(entries.size());
    entries.swap(merged);
  }
}

// `make_entry(slice, row, index)` returns a value that sorts like the row and ends in its index in the concatenation.
template <typename MakeEntry, typename GetIndex>
std::vector<uint32_t> SortByMerging(std::span<const BatchSlice> slices, size_t row_count, MakeEntry make_entry,
                                    GetIndex get_index) {
  std::vector<decltype(make_entry(Batch{}, 0, 0))> entries(row_count);
  std::vector<size_t> bounds = {0};
  uint32_t index = 0;
  for (const BatchSlice& slice : slices) {
    for (size_t row = slice.begin; row < slice.end; ++row, ++index)
      entries[index] = make_entry(*slice.batch, row, index);
    bounds.push_back(index);
  }
  MergeRuns(entries, std::move(bounds));
  std::vector<uint32_t> sorted_rows(row_count);
  std::ranges::transform(entries, sorted_rows.begin(), get_index);
  return sorted_rows;
}

constexpr auto kGetSecond = [](const auto& entry) { return entry.second; };

struct WatermarkRange {
  int64_t min = kMaxWatermark;
  int64_t max = kMinWatermark;
  size_t row_count = 0;
  bool is_sorted = true;

  explicit WatermarkRange(std::span<const BatchSlice> slices) {
    for (const BatchSlice& slice : slices) {
      const std::span<const int64_t> watermarks = GetWatermarks(slice);
      is_sorted &= watermarks.front() >= max;
      min = std::min(min, watermarks.front());
      max = std::max(max, watermarks.back());
      row_count += watermarks.size();
    }
  }

  uint64_t GetDistance(int64_t watermark) const {
    return static_cast<uint64_t>(watermark) - static_cast<uint64_t>(min);
  }
};

std::vector<uint32_t> SortByOrderKey(std::span<const BatchSlice> slices, bool may_share_partitions) {
  const WatermarkRange range(slices);
  int64_t max_partition_id = 0;
  for (const BatchSlice& slice : slices) {
    const int64_t* partition_ids = slice.batch->order.partition_ids->data<int64_t>();
    for (size_t row = slice.begin; row < slice.end; ++row)
      max_partition_id = std::max(max_partition_id, partition_ids[row]);
  }
  // Partition ids start at -1. Within a run, the index orders rows as their positions do.
  const int partition_bits = std::bit_width(static_cast<uint64_t>(max_partition_id + 1));
  const int index_bits = std::bit_width(range.row_count);
  if (!may_share_partitions && std::bit_width(range.GetDistance(range.max)) + partition_bits + index_bits <= 64) {
    const auto make_entry = [&](const Batch& batch, size_t row, uint32_t index) -> uint64_t {
      const OrderKey key = GetOrderKey(batch, row);
      return (range.GetDistance(key.rank) << partition_bits | (key.partition_id + 1)) << index_bits | index;
    };
    return SortByMerging(slices, range.row_count, make_entry,
                         [&](uint64_t entry) { return entry & ((uint64_t{1} << index_bits) - 1); });
  }
  const auto make_entry = [](const Batch& batch, size_t row, uint32_t index) {
    return std::pair(GetOrderKey(batch, row), index);
  };
  return SortByMerging(slices, range.row_count, make_entry, kGetSecond);
}

// Returns the end of the prefix of `slice` whose order keys satisfy `is_in_prefix`.
template <typename Predicate>
size_t FindPrefixEnd(BatchSlice slice, Predicate is_in_prefix) {
  while (slice.begin < slice.end) {
    const size_t middle = std::midpoint(slice.begin, slice.end);
    is_in_prefix(GetOrderKey(*slice.batch, middle)) ? slice.begin = middle + 1 : slice.end = middle;
  }
  return slice.begin;
}

// Returns the parts of `slices` whose concatenation is their merge, or nothing if those are so short that sorting
// single rows is faster. In append order a part has all rows of one partition and step.
std::vector<BatchSlice> InterleaveSlices(std::span<const BatchSlice> slices) {
  constexpr size_t kMinMeanPartRowCount = 24;
  constexpr size_t kTrialPartCount = 8;
  using Head = std::pair<OrderKey, size_t>;  // With the index of its slice.
  std::vector<BatchSlice> remainders(slices.begin(), slices.end());
  std::priority_queue<Head, std::vector<Head>, std::greater<>> heads;
  const auto push_head = [&](size_t index) {
    const BatchSlice& slice = remainders[index];
    if (slice.begin != slice.end) heads.emplace(GetOrderKey(*slice.batch, slice.begin), index);
  };
  for (size_t index = 0; index < slices.size(); ++index) push_head(index);
  std::vector<BatchSlice> parts;
  for (size_t row_count = 0; !heads.empty();) {
    if (parts.size() > kTrialPartCount + row_count / kMinMeanPartRowCount) return {};
    const size_t index = heads.top().second;
    heads.pop();
    BatchSlice& part = parts.emplace_back(remainders[index]);
    if (!heads.empty())
      part.end = FindPrefixEnd(part, [&](const OrderKey& key) { return Head(key, index) < heads.top(); });
    row_count += part.end - part.begin;
    remainders[index].begin = part.end;
    push_head(index);
  }
  return parts;
}

}  // namespace

std::vector<uint32_t> SortByWatermark(std::span<const BatchSlice> slices) {
  const WatermarkRange range(slices);
  if (range.is_sorted) return {};
  if (range.GetDistance(range.max) > 8 * range.row_count) {
    const auto make_entry = [](const Batch& batch, size_t row, uint32_t index) {
      return std::pair(batch.order.GetRanks()->data<int64_t>()[row], index);
    };
    return SortByMerging(slices, range.row_count, make_entry, kGetSecond);
  }
  std::vector<uint32_t> next_ranks(range.GetDistance(range.max) + 1);
  for (const BatchSlice& slice : slices) {
    for (const int64_t watermark : GetWatermarks(slice)) ++next_ranks[range.GetDistance(watermark)];
  }
  std::exclusive_scan(next_ranks.begin(), next_ranks.end(), next_ranks.begin(), uint32_t{0});
  std::vector<uint32_t> sorted_rows(range.row_count);
  uint32_t row = 0;
  for (const BatchSlice& slice : slices) {
    for (const int64_t watermark : GetWatermarks(slice))
      sorted_rows[next_ranks[range.GetDistance(watermark)]++] = row++;
  }
  return sorted_rows;
}

Batch MergeByOrderKey(std::span<const Batch> runs, bool may_share_partitions) {
  std::vector<BatchSlice> slices;
  for (const Batch& run : runs) {
    if (run.row_count != 0) slices.push_back({&run, 0, run.row_count});
  }
  return MergeSlicesByOrderKey(slices, may_share_partitions);
}

size_t FindFirstRowNotBelow(const BatchSlice& slice, const OrderKey& key) {
  return FindPrefixEnd(slice, [&](const OrderKey& row_key) { return row_key < key; });
}

Batch MergeSlicesByOrderKey(std::span<const BatchSlice> slices, bool may_share_partitions) {
  if (slices.size() <= 1) return ConcatenateSlices(slices);
  if (const std::vector<BatchSlice> parts = InterleaveSlices(slices); !parts.empty()) return ConcatenateSlices(parts);
  return ConcatenateSlices(slices, SortByOrderKey(slices, may_share_partitions));
}

}  // namespace lockstep
