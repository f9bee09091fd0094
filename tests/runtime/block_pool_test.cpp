#include "runtime/block_pool.h"

#include <gtest/gtest.h>

#include <cstdlib>
#include <thread>
#include <vector>

namespace lockstep {
namespace {

class BlockPoolTest : public testing::Test {
 protected:
  ~BlockPoolTest() override {
    pool_.ResetCapacity(0);
    EXPECT_EQ(live_block_count, 0);
  }

  static void* AllocateBlock(size_t size) {
    ++live_block_count;
    return std::malloc(BlockPool::GetBlockSize(size));
  }

  static void FreeBlock(void* block) {
    --live_block_count;
    std::free(block);
  }

  static inline std::atomic<int> live_block_count = 0;
  BlockPool pool_{FreeBlock};
};

TEST_F(BlockPoolTest, RoundsUpByLessThanAQuarter) {
  for (size_t size = 2049; BlockPool::IsPooledSize(size); ++size) {
    const size_t block_size = BlockPool::GetBlockSize(size);
    ASSERT_TRUE(block_size >= size && block_size * 4 < size * 5) << size;
    ASSERT_EQ(BlockPool::GetBlockSize(block_size), block_size);
  }
}

TEST_F(BlockPoolTest, ReusesBlocksWithinTheirClassAndItsCapacity) {
  pool_.ResetCapacity(5000);
  void* block = AllocateBlock(4000);
  pool_.ReleaseBlock(block, 4000);
  pool_.ReleaseBlock(AllocateBlock(4000), 4000);
  EXPECT_EQ(live_block_count, 1);
  EXPECT_EQ(pool_.TakeBlock(4097), nullptr);
  EXPECT_EQ(pool_.TakeBlock(4096), block);
  pool_.ReleaseBlock(block, 4096);
  EXPECT_EQ(live_block_count, 1);
}

TEST_F(BlockPoolTest, FreesOnlyBlocksThatAWholeIntervalHasNotUsed) {
  pool_.ResetCapacity(1 << 20);
  for (int count = 0; count < 3; ++count) pool_.ReleaseBlock(AllocateBlock(4096), 4096);
  pool_.FreeUnusedBlocks();
  EXPECT_EQ(live_block_count, 3);
  pool_.ReleaseBlock(pool_.TakeBlock(4096), 4096);
  pool_.FreeUnusedBlocks();
  EXPECT_EQ(live_block_count, 1);
}

TEST_F(BlockPoolTest, AThreadKeepsItsLastBlocksUntilItsCacheEnds) {
  pool_.ResetCapacity(1 << 20);
  void* block = AllocateBlock(4096);
  {
    BlockPool::ThreadCache cache;
    pool_.ReleaseBlock(block, 4096);
    std::jthread([this] { EXPECT_EQ(pool_.TakeBlock(4096), nullptr); }).join();
    EXPECT_EQ(pool_.TakeBlock(4096), block);
    for (int count = 0; count < 1000; ++count) pool_.ReleaseBlock(AllocateBlock(2560), 2560);
    EXPECT_LE(live_block_count * 2560, 1100 << 10);
    pool_.ResetCapacity(1 << 20);
    pool_.ReleaseBlock(block, 4096);
  }
  EXPECT_EQ(pool_.TakeBlock(4096), block);
  FreeBlock(block);
}

TEST_F(BlockPoolTest, GivesABlockToOneThreadAtATime) {
  pool_.ResetCapacity(3 * 4096);
  std::vector<std::jthread> threads(4);
  for (int index = 0; index < std::ssize(threads); ++index) {
    threads[index] = std::jthread([this, index] {
      for (int count = 0; count < 2000; ++count) {
        void* block = pool_.TakeBlock(4096);
        if (block == nullptr) block = AllocateBlock(4096);
        *static_cast<volatile int*>(block) = index;
        if (count % 16 == 0) pool_.FreeUnusedBlocks();
        EXPECT_EQ(int{*static_cast<volatile int*>(block)}, index);
        pool_.ReleaseBlock(block, 4096);
      }
    });
  }
}

}  // namespace
}  // namespace lockstep
