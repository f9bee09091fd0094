#include "runtime/block_pool.h"

#include <algorithm>
#include <cstdint>
#include <utility>

namespace lockstep {

void* BlockPool::TakeBlock(size_t size) {
  SizeClass& size_class = classes_[GetClassIndex(size)];
  const std::scoped_lock lock(size_class.mutex);
  if (size_class.block_count == 0) return nullptr;
  size_class.min_block_count = std::min(size_class.min_block_count, --size_class.block_count);
  pooled_bytes_ -= GetBlockSize(size);
  return size_class.blocks[size_class.block_count];
}

void BlockPool::ReleaseBlock(void* block, size_t size) {
  SizeClass& size_class = classes_[GetClassIndex(size)];
  std::unique_lock lock(size_class.mutex);
  // Classes that pass this at once may exceed the limit by a block each.
  if (size_class.block_count == size_class.blocks.size() || pooled_bytes_ + GetBlockSize(size) > max_bytes_) {
    lock.unlock();
    return free_block_(block);
  }
  pooled_bytes_ += GetBlockSize(size);
  size_class.blocks[size_class.block_count++] = block;
}

void BlockPool::ResetCapacity(size_t max_bytes) {
  max_bytes_ = 0;
  for (size_t index = 0; index < classes_.size(); ++index) FreeBlocks(index, SIZE_MAX);
  max_bytes_ = max_bytes;
}

void BlockPool::FreeUnusedBlocks() {
  for (size_t index = 0; index < classes_.size(); ++index) {
    SizeClass& size_class = classes_[index];
    std::unique_lock lock(size_class.mutex);
    const size_t unused_count = std::exchange(size_class.min_block_count, size_class.block_count);
    lock.unlock();
    FreeBlocks(index, unused_count);
  }
}

void BlockPool::FreeBlocks(size_t class_index, size_t max_count) {
  for (size_t count = 0; count < max_count; ++count) {
    void* block = TakeBlock(GetClassSize(class_index));
    if (block == nullptr) return;
    free_block_(block);
  }
}

}  // namespace lockstep
