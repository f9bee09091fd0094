#include "runtime/memory_budget.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

// The bound on RSS was measured with these shares of docs/memory.md. With greater ones, Vireo exceeded it at 128 MiB.
TEST(MemoryBudgetTest, SharesStayWithinTheDocumentedPercentages) {
  const MemoryBudget budget(size_t{128} << 20);
  const size_t divided_bytes = size_t{128 - 48} << 20;
  EXPECT_LE(budget.state, divided_bytes * 40 / 100);
  EXPECT_LE(budget.epochs, divided_bytes * 17 / 100);
  EXPECT_LE(budget.snapshots, divided_bytes * 5 / 100);
}

}  // namespace
}  // namespace lockstep
