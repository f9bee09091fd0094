#include "runtime/input/key_samples.h"

#include <gtest/gtest.h>

#include "runtime/epoch_messages.h"

namespace lockstep {
namespace {

TEST(KeySamplesTest, LimitsTheCutByCountAndByFrontier) {
  KeySamples samples;
  for (const int64_t rank : {5, 1, 9, 3}) samples.AddKey({rank, 0, 0});
  EXPECT_EQ(samples.FindCut({4}, 2), OrderKey{4});
  samples.AddKey({4, 1, 7});
  EXPECT_EQ(samples.FindCut({8}, 2), (OrderKey{4, 1, 7}));
  samples.RemoveBelow({2});  // Another node has lowered the cut.
  EXPECT_EQ(samples.FindCut({8}, 2), (OrderKey{5, 0, 0}));
  EXPECT_EQ(samples.CountBelow(kLastOrderKey, 100), 4);
}

TEST(KeySamplesTest, FindsACutAmongRanksWhoseDifferenceExceedsInt64) {
  KeySamples samples;
  for (const int64_t rank : {kMinWatermark + 1, kMaxWatermark - 2, kMaxWatermark - 1}) samples.AddKey({rank, 0, 0});
  EXPECT_EQ(samples.FindCut(kLastOrderKey, 2), (OrderKey{kMaxWatermark - 1, 0, 0}));
}

}  // namespace
}  // namespace lockstep
