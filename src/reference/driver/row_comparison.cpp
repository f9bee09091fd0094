#include "reference/driver/row_comparison.h"

#include <absl/container/flat_hash_map.h>
#include <xxhash.h>

#include <algorithm>
#include <map>

#include "types/value.h"

namespace lockstep {
namespace {

constexpr size_t kBucketCount = size_t{1} << 14;
constexpr size_t kRowOverheadBytes = 64;

struct Bucket {
  UInt128 hash_difference = 0;
  size_t byte_count = 0;
};

UInt128 HashRow(std::string_view row) {
  const XXH128_hash_t hash = XXH3_128bits(row.data(), row.size());
  return UInt128{hash.high64} << 64 | hash.low64;
}

size_t GetBucketIndex(UInt128 hash) { return static_cast<size_t>(hash >> 64) % kBucketCount; }

// Returns the row count.
int64_t SumHashes(const RowScanner& scan, int sign, std::vector<Bucket>& buckets) {
  int64_t row_count = 0;
  scan([&](std::string_view row) {
    const UInt128 hash = HashRow(row);
    Bucket& bucket = buckets[GetBucketIndex(hash)];
    bucket.hash_difference += sign * hash;
    bucket.byte_count += row.size() + kRowOverheadBytes;
    ++row_count;
  });
  return row_count;
}

RowComparison Compare(const RowScanner& scan_left, const RowScanner& scan_right, size_t max_example_count,
                      size_t memory_limit, bool has_right_examples) {
  std::vector<Bucket> buckets(kBucketCount);
  RowComparison comparison{.left_row_count = SumHashes(scan_left, 1, buckets),
                           .right_row_count = SumHashes(scan_right, -1, buckets)};
  std::map<std::string, int64_t> examples;
  for (size_t end = 0; end < kBucketCount;) {
    const size_t begin = end;
    size_t byte_count = 0;
    for (; end < kBucketCount && byte_count < memory_limit; ++end) {
      if (buckets[end].hash_difference != 0) byte_count += buckets[end].byte_count;
    }
    if (byte_count == 0) break;

    absl::flat_hash_map<std::string, int64_t> excess_counts;
    const auto count_row = [&](std::string_view row, int sign) {
      const size_t index = GetBucketIndex(HashRow(row));
      if (index >= begin && index < end && buckets[index].hash_difference != 0) excess_counts[std::string(row)] += sign;
    };
    scan_left([&](std::string_view row) { count_row(row, 1); });
    scan_right([&](std::string_view row) { count_row(row, -1); });
    for (const auto& [row, excess_count] : excess_counts) {
      if (excess_count == 0) continue;
      (excess_count > 0 ? comparison.left_only_count : comparison.right_only_count) += std::abs(excess_count);
      if (excess_count > 0 || has_right_examples) examples.emplace(row, excess_count);
      if (examples.size() > max_example_count) examples.erase(std::prev(examples.end()));
    }
  }
  for (const auto& [row, excess_count] : examples) comparison.examples.push_back({row, excess_count});
  return comparison;
}

}  // namespace

RowComparison CompareRows(const RowScanner& scan_left, const RowScanner& scan_right, size_t max_example_count,
                          size_t memory_limit) {
  return Compare(scan_left, scan_right, max_example_count, memory_limit, true);
}

RowComparison FindExcessRows(const RowScanner& scan_left, const RowScanner& scan_right, size_t max_example_count) {
  return Compare(scan_left, scan_right, max_example_count, kDefaultComparisonBytes, false);
}

}  // namespace lockstep
