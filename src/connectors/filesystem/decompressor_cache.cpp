#include "connectors/filesystem/decompressor_cache.h"

#include "common/error.h"

namespace lockstep {

DecompressorCache& DecompressorCache::GetProcessCache() {
  static auto* const cache = new DecompressorCache;  // Threads use it until the process exits.
  return *cache;
}

void DecompressorCache::SetMaxByteSize(size_t max_byte_size) {
  const MutexLock lock(mutex_);
  max_byte_size_ = max_byte_size;
}

size_t DecompressorCache::GetMaxByteSize() {
  const MutexLock lock(mutex_);
  return max_byte_size_;
}

void DecompressorCache::SetWindowLimit(WindowLimit window_limit) {
  const MutexLock lock(mutex_);
  window_limit_ = std::move(window_limit);
}

WindowLimit DecompressorCache::GetWindowLimit() {
  const MutexLock lock(mutex_);
  return window_limit_;
}

void DecompressorCache::Put(const void* owner, std::unique_ptr<StreamDecompressor> decompressor) {
  const MutexLock lock(mutex_);
  LOCKSTEP_CHECK(!entries_by_owner_.contains(owner), "owner {} has two decompressors", owner);
  reservation_.Resize(reservation_.size() + decompressor->GetByteSize());
  while (reservation_.size() > max_byte_size_ && !entries_.empty()) RemoveEntry(entries_.begin());
  entries_by_owner_[owner] = entries_.insert(entries_.end(), {owner, std::move(decompressor)});
}

std::unique_ptr<StreamDecompressor> DecompressorCache::Take(const void* owner) {
  const MutexLock lock(mutex_);
  const auto found = entries_by_owner_.find(owner);
  return found == entries_by_owner_.end() ? nullptr : RemoveEntry(found->second);
}

std::unique_ptr<StreamDecompressor> DecompressorCache::RemoveEntry(std::list<Entry>::iterator entry) {
  std::unique_ptr<StreamDecompressor> decompressor = std::move(entry->decompressor);
  reservation_.Resize(reservation_.size() - decompressor->GetByteSize());
  entries_by_owner_.erase(entry->owner);
  entries_.erase(entry);
  return decompressor;
}

}  // namespace lockstep
