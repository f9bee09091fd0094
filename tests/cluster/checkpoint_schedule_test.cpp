#include "cluster/jobs/checkpoint_schedule.h"

#include <gtest/gtest.h>

#include <random>

namespace lockstep {
namespace {

using namespace std::chrono_literals;

constexpr Duration kInterval = 10s;
constexpr int kBoundaryCount = 1000;

// Checks the distances of checkpoints for boundaries with random delays, and returns how many of those started one.
int CountAlignedCheckpoints(Duration period, Duration max_delay, int seed) {
  std::mt19937_64 generator(seed);
  CheckpointSchedule schedule(kInterval);
  Duration start_time{};
  int checkpoint_count = 0;
  int aligned_count = 0;
  const auto start_checkpoint = [&](Duration now) {
    EXPECT_LE(now - std::exchange(start_time, now), kInterval * 3 / 2);
    schedule.RecordStart(now);
    ++checkpoint_count;
  };
  for (int count = 0; count < seed % 8; ++count) schedule.RecordStart({});  // As after a recovery.
  for (int count = 0; count < kBoundaryCount; ++count) {
    const Duration boundary_time = seed * 100ms + count * period + Duration(generator() % max_delay.count());
    while (start_time + schedule.GetTimeout() < boundary_time) start_checkpoint(start_time + schedule.GetTimeout());
    if (!schedule.AdmitBoundary(boundary_time)) continue;
    start_checkpoint(boundary_time);
    ++aligned_count;
  }
  EXPECT_LE(checkpoint_count, start_time / kInterval * 101 / 100 + 3);
  return aligned_count;
}

TEST(CheckpointScheduleTest, FollowsLiveBoundariesAtAnyPhase) {
  for (int seed = 0; seed < 100; ++seed) EXPECT_GE(CountAlignedCheckpoints(kInterval, 3s, seed), kBoundaryCount - 3);
}

TEST(CheckpointScheduleTest, KeepsTheAverageIntervalForAnyBoundaries) {
  for (int seed = 0; seed < 100; ++seed) EXPECT_GT(CountAlignedCheckpoints(5s + seed * 300ms, 5s, seed), 0);
}

}  // namespace
}  // namespace lockstep
