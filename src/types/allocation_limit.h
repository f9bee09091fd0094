#pragma once

#include <cstddef>
#include <exception>

namespace lockstep {

// It is no JobError, because the same rows succeed in smaller batches.
class AllocationLimitExceeded : public std::exception {};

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

  // These do nothing on a thread without a limit.
  static void ChargeBytes(size_t byte_count);
  static void ChargeElements(size_t element_count, size_t byte_count);

 private:
  const size_t input_row_count_;
  const size_t max_bytes_;
  size_t allocated_bytes_ = 0;
};

}  // namespace lockstep
