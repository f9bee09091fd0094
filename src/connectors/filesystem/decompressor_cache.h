#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <memory>

#include "common/buffer_manager.h"
#include "common/mutex.h"
#include "formats/compression.h"

namespace lockstep {

// Keeps the decompressors of input files between reads, within a size limit: one for zstd has several MiB, and a table
// can have thousands of files. The least recently used ones are destroyed. Thread-safe.
class DecompressorCache {
 public:
  static DecompressorCache& GetProcessCache();

  void SetMaxByteSize(size_t max_byte_size);
  size_t GetMaxByteSize();

  // For new decompressors.
  void SetWindowLimit(WindowLimit window_limit);
  WindowLimit GetWindowLimit();

  // `owner` must have no entry. The newest entry stays even if it exceeds the limit.
  void Put(const void* owner, std::unique_ptr<StreamDecompressor> decompressor);

  // Returns nullptr if `owner` has no entry, or no longer has one.
  std::unique_ptr<StreamDecompressor> Take(const void* owner);

 private:
  struct Entry {
    const void* owner = nullptr;
    std::unique_ptr<StreamDecompressor> decompressor;
  };

  std::unique_ptr<StreamDecompressor> RemoveEntry(std::list<Entry>::iterator entry)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Mutex mutex_;
  size_t max_byte_size_ ABSL_GUARDED_BY(mutex_) = size_t{1} << 30;
  WindowLimit window_limit_ ABSL_GUARDED_BY(mutex_);
  MemoryReservation reservation_ ABSL_GUARDED_BY(mutex_){GetProcessBufferManager(), MemoryUse::kInput};
  std::list<Entry> entries_ ABSL_GUARDED_BY(mutex_);  // The newest is last.
  absl::flat_hash_map<const void*, std::list<Entry>::iterator> entries_by_owner_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep
