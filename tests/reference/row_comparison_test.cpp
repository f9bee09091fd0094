#include "reference/driver/row_comparison.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

// The decimal numbers from `begin` up to `end`.
RowScanner CreateRangeScanner(int begin, int end, int& scan_count) {
  return [begin, end, &scan_count](const std::function<void(std::string_view)>& consume) {
    ++scan_count;
    for (int number = begin; number < end; ++number) consume(std::to_string(number));
  };
}

TEST(RowComparisonTest, EqualRowsTakeOneScanOfEachSide) {
  int scan_count = 0;
  const RowScanner scanner = CreateRangeScanner(0, 10000, scan_count);
  EXPECT_TRUE(CompareRows(scanner, scanner, 5, 1024).IsEqual());
  EXPECT_EQ(scan_count, 2);
}

TEST(RowComparisonTest, SmallMemoryLimitTakesMoreScansAndGivesExactCounts) {
  int scan_count = 0;
  const RowComparison comparison =
      CompareRows(CreateRangeScanner(1000, 6000, scan_count), CreateRangeScanner(3000, 9000, scan_count), 2, 32 << 10);
  EXPECT_GT(scan_count, 10);
  EXPECT_EQ(comparison.left_only_count, 2000);
  EXPECT_EQ(comparison.right_only_count, 3000);
  ASSERT_EQ(comparison.examples.size(), 2);
  EXPECT_EQ(comparison.examples[0].row, "1000");
  EXPECT_EQ(comparison.examples[1].row, "1001");
}

}  // namespace
}  // namespace lockstep
