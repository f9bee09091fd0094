#include "runtime/block_pool.h"

#include <algorithm>
#include <cstdint>
#include <span>
#include <utility>

namespace lockstep {
namespace {

// A thread's cache has at most this part of the pool's capacity, in addition to it.
constexpr size_t kThreadCacheDivisor = 24;

constinit thread_local BlockPool::ThreadCache* thread_cache = nullptr;

}  // namespace

BlockPool::ThreadCache::ThreadCache() { thread_cache = this; }

BlockPool::ThreadCache::~ThreadCache() {
  thread_cache = nullptr;
  for (size_t class_index = 0; class_index < kClassCount; ++class_index) {
    while (block_counts_[class_index] != 0) EvictOlderHalf(class_index);
  }
}

void* BlockPool::ThreadCache::TakeBlock(BlockPool& pool, size_t class_index) {
  if (block_counts_[class_index] == 0) {
    const size_t max_bytes = pool.max_bytes_.load(std::memory_order_relaxed) / kThreadCacheDivisor / kClassCount;
    const size_t max_count =
        std::clamp<size_t>(max_bytes / GetClassSize(class_index), 1, blocks_[class_index].size() / 2);
    pool_ = &pool;
    block_counts_[class_index] = pool.TakeSharedBlocks({blocks_[class_index].data(), max_count}, class_index);
    if (block_counts_[class_index] == 0) return nullptr;
    byte_count_ += block_counts_[class_index] * GetClassSize(class_index);
  }
  byte_count_ -= GetClassSize(class_index);
  return blocks_[class_index][--block_counts_[class_index]];
}

void BlockPool::ThreadCache::ReleaseBlock(BlockPool& pool, void* block, size_t class_index) {
  pool_ = &pool;
  if (block_counts_[class_index] == blocks_[class_index].size()) EvictOlderHalf(class_index);
  blocks_[class_index][block_counts_[class_index]++] = block;
  byte_count_ += GetClassSize(class_index);
  if (byte_count_ <= pool.max_bytes_.load(std::memory_order_relaxed) / kThreadCacheDivisor) return;
  for (size_t index = 0; index < kClassCount; ++index) EvictOlderHalf(index);
}

void BlockPool::ThreadCache::EvictOlderHalf(size_t class_index) {
  const std::span blocks(blocks_[class_index].data(), block_counts_[class_index]);
  const size_t evicted_count = (blocks.size() + 1) / 2;
  if (evicted_count == 0) return;
  pool_->ReleaseSharedBlocks(blocks.first(evicted_count), class_index);
  std::shift_left(blocks.begin(), blocks.end(), static_cast<ptrdiff_t>(evicted_count));
  block_counts_[class_index] -= evicted_count;
  byte_count_ -= evicted_count * GetClassSize(class_index);
}

void* BlockPool::TakeBlock(size_t size) {
  const bool uses_cache = thread_cache != nullptr && size <= ThreadCache::kMaxBlockSize;
  return uses_cache ? thread_cache->TakeBlock(*this, GetClassIndex(size)) : TakeSharedBlock(GetClassIndex(size));
}

void BlockPool::ReleaseBlock(void* block, size_t size) {
  const bool uses_cache = thread_cache != nullptr && size <= ThreadCache::kMaxBlockSize;
  uses_cache ? thread_cache->ReleaseBlock(*this, block, GetClassIndex(size))
             : ReleaseSharedBlocks({&block, 1}, GetClassIndex(size));
}

size_t BlockPool::TakeSharedBlocks(std::span<void*> blocks, size_t class_index) {
  SizeClass& size_class = classes_[class_index];
  const SpinningMutexLock lock(size_class.mutex);
  const size_t count = std::min(blocks.size(), size_class.block_count);
  if (count == 0) return 0;
  size_class.block_count -= count;
  size_class.min_block_count = std::min(size_class.min_block_count, size_class.block_count);
  pooled_bytes_ -= count * GetClassSize(class_index);
  std::copy_n(size_class.blocks.begin() + size_class.block_count, count, blocks.begin());
  return count;
}

void* BlockPool::TakeSharedBlock(size_t class_index) {
  void* block = nullptr;
  TakeSharedBlocks({&block, 1}, class_index);
  return block;
}

void BlockPool::ReleaseSharedBlocks(std::span<void*> blocks, size_t class_index) {
  SizeClass& size_class = classes_[class_index];
  size_t count = 0;
  {
    const SpinningMutexLock lock(size_class.mutex);
    // Classes that pass this at once may exceed the limit by the blocks of one call each.
    const size_t max_bytes = max_bytes_;
    const size_t free_bytes = max_bytes - std::min(max_bytes, pooled_bytes_.load());
    count = std::min(
        {blocks.size(), size_class.blocks.size() - size_class.block_count, free_bytes / GetClassSize(class_index)});
    pooled_bytes_ += count * GetClassSize(class_index);
    std::copy_n(blocks.begin(), count, size_class.blocks.begin() + size_class.block_count);
    size_class.block_count += count;
  }
  for (void* block : blocks.subspan(count)) free_block_(block);
}

void BlockPool::ResetCapacity(size_t max_bytes) {
  max_bytes_ = 0;
  for (size_t index = 0; index < classes_.size(); ++index) FreeBlocks(index, SIZE_MAX);
  max_bytes_ = max_bytes;
}

void BlockPool::FreeUnusedBlocks() {
  for (size_t index = 0; index < classes_.size(); ++index) {
    SizeClass& size_class = classes_[index];
    size_class.mutex.Lock();
    const size_t unused_count = std::exchange(size_class.min_block_count, size_class.block_count);
    size_class.mutex.Unlock();
    FreeBlocks(index, unused_count);
  }
}

void BlockPool::FreeBlocks(size_t class_index, size_t max_count) {
  for (size_t count = 0; count < max_count; ++count) {
    void* block = TakeSharedBlock(class_index);
    if (block == nullptr) return;
    free_block_(block);
  }
}

}  // namespace lockstep
