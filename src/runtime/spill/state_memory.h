#pragma once

#include <atomic>
#include <memory>

#include "common/buffer_manager.h"
#include "runtime/memory_budget.h"

namespace lockstep {

// What the shards of one node share to keep their state within its budget. Thread-safe.
struct StateMemory {
  // More fragments at once would each be so small that their log entries have only a few rows.
  static constexpr size_t kMinLoadBytes = size_t{8} << 20;

  StateMemory(const MemoryBudget& budget, int parallelism, int shard_count,
              const std::shared_ptr<BufferManager>& buffer_manager)
      : budget(budget),
        parallelism(parallelism),
        shard_count(shard_count),
        pages(std::make_shared<PageAllocator>(buffer_manager)),
        snapshot_pages(std::make_shared<PageAllocator>(buffer_manager)) {
    SetLimit(budget.limit);
  }

  // Shards that are over a lower limit spill in their next epoch.
  void SetLimit(size_t limit_bytes) {
    budget.SetLimit(limit_bytes);
    max_loaded_count = std::max(2, static_cast<int>(std::min<size_t>(parallelism, budget.state / kMinLoadBytes)));
    fragment_bytes = budget.state / (4 * max_loaded_count) + 1;
    max_unpaged_bytes = budget.state / 2;
  }

  bool IsOverBudget() const { return resident_bytes > budget.state; }

  MemoryBudget budget;
  const int parallelism;
  std::atomic<int> max_loaded_count;
  std::atomic<size_t> fragment_bytes;     // Spilled state is divided into fragments of about this size.
  std::atomic<size_t> max_unpaged_bytes;  // A larger fragment is loaded into the paged heap.
  std::atomic<int> shard_count;
  const std::shared_ptr<PageAllocator> pages;
  const std::shared_ptr<PageAllocator> snapshot_pages;  // These do not count as spilled state.

  std::atomic<size_t> resident_bytes = 0;
  std::atomic<size_t> combiner_bytes = 0;  // Part of `resident_bytes`.
  std::atomic<size_t> spilled_bytes = 0;   // As it was when resident.
  std::atomic<int> loaded_count = 0;       // Fragments that were loaded and still have due work.
  std::atomic<size_t> snapshot_bytes = 0;
  std::atomic<uint64_t> next_block_id = 1;
};

}  // namespace lockstep
