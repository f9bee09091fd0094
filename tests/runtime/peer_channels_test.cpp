#include "runtime/execution/peer_channels.h"

#include <gtest/gtest.h>

#include "runtime/epoch_messages.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

// Node 0 sends to nodes 1 and 2.
class PeerChannelsTest : public testing::Test {
 protected:
  static constexpr size_t kMinFrameBytes = 10;

  static std::string MakePayload(const std::string& rows) { return static_cast<char>(FrameKind::kData) + rows; }

  // Starts epochs with 100 bytes for node 1 while there is credit, and returns their count.
  size_t ExhaustCredit() {
    const uint64_t old_count = epoch_count_;
    while (sender_.HasCredit(epoch_count_)) {
      sender_.AddPayload(1, MakePayload(std::string(99, 'x')));
      sender_.SendFrames(++epoch_count_, 0, now_);
    }
    return epoch_count_ - old_count;
  }

  // Returns the epochs for which there is credit after many round trips of `latency`.
  size_t MeasureCredit(Duration latency) {
    size_t epoch_count = 0;
    for (int round = 0; round < 20; ++round) {
      epoch_count = ExhaustCredit();
      now_ += latency;
      receiver_.SendFrames(epoch_count_, epoch_count_, now_);
    }
    return epoch_count;
  }

  const Topology sender_topology_{KeyGroupMap(3), 0, 17};
  const Topology receiver_topology_{KeyGroupMap(3), 1, 17};
  const FlowLimits limits_{.min_channel_bytes = 20, .max_channel_bytes = 2000, .channel_latency = 1s};
  Duration now_{};
  uint64_t epoch_count_ = 0;
  std::map<int, std::vector<DataFrame>> frames_;  // By target node.
  PeerChannels sender_{sender_topology_, limits_, kMinFrameBytes, [this](int target_node, std::string frame) {
                         frames_[target_node].push_back(receiver_.ReceiveData(0, std::move(frame)));
                       }};
  PeerChannels receiver_{receiver_topology_, limits_, kMinFrameBytes, [this](int, const std::string& frame) {
                           ByteReader reader(frame);
                           ASSERT_EQ(reader.Read<FrameKind>(), FrameKind::kAcknowledgment);
                           sender_.ReceiveAcknowledgment(1, reader, now_);
                         }};
};

TEST_F(PeerChannelsTest, JoinsSmallPayloadsAndProgressOfSeveralEpochsInOneFrame) {
  const std::vector<ChannelProgress> expected_progress = {{7, 3, -5}, {8, 300, kMaxWatermark}};
  for (const ChannelProgress& progress : expected_progress) {
    sender_.AddPayload(1, MakePayload("ab"));
    sender_.AddProgress(0, progress);
    sender_.SendFrames(9, 0, now_);
  }
  EXPECT_TRUE(frames_.empty());
  sender_.RequestFlush(0);
  sender_.SendFrames(9, 0, now_);
  for (const int target_node : {1, 2}) {
    ASSERT_EQ(frames_[target_node].size(), 1);
    EXPECT_EQ(frames_[target_node][0].payload, MakePayload(target_node == 1 ? "abab" : ""));
    EXPECT_EQ(frames_[target_node][0].progress, expected_progress);
  }
}

TEST_F(PeerChannelsTest, SendsLargePayloadsAtOnceWithProgressInTheLast) {
  for (const char* rows : {"0123456789", "abcdefghij"}) sender_.AddPayload(1, MakePayload(rows));
  sender_.AddProgress(0, {0, 3, 5});
  sender_.SendFrames(1, 0, now_);
  ASSERT_EQ(frames_[1].size(), 2);
  EXPECT_TRUE(frames_[1][0].progress.empty());
  EXPECT_EQ(frames_[1][1].payload, MakePayload("abcdefghij"));
  EXPECT_EQ(frames_[1][1].progress.size(), 1);
  EXPECT_TRUE(frames_[2].empty());
}

TEST_F(PeerChannelsTest, ReturnsCreditOnlyForFinishedEpochs) {
  EXPECT_EQ(ExhaustCredit(), FlowLimits::kMinEpochCount);
  receiver_.SendFrames(epoch_count_, 0, now_);
  EXPECT_FALSE(sender_.HasCredit(epoch_count_));
  receiver_.SendFrames(epoch_count_, 1, now_);
  EXPECT_EQ(ExhaustCredit(), 1);
}

TEST_F(PeerChannelsTest, SizesCreditByLatency) {
  EXPECT_NEAR(MeasureCredit(900ms), 23, 3);
  EXPECT_EQ(MeasureCredit(1100ms), FlowLimits::kMinEpochCount);
  EXPECT_NEAR(MeasureCredit(900ms), 23, 3);
}

TEST_F(PeerChannelsTest, RejectsATruncatedFrame) {
  EXPECT_THROW(receiver_.ReceiveData(0, MakePayload("short")), JobError);
  EXPECT_THROW(receiver_.ReceiveData(0, MakePayload(std::string(40, 'x'))), JobError);
}

}  // namespace
}  // namespace lockstep
