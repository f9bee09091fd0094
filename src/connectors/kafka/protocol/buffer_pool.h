#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <vector>

#include "common/buffer_manager.h"
#include "common/mutex.h"

namespace lockstep {

struct PooledBuffer {
  std::shared_ptr<char[]> data;  // Record::kPadding more bytes than `capacity` can be read.
  size_t capacity = 0;
};

// Recycles the buffers of fetched records. The allocator returns large blocks to the kernel, and
// faulting them in again costs more than the read itself. Thread-safe. Create it with std::make_shared; buffers keep
// it alive.
class BufferPool : public std::enable_shared_from_this<BufferPool> {
 public:
  explicit BufferPool(size_t max_free_bytes) : max_free_bytes_(max_free_bytes) {}

  // Returns an uninitialized buffer of at least `size` bytes, which returns to the pool with its last reference.
  PooledBuffer Allocate(size_t size);

 private:
  void Release(std::unique_ptr<char[]> block, size_t capacity);

  const size_t max_free_bytes_;
  Mutex mutex_;                                                                  // Guards the rest.
  MemoryReservation reservation_{GetProcessBufferManager(), MemoryUse::kInput};  // Of the used and the free blocks.
  size_t free_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  // By the logarithm of their capacity.
  std::array<std::vector<std::unique_ptr<char[]>>, 64> free_blocks_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep
