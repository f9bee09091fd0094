#include "runtime/execution/epoch_exchange.h"

#include <gtest/gtest.h>

#include "runtime/exchange/key_group_splitter.h"

namespace lockstep {
namespace {

class EpochExchangeTest : public testing::Test {
 protected:
  static constexpr HopId kHop{0, 0};
  static constexpr size_t kMinFrameBytes = 10;

  static std::string MakePayload(const std::string& rows) { return static_cast<char>(FrameKind::kData) + rows; }

  const Topology topology_{DivideKeyGroups({}, 3), 0, 17};
  const DataflowGraph graph_{std::make_shared<PhysicalPlan>(), topology_, 1};
  std::map<int, std::vector<DataFrame>> frames_;  // By target node.
  EpochExchange exchange_{topology_, 7, kMinFrameBytes, [this](int target_node, std::string frame) {
                            frames_[target_node].push_back(DataFrame::Parse(std::move(frame), graph_, topology_));
                          }};
};

TEST_F(EpochExchangeTest, SendsLargePayloadsAtOnceAndSmallOnesWithTheProgress) {
  for (const char* rows : {"a", "0123456789", "b"}) exchange_.AddPayload(kHop, 1, MakePayload(rows));
  ASSERT_EQ(frames_[1].size(), 1);
  EXPECT_EQ(frames_[1][0].payload, MakePayload("0123456789"));
  EXPECT_EQ(frames_[1][0].epoch_number, 7);
  EXPECT_EQ(frames_[1][0].channel_frame_count, 0);

  exchange_.CloseOutputs(kHop, {});
  EXPECT_EQ(frames_[1].at(1).payload, MakePayload("ab"));
  EXPECT_EQ(frames_[1].at(1).channel_frame_count, 2);
  EXPECT_FALSE(frames_[2].at(0).HasRows());
  EXPECT_EQ(frames_[2].at(0).channel_frame_count, 1);
}

TEST_F(EpochExchangeTest, WaitsForAFrameThatTheLastOfItsChannelHasOvertaken) {
  exchange_.CountFrame(kHop, 1);
  EXPECT_FALSE(exchange_.AreInputsComplete(kHop));
  exchange_.CountFrame(kHop, 2);
  EXPECT_FALSE(exchange_.AreInputsComplete(kHop));
  exchange_.CountFrame(kHop, 0);
  EXPECT_TRUE(exchange_.AreInputsComplete(kHop));
  EXPECT_THROW(exchange_.CountFrame(kHop, 1), JobError);
}

TEST_F(EpochExchangeTest, RejectsATruncatedFrame) {
  EXPECT_THROW(DataFrame::Parse(MakePayload("short"), graph_, topology_), JobError);
}

}  // namespace
}  // namespace lockstep
