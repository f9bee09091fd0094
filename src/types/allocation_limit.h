#pragma once

#include <cstddef>
#include <exception>
#include <memory>
#include <utility>
#include <vector>

namespace lockstep {

// It is no JobError, because the same rows succeed in smaller batches.
class AllocationLimitExceeded : public std::exception {};

// Observes blocks of string bytes without keeping them alive.
class StringBlockList {
 public:
  void AddBlock(const std::shared_ptr<std::byte>& block, size_t byte_count) { blocks_.emplace_back(block, byte_count); }

  // Returns the total `byte_count` of the removed blocks.
  size_t RemoveFreedBlocks();

 private:
  std::vector<std::pair<std::weak_ptr<std::byte>, size_t>> blocks_;
};

// While it exists, it counts the memory that columns allocate on its thread for string bytes, and for more elements
// than `input_row_count`. An allocation beyond `max_bytes` throws AllocationLimitExceeded instead. A thread has at most
// one, and must not block while it does.
class AllocationLimit {
 public:
  AllocationLimit(size_t input_row_count, size_t max_bytes);
  AllocationLimit(const AllocationLimit&) = delete;
  AllocationLimit& operator=(const AllocationLimit&) = delete;
  ~AllocationLimit();

  size_t allocated_bytes() const { return allocated_bytes_; }  // Including those that have been freed.
  StringBlockList TakeStringBlocks() { return std::exchange(string_blocks_, {}); }

  // These do nothing on a thread without a limit.
  static void ChargeBytes(size_t byte_count);
  static void ChargeElements(size_t element_count, size_t byte_count);
  // `byte_count` must have been charged for `block`.
  static void RecordStringBlock(const std::shared_ptr<std::byte>& block, size_t byte_count);

 private:
  const size_t input_row_count_;
  const size_t max_bytes_;
  size_t allocated_bytes_ = 0;
  StringBlockList string_blocks_;
};

}  // namespace lockstep
