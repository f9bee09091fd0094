#include "runtime/input/producer_clock.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

class ProducerClockTest : public testing::Test {
 protected:
  // The partition was caught up 100 ms before `arrival_ms`.
  int64_t RecordMessage(int64_t timestamp, int64_t arrival_ms) {
    DecodedChunk chunk;
    chunk.segments.push_back({.max_timestamp = timestamp});
    chunk.arrival = {.time = std::chrono::milliseconds(arrival_ms),
                     .wall_time_ms = arrival_ms,
                     .caught_up_time = std::chrono::milliseconds(arrival_ms - 100)};
    return clock_.RecordChunk(chunk, timestamp, {});
  }

 private:
  ProducerClock clock_;
};

TEST_F(ProducerClockTest, SlowClockIsNoDelay) {
  EXPECT_EQ(RecordMessage(0, 30'000), kMinClock);
  EXPECT_EQ(RecordMessage(5000, 35'800), kMinClock);
  EXPECT_EQ(RecordMessage(6000, 40'000), 9900);
}

TEST_F(ProducerClockTest, FutureAndHistoricalTimestampsHaveNoEffect) {
  EXPECT_EQ(RecordMessage(900'000, 500'000), kMinClock);
  EXPECT_EQ(RecordMessage(501'000, 501'000), kMinClock);
  EXPECT_EQ(RecordMessage(0, 502'000), kMinClock);
}

TEST_F(ProducerClockTest, LagBeyondTheRetryTimeoutIsAClockChange) {
  RecordMessage(0, 0);
  EXPECT_EQ(RecordMessage(5000, 10'000), 9900);
  EXPECT_EQ(RecordMessage(115'000, 120'000), 119'900);
  EXPECT_EQ(RecordMessage(135'000, 140'000), kMinClock);
}

}  // namespace
}  // namespace lockstep
