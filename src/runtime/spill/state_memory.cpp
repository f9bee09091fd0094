#include "runtime/spill/state_memory.h"

#include <algorithm>

namespace lockstep {
namespace {

// Shares of MemoryBudget::state.
constexpr double kLoadShare = 0.35;
constexpr double kLogBufferShare = 0.2;
// A flush copies all the state of a combiner into rows.
constexpr double kSingleCombinerShare = 0.2;
constexpr double kCombinerShare = 0.6;

// More fragments at once would each be so small that their log entries have only a few rows.
constexpr size_t kMinSlotBytes = size_t{10} << 20;
// Loading a fragment delays a checkpoint by about 3 ms for each MiB.
constexpr size_t kMaxSlotBytes = size_t{32} << 20;
constexpr size_t kMaxLogBufferSize = size_t{128} << 10;

size_t ScaleBytes(size_t byte_count, double factor) {
  return static_cast<size_t>(static_cast<double>(byte_count) * factor);
}

}  // namespace

StateMemory::StateMemory(const MemoryBudget& budget, int parallelism,
                         const std::shared_ptr<BufferManager>& buffer_manager, Environment* environment)
    : budget(budget),
      parallelism(parallelism),
      pages(std::make_shared<PageAllocator>(buffer_manager, environment)),
      snapshot_pages(std::make_shared<PageAllocator>(buffer_manager)),
      reservation_(buffer_manager, MemoryUse::kTables) {}

void StateMemory::RequestHeapPaging() {
  const MutexLock lock(mutex_);
  if (!paging_request_) paging_request_.emplace();
}

StateMemory::ShardHandle StateMemory::AddShard() {
  const MutexLock lock(mutex_);
  return shards_.emplace(shards_.end());
}

void StateMemory::UpdateShard(ShardHandle shard, const ShardUsage& usage) {
  const MutexLock lock(mutex_);
  const ShardUsage old_usage = std::exchange(*shard, usage);
  const size_t added_bytes = usage.resident_bytes - old_usage.resident_bytes;
  resident_bytes += added_bytes;
  spilled_bytes += usage.spilled_bytes - old_usage.spilled_bytes;
  spilled_fragment_count += usage.spilled_fragment_count - old_usage.spilled_fragment_count;
  reservation_.Resize(reservation_.size() + added_bytes + usage.loaded_bytes - old_usage.loaded_bytes);
}

void StateMemory::RemoveShard(ShardHandle shard) {
  UpdateShard(shard, {});
  const MutexLock lock(mutex_);
  shards_.erase(shard);
}

bool StateMemory::IsOverLimit(ShardHandle shard, double limit_factor) const {
  // Only the caller changes its own entry.
  const ShardUsage& usage = *shard;
  if (usage.is_combiner && usage.resident_bytes > ScaleBytes(budget.state, kSingleCombinerShare)) return true;
  size_t limit = ScaleBytes(GetTableLimit(), limit_factor);
  if (spilled_fragment_count != 0) {
    limit -= std::min(limit, GetLoadSlotCount() * GetMaxFragmentBytes() + spilled_fragment_count * GetLogBufferSize());
  }
  if (resident_bytes <= limit) return false;

  size_t combiner_bytes = 0;
  size_t preferred_bytes = 0;  // Of this shard, and those of its kind that release memory later.
  const MutexLock lock(mutex_);
  for (const ShardUsage& other : shards_) {
    if (other.is_combiner) combiner_bytes += other.resident_bytes;
    if (other.is_combiner == usage.is_combiner && other.priority >= usage.priority) {
      preferred_bytes += other.resident_bytes;
    }
  }
  const size_t combiner_limit = ScaleBytes(limit, kCombinerShare);
  return preferred_bytes > (usage.is_combiner ? combiner_limit : limit - std::min(combiner_bytes, combiner_limit));
}

bool StateMemory::TryAcquireLoadSlot() {
  if (++loaded_count_ <= GetLoadSlotCount()) return true;
  ReleaseLoadSlot();
  return false;
}

size_t StateMemory::GetMaxFragmentBytes() const {
  return std::min(ScaleBytes(budget.state, kLoadShare) / GetLoadSlotCount(), kMaxSlotBytes);
}

size_t StateMemory::GetLogBufferSize() const {
  return std::clamp(ScaleBytes(budget.state, kLogBufferShare) / (spilled_fragment_count + 1), kMinLogBufferSize,
                    kMaxLogBufferSize);
}

// Input and pages reduce the limit of every job in proportion.
size_t StateMemory::GetTableLimit() const {
  const BufferManager& manager = *pages->manager();
  return ScaleBytes(budget.state, static_cast<double>(manager.GetTableLimit()) /
                                      static_cast<double>(std::max<size_t>(manager.capacity(), 1)));
}

size_t StateMemory::GetLoadSlotCount() const {
  return std::clamp<size_t>(ScaleBytes(budget.state, kLoadShare) / kMinSlotBytes, 1, parallelism);
}

}  // namespace lockstep
