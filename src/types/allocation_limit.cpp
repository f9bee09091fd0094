#include "types/allocation_limit.h"

#include "common/error.h"

namespace lockstep {
namespace {

thread_local AllocationLimit* current_limit = nullptr;

}  // namespace

size_t StringBlockList::RemoveFreedBlocks() {
  size_t freed_bytes = 0;
  std::erase_if(blocks_, [&](const auto& block) {
    if (!block.first.expired()) return false;
    freed_bytes += block.second;
    return true;
  });
  return freed_bytes;
}

AllocationLimit::AllocationLimit(size_t input_row_count, size_t max_bytes)
    : input_row_count_(input_row_count), max_bytes_(max_bytes) {
  LOCKSTEP_CHECK(current_limit == nullptr, "a limit of {} bytes is nested in another", max_bytes);
  current_limit = this;
}

AllocationLimit::~AllocationLimit() { current_limit = nullptr; }

void AllocationLimit::ChargeBytes(size_t byte_count) {
  if (current_limit == nullptr) return;
  current_limit->allocated_bytes_ += byte_count;
  if (current_limit->allocated_bytes_ > current_limit->max_bytes_) throw AllocationLimitExceeded();
}

void AllocationLimit::ChargeElements(size_t element_count, size_t byte_count) {
  if (current_limit != nullptr && element_count > current_limit->input_row_count_) ChargeBytes(byte_count);
}

void AllocationLimit::RecordStringBlock(const std::shared_ptr<std::byte>& block, size_t byte_count) {
  if (current_limit != nullptr) current_limit->string_blocks_.AddBlock(block, byte_count);
}

}  // namespace lockstep
