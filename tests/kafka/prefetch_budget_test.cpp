#include "connectors/kafka/source/prefetch_budget.h"

#include <gtest/gtest.h>

#include <array>

namespace lockstep {
namespace {

TEST(PrefetchBudgetTest, ExtraQuotasStayWithinTheTotalAndPassToOtherReaders) {
  constexpr size_t kTotalSize = 4 << 20;
  PrefetchBudget budget(kTotalSize);
  std::array<size_t, 4> extra_quotas{};
  for (size_t index = 0; index < extra_quotas.size(); ++index) budget.AddReader();
  size_t granted_size = 0;
  for (size_t& extra_quota_bytes : extra_quotas) {
    for (int step = 0; step < 10; ++step) budget.Grow(extra_quota_bytes);
    granted_size += budget.GetReaderBudget(extra_quota_bytes);
  }
  EXPECT_EQ(granted_size, kTotalSize);
  EXPECT_EQ(extra_quotas[1], 0);
  budget.Shrink(extra_quotas[0], /*used_size=*/0);
  budget.Grow(extra_quotas[1]);
  EXPECT_EQ(budget.GetReaderBudget(extra_quotas[1]), kTotalSize / 4);
}

TEST(PrefetchBudgetTest, AReaderUsesAmpleMemoryOnlyAfterRunningEmpty) {
  PrefetchBudget budget(256 << 20);
  budget.AddReader();
  size_t extra_quota_bytes = 0;
  EXPECT_EQ(budget.GetReaderBudget(extra_quota_bytes), 512 << 10);
  for (int step = 0; step < 5; ++step) budget.Grow(extra_quota_bytes);
  EXPECT_EQ(budget.GetReaderBudget(extra_quota_bytes), 16 << 20);
}

}  // namespace
}  // namespace lockstep
