#include "runtime/exchange/batch_order.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "runtime/input/epoch_assembler.h"

namespace lockstep {
namespace {

Batch MakeKeyedBatch(std::vector<OrderKey> keys) {
  std::vector<WatermarkChange> changes(keys.size());
  std::ranges::transform(keys, changes.begin(), [](const OrderKey& key) { return WatermarkChange{key}; });
  return AssembleWatermarkChanges(std::move(changes));
}

std::vector<OrderKey> GetKeys(const Batch& batch) {
  std::vector<OrderKey> keys(batch.row_count);
  for (size_t row = 0; row < keys.size(); ++row) keys[row] = GetOrderKey(batch, row);
  return keys;
}

// The parameter is the span of watermarks, which selects the sorting method.
class BatchOrderTest : public testing::TestWithParam<uint64_t> {
 protected:
  OrderKey DrawKey(int64_t partition_id) {
    return {static_cast<int64_t>(random_() % GetParam()), partition_id, static_cast<int64_t>(random_() % 1000)};
  }

  std::mt19937_64 random_{GetParam()};
};

TEST_P(BatchOrderTest, MergesRunsByOrderKey) {
  for (const bool shares_partitions : {false, true}) {
    std::vector<OrderKey> expected;
    std::vector<Batch> runs;
    for (int64_t run = 0; run < 7; ++run) {
      std::vector<OrderKey> keys(random_() % 100);
      for (OrderKey& key : keys) key = DrawKey(static_cast<int64_t>(random_() % 3) * 7 + (shares_partitions ? 0 : run));
      expected.insert(expected.end(), keys.begin(), keys.end());
      runs.push_back(MakeKeyedBatch(keys));
    }
    std::ranges::sort(expected);
    EXPECT_EQ(GetKeys(MergeByOrderKey(runs, shares_partitions)), expected);
  }
}

TEST_P(BatchOrderTest, AssemblesPartitionsInCanonicalOrder) {
  std::vector<OrderKey> expected;
  std::vector<ChunkSlice> slices;
  for (int64_t partition_id = 0; partition_id < 9; ++partition_id) {
    std::vector<OrderKey> keys(2 + random_() % 100);
    for (OrderKey& key : keys) key = DrawKey(partition_id);
    const auto chunk = std::make_shared<DecodedChunk>(DecodedChunk{.rows = MakeKeyedBatch(keys)});
    std::ranges::sort(keys);
    expected.insert(expected.end(), keys.begin() + 1, keys.end());
    slices.push_back({chunk, partition_id, 1, keys.size()});
  }
  std::ranges::sort(expected);
  EXPECT_EQ(GetKeys(AssembleRows(slices)), expected);
}

INSTANTIATE_TEST_SUITE_P(WatermarkSpans, BatchOrderTest, testing::Values(1, 20, 100000, ~uint64_t{0}));

}  // namespace
}  // namespace lockstep
