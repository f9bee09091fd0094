#include "runtime/exchange/operator_ring.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>

#include "native/row_store.h"
#include "runtime/exchange/key_group_splitter.h"

namespace lockstep {
namespace {

constexpr uint32_t kOwnerKeyGroup = 40000;
constexpr int kRowCount = 1600;

class OperatorRingTest : public testing::TestWithParam<int> {
 protected:
  OperatorRing MakeRing(int node) const { return {Topology(KeyGroupMap(GetParam()), node, 4), kOwnerKeyGroup}; }

  // Returns the positions that each member receives, in the order in which the state reaches them.
  std::vector<std::vector<int64_t>> ListTurns(const Batch& rows, const EpochSpan& span) const {
    const std::vector<Batch> parts = MakeRing(0).SplitRows(rows, span, ranges_);
    int node = 0;
    while (!ranges_[node].Contains(kOwnerKeyGroup)) ++node;
    std::vector<std::vector<int64_t>> turns;
    do {
      node = MakeRing(node).next_node();
      std::vector<int64_t>& turn = turns.emplace_back();
      for (size_t row = 0; row < parts.at(node).row_count; ++row) {
        turn.push_back(parts[node].order.positions->data<int64_t>()[row]);
      }
    } while (!MakeRing(node).is_owner());
    return turns;
  }

  void ExpectOrderedTurns(const Batch& rows, const EpochSpan& span) const {
    std::vector<int64_t> folded;
    for (const auto& turn : ListTurns(rows, span)) folded.insert(folded.end(), turn.begin(), turn.end());
    EXPECT_TRUE(std::ranges::equal(folded, MakeRowRange(0, kRowCount)));
  }

  void ExpectEqualShares(const Batch& rows, const EpochSpan& span) const {
    ExpectOrderedTurns(rows, span);
    const auto turns = ListTurns(rows, span);
    EXPECT_GT(turns.size(), 1);
    for (const std::vector<int64_t>& turn : turns) EXPECT_NEAR(turn.size(), 1.0 * kRowCount / turns.size(), 1);
  }

  const std::vector<KeyGroupRange> ranges_ = DivideKeyGroups({}, GetParam());
};

template <typename GetValue>
ColumnPtr MakeOrderColumn(GetValue get_value) {
  std::vector<int64_t> values(kRowCount);
  std::ranges::transform(MakeRowRange(0, kRowCount), values.begin(), get_value);
  return MakeBigIntColumn(values);
}

// Row i has the watermark and the position i.
Batch MakeRows() {
  const ColumnPtr indexes = MakeOrderColumn(std::identity());
  return {.row_count = kRowCount, .order = {indexes, MakeOrderColumn([](int) { return 0; }), indexes}};
}

EpochSpan MakeSpan(const std::vector<int64_t>& watermarks) {
  EpochSpan span;
  for (const int64_t watermark : watermarks) span.Advance(watermark);
  return span;
}

TEST_P(OperatorRingTest, TurnsCoverTheRowsInOrderWhateverTheSpan) {
  for (const EpochSpan& span : {MakeSpan({}), MakeSpan({0, kRowCount}), MakeSpan({700, 701}),
                                MakeSpan({kMinWatermark + 1, kMaxWatermark - 1})}) {
    ExpectOrderedTurns(MakeRows(), span);
  }
}

TEST_P(OperatorRingTest, MembersShareAnEpochEquallyAlsoTheLast) {
  ExpectEqualShares(MakeRows(), MakeSpan({kMinWatermark, -kRowCount, 0, 0, kMaxWatermark}));
}

// The epoch starts and ends inside a step of 700 partitions, and all its rows have one watermark.
TEST_P(OperatorRingTest, MembersShareTheStepsOfAppendOrderEqually) {
  Batch rows = MakeRows();
  rows.order.watermarks = MakeOrderColumn([](int) { return 0; });
  rows.order.step_numbers = MakeOrderColumn([](int row) { return (row + 100) / 700 * 3; });
  rows.order.partition_ids = MakeOrderColumn([](int row) { return (row + 100) % 700; });
  EpochSpan span;
  span.Advance(0, std::vector<StepSpan>{{0, 100, 700}, {3, 0, 700}, {4, 0, 0}, {6, 0, 300}});
  ExpectEqualShares(rows, span);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, OperatorRingTest, testing::Values(4, 5, 17, 99, 1000));

}  // namespace
}  // namespace lockstep
