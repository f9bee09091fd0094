#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

#include "runtime/spinning_mutex.h"

namespace lockstep {

// Keeps freed blocks of the sizes that columns and frames have, for any thread to reuse. Each epoch allocates thousands
// of them and frees them on other threads, which overflows the allocator's thread caches, and it then splits or merges
// an extent for nearly each one (journal/data-path.md). Thread-safe. It never allocates.
class BlockPool {
 public:
  class ThreadCache;

  static constexpr bool IsPooledSize(size_t size) { return size > kMinSize && size <= kMaxSize; }

  // A block for `size` bytes must have this many. Like jemalloc, it has four classes for each doubling.
  static constexpr size_t GetBlockSize(size_t size) { return GetClassSize(GetClassIndex(size)); }

  explicit constexpr BlockPool(void (*free_block)(void*)) : free_block_(free_block) {}

  // Returns the most recently released block for the pooled `size`, or nullptr.
  void* TakeBlock(size_t size);

  // Frees the block if the pool is full.
  void ReleaseBlock(void* block, size_t size);

  // Frees all blocks, and limits the bytes of later ones. The limit is 0 at first.
  void ResetCapacity(size_t max_bytes);

  // Frees as many blocks of each class as have been unused since the last call.
  void FreeUnusedBlocks();

 private:
  static constexpr size_t kMinSize = size_t{2} << 10;
  static constexpr size_t kMaxSize = size_t{1} << 20;
  static constexpr int kMinShift = std::countr_zero(kMinSize) - 2;

  struct alignas(64) SizeClass {
    SpinningMutex mutex;
    size_t block_count ABSL_GUARDED_BY(mutex) = 0;
    size_t min_block_count ABSL_GUARDED_BY(mutex) = 0;  // Since the last FreeUnusedBlocks.
    // A list through the blocks themselves would miss the cache for each.
    std::array<void*, 4096> blocks ABSL_GUARDED_BY(mutex) = {};
  };

  static constexpr size_t GetClassIndex(size_t size) {
    const int shift = static_cast<int>(std::bit_width(size - 1)) - 3;
    return 4 * (shift - kMinShift) + ((size - 1) >> shift) - 4;
  }
  static constexpr size_t GetClassSize(size_t index) { return (5 + index % 4) << (kMinShift + index / 4); }

  // These take the class's lock once. The first fills a prefix of `blocks`, newest last, and returns its size.
  size_t TakeSharedBlocks(std::span<void*> blocks, size_t class_index);
  void ReleaseSharedBlocks(std::span<void*> blocks, size_t class_index);
  void* TakeSharedBlock(size_t class_index);
  void FreeBlocks(size_t class_index, size_t max_count);

  void (*const free_block_)(void*);
  std::atomic<size_t> max_bytes_ = 0;
  alignas(64) std::atomic<size_t> pooled_bytes_ = 0;
  std::array<SizeClass, 4 * std::countr_zero(kMaxSize / kMinSize)> classes_;
};

// While it exists, its thread keeps the blocks that it released last. A task's temporary columns then stay in its
// core's cache, and take no lock.
class BlockPool::ThreadCache {
 public:
  ThreadCache();
  ThreadCache(const ThreadCache&) = delete;
  ThreadCache& operator=(const ThreadCache&) = delete;
  ~ThreadCache();

 private:
  friend class BlockPool;

  static constexpr size_t kMaxBlockSize = size_t{256} << 10;
  static constexpr size_t kClassCount = GetClassIndex(kMaxBlockSize) + 1;

  void* TakeBlock(BlockPool& pool, size_t class_index);
  void ReleaseBlock(BlockPool& pool, void* block, size_t class_index);
  void EvictOlderHalf(size_t class_index);

  BlockPool* pool_ = nullptr;  // The owner of the blocks. A thread uses only one pool.
  size_t byte_count_ = 0;
  std::array<uint8_t, kClassCount> block_counts_{};
  std::array<std::array<void*, 16>, kClassCount> blocks_;
};

}  // namespace lockstep
