#include "runtime/exchange/operator_ring.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "native/row_store.h"
#include "runtime/exchange/key_group_splitter.h"

namespace lockstep {
namespace {

constexpr uint32_t kOwnerKeyGroup = 40000;
constexpr int kRowCount = 1600;

class OperatorRingTest : public testing::TestWithParam<int> {
 protected:
  OperatorRing MakeRing(int node) const { return {Topology(KeyGroupMap(GetParam()), node, 4), kOwnerKeyGroup}; }

  // Returns the watermarks that each member receives, in the order in which the state reaches them.
  std::vector<std::vector<int64_t>> ListTurns(WatermarkSpan span) const {
    Batch rows{.row_count = kRowCount};
    rows.order.watermarks = MakeBigIntColumn(watermarks_);
    const std::vector<Batch> parts = MakeRing(0).SplitRows(rows, span, ranges_);
    int node = 0;
    while (!ranges_[node].Contains(kOwnerKeyGroup)) ++node;
    std::vector<std::vector<int64_t>> turns;
    do {
      node = MakeRing(node).next_node();
      std::vector<int64_t>& turn = turns.emplace_back();
      for (size_t row = 0; row < parts.at(node).row_count; ++row) {
        turn.push_back(parts[node].order.watermarks->data<int64_t>()[row]);
      }
    } while (!MakeRing(node).is_owner());
    return turns;
  }

  static std::vector<int64_t> MakeWatermarks() {
    std::vector<int64_t> watermarks(kRowCount);
    std::iota(watermarks.begin(), watermarks.end(), 0);
    return watermarks;
  }

  const std::vector<KeyGroupRange> ranges_ = DivideKeyGroups({}, GetParam());
  const std::vector<int64_t> watermarks_ = MakeWatermarks();
};

TEST_P(OperatorRingTest, TurnsCoverTheRowsInOrderWhateverTheSpan) {
  for (const WatermarkSpan span : {WatermarkSpan{}, {0, kRowCount}, {700, 701}, {kMinWatermark, kMaxWatermark}}) {
    std::vector<int64_t> folded;
    for (const std::vector<int64_t>& turn : ListTurns(span)) folded.insert(folded.end(), turn.begin(), turn.end());
    EXPECT_EQ(folded, watermarks_);
  }
}

TEST_P(OperatorRingTest, MembersShareAnEpochEquallyAlsoTheLast) {
  WatermarkSpan span;
  for (const int64_t watermark : std::vector<int64_t>{kMinWatermark, -kRowCount, 0, 0, kMaxWatermark}) {
    span.Advance(watermark);
  }
  const auto turns = ListTurns(span);
  EXPECT_GT(turns.size(), 1);
  for (const std::vector<int64_t>& turn : turns) EXPECT_NEAR(turn.size(), 1.0 * kRowCount / turns.size(), 1);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, OperatorRingTest, testing::Values(4, 5, 17, 99, 1000));

}  // namespace
}  // namespace lockstep
