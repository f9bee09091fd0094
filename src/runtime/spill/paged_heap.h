#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <map>
#include <mutex>
#include <set>
#include <vector>

#include "common/file_descriptor.h"

namespace lockstep {

// An allocator whose memory is a shared mapping of a spill file. Its pages can leave the process at any moment without
// losing their content, and the kernel writes them to disk when it needs the memory. Thread-safe.
class PagedHeap {
 public:
  static constexpr size_t kBlockSize = 64 << 10;
  static constexpr size_t kMaxAlignment = 4096;

  // Throws JobError if the file cannot be created in `directory` or mapped.
  explicit PagedHeap(std::filesystem::path directory);
  PagedHeap(const PagedHeap&) = delete;
  PagedHeap& operator=(const PagedHeap&) = delete;
  ~PagedHeap();

  // `alignment` is a power of two up to kMaxAlignment. Throws JobError if the disk is full.
  void* Allocate(size_t size, size_t alignment);
  void Free(void* pointer);

  bool Contains(const void* pointer) const {
    return reinterpret_cast<uintptr_t>(pointer) - reinterpret_cast<uintptr_t>(base_) < kAddressSpaceSize;
  }

  // Unmaps the pages of the next `byte_count` bytes of the file, cyclically.
  void EvictPages(size_t byte_count);

  size_t file_size() const { return file_size_; }

 private:
  static constexpr size_t kAddressSpaceSize = size_t{1} << 42;
  static constexpr size_t kMaxSmallSize = kBlockSize / 4;

  // A block holds objects of one size, or begins a run of blocks that holds one object.
  struct Block {
    void* free_list = nullptr;
    uint32_t run_length = 0;
    uint32_t object_size = 0;  // 0 for a run.
    uint32_t used_size = 0;    // The bytes beyond it have never been allocated.
    uint32_t object_count = 0;

    bool IsFull() const { return free_list == nullptr && used_size + object_size > kBlockSize; }
  };

  char* GetAddress(size_t block_index) const { return base_ + block_index * kBlockSize; }
  void* AllocateSmallObject(uint32_t object_size);
  size_t AllocateRun(size_t run_length);
  void FreeRun(size_t block_index, size_t run_length);
  void GrowFile(size_t block_count);

  const std::filesystem::path directory_;
  const FileDescriptor file_;
  char* const base_;
  std::atomic<size_t> file_size_ = 0;
  std::atomic<size_t> eviction_offset_ = 0;

  std::mutex mutex_;
  std::vector<Block> blocks_;
  std::map<size_t, size_t> free_runs_;  // The length, by first block index.
  // By object size / 16: the blocks with room. The lowest is filled first, which keeps new objects on few pages.
  std::array<std::set<size_t>, kMaxSmallSize / 16 + 1> open_blocks_;
};

}  // namespace lockstep
