#include "runtime/input/median_clock.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

using namespace std::chrono_literals;

TEST(MedianClockTest, IgnoresTheLocalClockAndADelayedFirstPlan) {
  MedianClock clock;
  clock.RecordPlan(10s, /*median_wall_time_ms=*/107'000, /*local_wall_time_ms=*/500'000);
  EXPECT_FALSE(clock.is_known());
  clock.RecordPlan(11s, 111'000, 501'000);
  EXPECT_TRUE(clock.is_known());
  EXPECT_EQ(clock.GetOffset(), 100s);
}

TEST(MedianClockTest, IgnoresAPlanThatAPauseHasDelayed) {
  for (int plan_count = 1; plan_count < 40; ++plan_count) {
    MedianClock clock;
    for (int second = 0; second < plan_count; ++second) clock.RecordPlan(second * 1s, second * 1000L, second * 1000L);
    clock.RecordPlan(plan_count * 1s + 20s, plan_count * 1000L, plan_count * 1000L + 20'000);
    EXPECT_EQ(clock.GetOffset(), 0s) << plan_count;
  }
}

TEST(MedianClockTest, FollowsClocksThatWereSetBack) {
  MedianClock clock;
  clock.RecordPlan(0s, 3'600'000, 3'600'000);
  for (int64_t time_ms = 100; time_ms <= 3000; time_ms += 100) clock.RecordPlan(time_ms * 1ms, time_ms, time_ms);
  EXPECT_EQ(clock.GetOffset(), 0s);
}

}  // namespace
}  // namespace lockstep
