#include "cluster/transport/peer_links.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

class RecordingTransport final : public Transport {
 public:
  Endpoint GetLocalEndpoint() const override { return {}; }
  void Start(TransportListener& /*listener*/) override {}
  void Send(const Endpoint& destination, uint64_t /*channel*/, std::string /*bytes*/) override {
    destination_ids.push_back(destination.node_id);
  }
  void Disconnect(uint64_t /*node_id*/) override {}

  std::vector<uint64_t> destination_ids;
};

class PeerLinksTest : public testing::Test {
 protected:
  void InstallView(int node_count) {
    links_.UnwatchAll();
    links_.BeginView(node_count);
    links_.Watch({.node_id = 1}, true);
  }

  int CountTicksUntilTimeout() {
    links_.HandlePong(1, true);
    int tick_count = 0;
    while (links_.HandleTick({}).empty()) ++tick_count;
    return tick_count;
  }

  RecordingTransport transport_;
  PeerLinks links_{transport_};
};

TEST_F(PeerLinksTest, PingsManyPeersInTurnsAlsoIfNoneResponds) {
  links_.BeginView(1000);
  for (uint64_t node_id = 1; node_id <= 60; ++node_id) links_.Watch({.node_id = node_id}, false);
  for (int tick = 0; tick < 30; ++tick) links_.HandleTick({});
  for (uint64_t node_id = 1; node_id <= 60; ++node_id) {
    EXPECT_EQ(std::ranges::count(transport_.destination_ids, node_id), 2) << node_id;
  }
}

TEST_F(PeerLinksTest, OnlyASilentPeerTimesOutWhileViewsChange) {
  for (const bool responds : {true, false}) {
    bool has_timed_out = false;
    for (int tick = 0; tick < 2 * kPeerTimeoutTicks; ++tick) {
      InstallView(10);
      has_timed_out |= !links_.HandleTick({}).empty();
      if (responds) links_.HandlePong(1, false);
    }
    EXPECT_EQ(has_timed_out, !responds);
  }
}

TEST_F(PeerLinksTest, APeerThatStaysOutsideTheViewTimesOut) {
  InstallView(10);
  for (int tick = 0; tick < kPeerTimeoutTicks; ++tick) {
    EXPECT_TRUE(links_.HandleTick({}).empty());
    links_.HandlePong(1, false);
  }
  EXPECT_FALSE(links_.HandleTick({}).empty());
}

TEST_F(PeerLinksTest, ALinkOutsideTheTreeHasALongerTimeoutFromNineNodesOn) {
  for (const int node_count : {8, 9}) {
    links_.UnwatchAll();
    links_.BeginView(node_count);
    links_.Watch({.node_id = 1}, false);
    EXPECT_EQ(CountTicksUntilTimeout(), (node_count == 8 ? 1 : 3) * kPeerTimeoutTicks);
  }
}

TEST_F(PeerLinksTest, RecentViewsLengthenTimeoutsOnlyInAVeryLargeCluster) {
  InstallView(1000);
  const int first_tick_count = CountTicksUntilTimeout();
  EXPECT_NEAR(first_tick_count, 3 * kPeerTimeoutTicks, 2);
  InstallView(1000);
  EXPECT_NEAR(CountTicksUntilTimeout(), 6 * kPeerTimeoutTicks, 2);
  InstallView(100);
  EXPECT_EQ(CountTicksUntilTimeout(), kPeerTimeoutTicks);
}

TEST_F(PeerLinksTest, CongestionNeedsDelayedLinksToPeersWithoutDelay) {
  using namespace std::chrono_literals;
  const auto is_congested = [&](const std::vector<Duration>& round_trip_times, Duration peer_delay) {
    links_.UnwatchAll();
    for (uint64_t node_id = 1; node_id <= round_trip_times.size(); ++node_id) {
      links_.Watch({.node_id = node_id}, true);
      links_.HandlePong(node_id, true);
      links_.RecordRoundTrip(node_id, round_trip_times[node_id - 1], peer_delay);
    }
    links_.HandleTick({});
    return links_.IsCongested();
  };
  EXPECT_TRUE(is_congested({900ms, 400ms}, 2ms));
  EXPECT_TRUE(is_congested({900ms, 400ms, 2ms, 700ms}, 2ms));
  EXPECT_TRUE(is_congested({900ms}, 2ms));
  EXPECT_FALSE(is_congested({900ms}, 0ms));
  EXPECT_FALSE(is_congested({900ms, 2ms}, 2ms));
  EXPECT_FALSE(is_congested({900ms, 400ms}, 300ms));
}

}  // namespace
}  // namespace lockstep
