#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/buffer_manager.h"

namespace lockstep {

// Encoded rows in the spill file. Reading and destroying them blocks.
struct SpilledRows {
  std::string ReadBytes() const;

  size_t byte_count = 0;  // Of the result of ReadBytes.
  // All bytes if `shared_pages` is empty. Otherwise literal strings, and between each two of them three varints: an
  // index in `shared_pages`, and the offset and size of a range of that page.
  PagePtr page;
  std::vector<PagePtr> shared_pages;
};

// Writes encoded batches to the spill file. UNNEST repeats the strings of one record in any number of batches, so a
// batch refers to the strings that a live page of an earlier batch already has. Thread-safe.
class RowSpiller {
 public:
  static constexpr size_t kMinStringSize = 64;

  explicit RowSpiller(std::shared_ptr<BufferManager> manager)
      : pages_(std::make_shared<PageAllocator>(std::move(manager))) {}

  // `strings` are ascending, disjoint parts of `bytes`. It blocks, and throws as SpillFile does.
  SpilledRows SpillBytes(std::string_view bytes, std::span<const std::string_view> strings) ABSL_LOCKS_EXCLUDED(mutex_);

 private:
  struct Location {
    std::weak_ptr<const Page> page;
    size_t offset = 0;
  };

  // Adjacent strings that `page` has at `offset`.
  struct SharedRange {
    std::string_view bytes;
    PagePtr page;
    size_t offset = 0;
  };

  std::vector<SharedRange> FindCandidateRanges(std::span<const std::string_view> strings,
                                               std::span<const uint64_t> hashes) ABSL_LOCKS_EXCLUDED(mutex_);

  const std::shared_ptr<PageAllocator> pages_;  // Rows in flight do not count as spilled state.
  Mutex mutex_;
  absl::flat_hash_map<uint64_t, Location> locations_ ABSL_GUARDED_BY(mutex_);  // By the string's hash.
};

}  // namespace lockstep
