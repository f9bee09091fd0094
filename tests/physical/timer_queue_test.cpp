#include "native/timer_queue.h"

#include <gtest/gtest.h>

#include <set>
#include <utility>

#include "physical/random_rows.h"

namespace lockstep {
namespace {

// Times are also negative, and also earlier than timers that have fired.
TEST(TimerQueueTest, PopsTimersInTheOrderOfASortedSet) {
  RandomSource random(1);
  TimerQueue queue;
  std::set<std::pair<int64_t, uint32_t>> expected;
  for (uint32_t id = 0; id < 20000 || !expected.empty(); ++id) {
    if (id < 20000) {
      const int64_t time = random.DrawInteger(300) + id / 20 - 500;
      queue.AddTimer(time, id);
      expected.emplace(time, id);
    }
    const int64_t next_time = expected.begin()->first;
    ASSERT_EQ(queue.GetNextTime(), next_time);
    ASSERT_TRUE(queue.HasDueTimer(next_time));
    ASSERT_FALSE(queue.HasDueTimer(next_time - 1));
    if (!random.DrawBoolean(3)) continue;
    std::vector<uint32_t> ids;
    queue.PopTimers(1 + random.DrawInteger(4), ids);
    ASSERT_FALSE(ids.empty());
    for (const uint32_t popped_id : ids) ASSERT_EQ(expected.erase({next_time, popped_id}), 1);
  }
  EXPECT_FALSE(queue.HasDueTimer(std::numeric_limits<int64_t>::max()));
}

}  // namespace
}  // namespace lockstep
