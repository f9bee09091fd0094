#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstddef>
#include <mutex>

namespace lockstep {

// Keeps freed blocks of the sizes that columns and frames have, for any thread to reuse. Each epoch allocates thousands
// of them and frees them on other threads, which overflows the allocator's thread caches, and it then splits or merges
// an extent for nearly each one (journal/data-path.md). Thread-safe. It never allocates.
class BlockPool {
 public:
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
    std::mutex mutex;  // Guards the rest.
    size_t block_count = 0;
    size_t min_block_count = 0;        // Since the last FreeUnusedBlocks.
    std::array<void*, 4096> blocks{};  // A list through the blocks themselves would miss the cache for each.
  };

  static constexpr size_t GetClassIndex(size_t size) {
    const int shift = static_cast<int>(std::bit_width(size - 1)) - 3;
    return 4 * (shift - kMinShift) + ((size - 1) >> shift) - 4;
  }
  static constexpr size_t GetClassSize(size_t index) { return (5 + index % 4) << (kMinShift + index / 4); }

  void FreeBlocks(size_t class_index, size_t max_count);

  void (*const free_block_)(void*);
  std::atomic<size_t> max_bytes_ = 0;
  std::atomic<size_t> pooled_bytes_ = 0;
  std::array<SizeClass, 4 * std::countr_zero(kMaxSize / kMinSize)> classes_;
};

}  // namespace lockstep
