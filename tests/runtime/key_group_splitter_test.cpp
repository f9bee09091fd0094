#include "runtime/exchange/key_group_splitter.h"

#include <gtest/gtest.h>

#include <numeric>

#include "common/simd.h"
#include "native/row_store.h"

namespace lockstep {
namespace {

TEST(KeyGroupSplitterTest, GivesEachRangeItsRowsInOrder) {
  std::vector<int64_t> keys(1001);
  std::iota(keys.begin(), keys.end(), 0);
  const Batch batch{keys.size(), {MakeBigIntColumn(keys)}};
  std::vector<uint64_t> hashes(batch.row_count);
  HashKeys(batch.columns, hashes);
  for (const InstructionSet set : {InstructionSet::kBaseline, InstructionSet::kAvx2, InstructionSet::kAvx512}) {
    LimitInstructionSet(set);
    for (const size_t range_count : {1, 2, 3, 16, 17, 300}) {
      const std::vector<KeyGroupRange> ranges = DivideKeyGroups({}, range_count);
      std::vector<std::vector<uint32_t>> expected_rows(range_count);
      for (uint32_t row = 0; row < batch.row_count; ++row) {
        for (size_t index = 0; index < range_count; ++index) {
          if (ranges[index].Contains(GetKeyGroup(hashes[row]))) expected_rows[index].push_back(row);
        }
      }
      for (const size_t part_row_count : {1, 7, 64, 5000}) {
        std::vector<std::vector<uint32_t>> actual_rows(range_count);
        PartitionRows(batch, std::array{0}, ranges, part_row_count, [&](size_t index, std::span<const uint32_t> rows) {
          EXPECT_FALSE(rows.empty());
          actual_rows[index].insert(actual_rows[index].end(), rows.begin(), rows.end());
        });
        EXPECT_EQ(actual_rows, expected_rows) << range_count << " ranges, parts of " << part_row_count;
      }
    }
  }
}

TEST(KeyGroupSplitterTest, GivesEachTargetTheRowsOfAllItsRangesInOneCall) {
  constexpr size_t kTargetCount = 3;
  std::vector<int64_t> keys(1001);
  std::iota(keys.begin(), keys.end(), 0);
  const Batch batch{keys.size(), {MakeBigIntColumn(keys)}};
  for (const size_t range_count : {4, 300}) {
    const std::vector<KeyGroupRange> ranges = DivideKeyGroups({}, range_count);
    std::vector<uint16_t> target_indexes(range_count);
    for (size_t index = 0; index < range_count; ++index) target_indexes[index] = (index + 1) % kTargetCount;
    std::vector<std::vector<uint32_t>> expected_rows(kTargetCount);
    PartitionRows(batch, std::array{0}, ranges, keys.size(), [&](size_t index, std::span<const uint32_t> rows) {
      std::ranges::copy(rows, std::back_inserter(expected_rows[target_indexes[index]]));
    });
    for (std::vector<uint32_t>& rows : expected_rows) std::ranges::sort(rows);
    std::vector<std::vector<uint32_t>> actual_rows(kTargetCount);
    const auto assign_rows = [&](size_t index, std::span<const uint32_t> rows) {
      actual_rows.at(index).assign(rows.begin(), rows.end());
    };
    PartitionRows(batch, std::array{0}, ranges, keys.size(), assign_rows, target_indexes);
    EXPECT_EQ(actual_rows, expected_rows) << range_count << " ranges";
  }
}

}  // namespace
}  // namespace lockstep
