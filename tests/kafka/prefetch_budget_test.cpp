#include "connectors/kafka/source/prefetch_budget.h"

#include <gtest/gtest.h>

#include <array>

namespace lockstep {
namespace {

TEST(PrefetchBudgetTest, LoansStayWithinTheTotalAndPassToOtherReaders) {
  constexpr size_t kTotalSize = 8 << 20;
  PrefetchBudget budget(kTotalSize);
  std::array<size_t, 4> loans{};
  for (size_t index = 0; index < loans.size(); ++index) budget.AddReader();
  size_t granted_size = 0;
  for (size_t& loan : loans) {
    for (int step = 0; step < 10; ++step) budget.Grow(loan);
    granted_size += budget.GetReaderBudget(loan);
  }
  EXPECT_EQ(granted_size, kTotalSize);
  EXPECT_EQ(loans[1], 0);
  budget.Shrink(loans[0], /*used_size=*/0);
  budget.Grow(loans[1]);
  EXPECT_EQ(budget.GetReaderBudget(loans[1]), kTotalSize / 4);
}

}  // namespace
}  // namespace lockstep
