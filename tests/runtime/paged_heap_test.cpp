#include "runtime/spill/paged_heap.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <span>

#include "common/error.h"

namespace lockstep {
namespace {

struct Allocation {
  std::span<char> bytes;
  char content = 0;
};

TEST(PagedHeapTest, KeepsContentAcrossEvictionAndReusesFreedSpace) {
  PagedHeap heap({});
  std::mt19937 random(1);
  std::vector<Allocation> allocations(200);
  size_t total_size = 0;
  for (int step = 0; step < 5000; ++step) {
    Allocation& allocation = allocations[random() % allocations.size()];
    ASSERT_EQ(std::ranges::count(allocation.bytes, allocation.content), std::ssize(allocation.bytes)) << step;
    if (allocation.bytes.data() != nullptr) heap.Free(allocation.bytes.data());

    const size_t size = step % 1000 == 0 ? 5 << 20 : random() % (size_t{1} << random() % 19);
    const size_t alignment = size_t{1} << random() % 13;
    allocation = {{static_cast<char*>(heap.Allocate(size, alignment)), size}, static_cast<char>(step)};
    ASSERT_TRUE(heap.Contains(allocation.bytes.data()));
    ASSERT_EQ(reinterpret_cast<uintptr_t>(allocation.bytes.data()) % alignment, 0U);
    std::ranges::fill(allocation.bytes, allocation.content);
    total_size += size;
    if (step % 100 == 0) heap.EvictPages(4 << 20);
  }
  EXPECT_FALSE(heap.Contains(&random));
  EXPECT_LT(heap.file_size(), total_size / 3);
}

TEST(PagedHeapTest, ReportsFileThatCannotGrow) {
  PagedHeap heap({});
  EXPECT_THROW(heap.Allocate(size_t{1} << 50, 16), JobError);
  EXPECT_NE(heap.Allocate(1, 16), nullptr);
}

}  // namespace
}  // namespace lockstep
