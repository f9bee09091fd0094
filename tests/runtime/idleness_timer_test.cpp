#include "runtime/input/idleness_timer.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

using namespace std::chrono_literals;

constexpr WatermarkOptions kOptions{.idle_timeout_ms = 1000};

// Confirms every 100 ms after `start_time` that nothing is unread, and returns when the timer expires.
Duration FindExpiryTime(IdlenessTimer timer, Duration start_time) {
  Duration time = start_time;
  while (!timer.has_expired()) timer.RecordRead(ReadStatus::kCaughtUp, false, {.silence = 100ms}, time += 100ms);
  return time;
}

IdlenessTimer MakeTimerAfter(const PartitionObservation& observation) {
  IdlenessTimer timer(kOptions, 0, 0s);
  timer.RecordRead(ReadStatus::kData, true, observation, 0s);
  return timer;
}

TEST(IdlenessTimerTest, CountsOnlyObservedSilenceSinceTheLastRecord) {
  IdlenessTimer timer(kOptions, 0, 0s);
  timer.RecordRead(ReadStatus::kCaughtUp, false, {.silence = 600ms}, 1s);
  timer.RecordRead(ReadStatus::kCaughtUp, false, {}, 60s);
  EXPECT_EQ(FindExpiryTime(timer, 60s), 60400ms);
  timer.RecordRead(ReadStatus::kData, true, {}, 60s);
  EXPECT_EQ(FindExpiryTime(timer, 60s), 61s);
}

TEST(IdlenessTimerTest, RetryDelayDependsOnTheOutage) {
  EXPECT_EQ(FindExpiryTime(MakeTimerAfter({.outage_duration = 4s}), 0s), 9s);
  EXPECT_EQ(FindExpiryTime(MakeTimerAfter({.outage_duration = 1h}), 0s), 121s);
  EXPECT_EQ(FindExpiryTime(MakeTimerAfter({.has_new_leader = true}), 0s), 6s);
  EXPECT_EQ(FindExpiryTime(MakeTimerAfter({.outage_duration = 2s, .has_new_leader = true}), 0s), 121s);
}

TEST(IdlenessTimerTest, WaitsUntilTheLastRetryIsReadable) {
  constexpr WatermarkOptions kSlowOptions{.idle_timeout_ms = 500, .max_append_delay_ms = 8000};
  IdlenessTimer timer(kSlowOptions, 0, 0s);
  EXPECT_EQ(FindExpiryTime(timer, 0s), 500ms);
  timer.RecordRead(ReadStatus::kData, true, {.outage_duration = 3s}, 0s);
  EXPECT_EQ(FindExpiryTime(timer, 0s), 14s);
  EXPECT_EQ(FindExpiryTime(IdlenessTimer(kSlowOptions, timer.GetSavedSilenceMs(7s, false), 0s), 0s), 7s);
}

TEST(IdlenessTimerTest, ReportsEachOutageOnce) {
  EXPECT_FALSE(MakeTimerAfter({}).TakePastOutage());
  EXPECT_TRUE(MakeTimerAfter({.outage_duration = 2s}).TakePastOutage());
  EXPECT_TRUE(MakeTimerAfter({.has_new_leader = true}).TakePastOutage());
  EXPECT_TRUE(IdlenessTimer(kOptions, -1000, 0s).TakePastOutage());
  IdlenessTimer timer = MakeTimerAfter({.outage_duration = 4s});
  EXPECT_TRUE(timer.TakePastOutage());
  EXPECT_FALSE(timer.TakePastOutage());
}

TEST(IdlenessTimerTest, PartitionThatRejectsWritesIsInAnOutage) {
  IdlenessTimer timer(kOptions, 1000, 0s);
  timer.RecordRead(ReadStatus::kCaughtUp, false, {.rejects_writes = true}, 0s);
  EXPECT_FALSE(timer.has_expired());
  EXPECT_TRUE(timer.IsUnwritable());
  timer.RecordRead(ReadStatus::kPending, false, {}, 4s);
  EXPECT_TRUE(timer.IsUnwritable());
  EXPECT_EQ(timer.GetSavedSilenceMs(4s, false), -121'000);
  timer.RecordRead(ReadStatus::kCaughtUp, false, {.outage_duration = 5s}, 5s);
  EXPECT_FALSE(timer.IsUnwritable());
  EXPECT_EQ(FindExpiryTime(timer, 5s), 16s);
}

TEST(IdlenessTimerTest, RestartKeepsTheSilenceAndTheRetryDelay) {
  const auto find_expiry_after_restart = [](const IdlenessTimer& timer, bool is_in_outage) {
    return FindExpiryTime(IdlenessTimer(kOptions, timer.GetSavedSilenceMs(3s, is_in_outage), 0s), 0s);
  };
  EXPECT_EQ(find_expiry_after_restart(IdlenessTimer(kOptions, 700, 0s), false), 300ms);
  EXPECT_EQ(find_expiry_after_restart(MakeTimerAfter({.outage_duration = 4s}), false), 6s);
  EXPECT_EQ(find_expiry_after_restart(MakeTimerAfter({}), true), 121s);
}

}  // namespace
}  // namespace lockstep
