#include "runtime/boundary_tracker.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

using namespace std::chrono_literals;

void StartEpoch(BoundaryTracker& tracker, uint64_t epoch_number, int64_t watermark, Duration now) {
  tracker.StartEpoch(epoch_number, std::vector{watermark, kMaxWatermark}, now);
}

TEST(BoundaryTrackerTest, FiresUntilTheEpochHasFinishedWithoutDueWork) {
  BoundaryTracker tracker({0, 1}, 10s);
  StartEpoch(tracker, 0, 1000, 0s);
  StartEpoch(tracker, 1, 9998, 8s);
  EXPECT_FALSE(tracker.TakeBoundary());
  StartEpoch(tracker, 2, 9999, 9s);
  tracker.RecordProgress(2, /*has_due_work=*/false, 9s);
  EXPECT_TRUE(tracker.IsFiring());
  tracker.RecordProgress(3, /*has_due_work=*/true, 10s);
  EXPECT_TRUE(tracker.IsFiring());
  tracker.RecordProgress(4, /*has_due_work=*/false, 10s);
  EXPECT_FALSE(tracker.IsFiring());
  EXPECT_TRUE(tracker.TakeBoundary());
  EXPECT_FALSE(tracker.TakeBoundary());
}

TEST(BoundaryTrackerTest, StopsWaitingForALargeFlush) {
  BoundaryTracker tracker({0}, 10s);
  StartEpoch(tracker, 0, 1000, 0s);
  StartEpoch(tracker, 1, 10'000, 9s);
  tracker.RecordProgress(2, /*has_due_work=*/true, 11s);
  EXPECT_FALSE(tracker.IsFiring());
  EXPECT_TRUE(tracker.TakeBoundary());
}

TEST(BoundaryTrackerTest, IgnoresTheBoundariesOfABacklog) {
  BoundaryTracker tracker({0}, 10s);
  for (int64_t number = 0; number < 100; ++number) {
    StartEpoch(tracker, number, number * 3000, number * 1s);
    EXPECT_FALSE(tracker.TakeBoundary());
  }
}

}  // namespace
}  // namespace lockstep
