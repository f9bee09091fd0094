#include "runtime/input/read_delay_timer.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

using namespace std::chrono_literals;

// Returns the delay of a record that is read at 13 s, after a wait that began at 10 s.
ReadDelay MeasureDelayAfterOutage(Duration readable_age) {
  ReadDelayTimer timer;
  timer.RecordEmptyRead(ReadStatus::kPending, /*is_at_readable_end=*/true, /*unread_record_count=*/0, 10s);
  for (Duration now = 10s; now < 13s; now += 100ms) timer.RecordWait(now);
  return timer.RecordChunk(/*has_records=*/true, readable_age, 13s);
}

TEST(ReadDelayTimerTest, EndsAnOutageWhenTheRecordWasLastUnreadable) {
  const ReadDelay delay = MeasureDelayAfterOutage(700ms);
  EXPECT_EQ(delay.start_time, 10s - kMaxCaughtUpAge);
  EXPECT_EQ(delay.end_time, 12'300ms);
}

TEST(ReadDelayTimerTest, IgnoresAWaitDuringWhichTheSourceObservedNothing) {
  const ReadDelay delay = MeasureDelayAfterOutage(5s);
  EXPECT_EQ(delay.end_time, delay.start_time);
}

}  // namespace
}  // namespace lockstep
