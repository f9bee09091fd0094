#include "connectors/kafka/protocol/buffer_pool.h"

#include <bit>

#include "formats/format.h"

namespace lockstep {

PooledBuffer BufferPool::Allocate(size_t size) {
  const size_t capacity = std::bit_ceil(size);
  std::unique_ptr<char[]> block;
  {
    const MutexLock lock(mutex_);
    auto& blocks = free_blocks_[std::countr_zero(capacity)];
    if (!blocks.empty()) {
      block = std::move(blocks.back());
      blocks.pop_back();
      free_bytes_ -= capacity;
    } else {
      reservation_.Resize(reservation_.size() + capacity);
    }
  }
  if (!block) block = std::make_unique_for_overwrite<char[]>(capacity + Record::kPadding);
  auto release = [pool = shared_from_this(), capacity](char* data) {
    pool->Release(std::unique_ptr<char[]>(data), capacity);
  };
  return {std::shared_ptr<char[]>(block.release(), std::move(release)), capacity};
}

void BufferPool::Release(std::unique_ptr<char[]> block, size_t capacity) {
  const MutexLock lock(mutex_);
  if (capacity > max_free_bytes_) return reservation_.Resize(reservation_.size() - capacity);
  // The sizes in use change with the load, so blocks of other sizes make room.
  for (size_t index = free_blocks_.size(); index-- > 0 && free_bytes_ + capacity > max_free_bytes_;) {
    for (auto& blocks = free_blocks_[index]; !blocks.empty() && free_bytes_ + capacity > max_free_bytes_;) {
      blocks.pop_back();
      free_bytes_ -= size_t{1} << index;
      reservation_.Resize(reservation_.size() - (size_t{1} << index));
    }
  }
  free_bytes_ += capacity;
  free_blocks_[std::countr_zero(capacity)].push_back(std::move(block));
}

}  // namespace lockstep
