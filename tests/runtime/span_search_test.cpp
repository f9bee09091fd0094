#include "runtime/input/span_search.h"

#include <gtest/gtest.h>

#include <array>
#include <stdexcept>

namespace lockstep {
namespace {

// A missing timestamp and a far-future one are over 2^63 steps apart.
TEST(SpanSearchTest, EndsForEverySpan) {
  constexpr uint64_t kHalfRange = uint64_t{1} << 63;
  constexpr std::array<uint64_t, 7> kSpans = {
      1, 1000, kHalfRange - 1, kHalfRange, kHalfRange + 9, kHalfRange / 2 * 3, UINT64_MAX};
  for (const uint64_t initial_span : kSpans) {
    for (const uint64_t first_excessive_span : kSpans) {
      int call_count = 0;
      const auto count_rows = [&](uint64_t span) -> size_t {
        if (++call_count > 130) throw std::runtime_error("the search has taken over 130 steps");
        return span < first_excessive_span ? 1 : 100;
      };
      EXPECT_EQ(FindFittingSpan(initial_span, UINT64_MAX, 7, count_rows), first_excessive_span - 1);
    }
  }
}

TEST(SpanSearchTest, FillsMostOfTheLimit) {
  for (const uint64_t initial_span : {0, 500, 90000}) {
    const uint64_t span = FindFittingSpan(initial_span, 100000, 1000, [](uint64_t width) { return width + 1; });
    EXPECT_GE(span + 1, 750);
    EXPECT_LE(span + 1, 1000);
  }
}

}  // namespace
}  // namespace lockstep
