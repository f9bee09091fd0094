#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/buffer_manager.h"

namespace lockstep {

// A map of byte strings whose entries are appended to spilled pages. An entry keeps 15 to 30 bytes in memory, and only
// taking one that is present reads from disk. Not thread-safe.
class PagedMap {
 public:
  // A copy stays valid on any thread.
  struct EntryPage {
    PagePtr page;
    std::vector<uint16_t> removed_positions;
    size_t live_byte_size = 0;

    // Returns the remaining keys and values, each as ByteWriter::WriteString writes it.
    std::string ReadEntries() const;
  };

  explicit PagedMap(std::shared_ptr<PageAllocator> allocator) : allocator_(std::move(allocator)) {}

  // `entries` has the form of ReadEntries, and only keys that are absent.
  void AddEntries(std::string_view entries);

  // Removes the key's entry, if there is one, and returns its value.
  std::optional<std::string> TakeValue(std::string_view key);

  const std::map<uint32_t, EntryPage>& pages() const { return pages_; }
  size_t page_byte_size() const { return page_byte_size_; }
  size_t GetIndexByteSize() const { return index_capacity_ * (sizeof(IndexSegment::value_type) + 1); }

 private:
  struct Location {
    uint32_t page_id = 0;
    uint16_t size = 0;  // UINT16_MAX for an entry of at least that size, which is the last of its page.
    uint16_t position = 0;
  };
  using IndexSegment = absl::flat_hash_map<uint32_t, Location>;  // By the low half of the key's hash.

  std::optional<Location> FindLocation(std::string_view key) const;
  void AddLocation(std::string_view key, Location location);
  void RemoveLocation(std::string_view key);

  std::shared_ptr<PageAllocator> allocator_;
  std::map<uint32_t, EntryPage> pages_;
  uint32_t next_page_id_ = 0;
  size_t page_byte_size_ = 0;
  // By the top bits of the key's hash; empty until the first entry. One table would take three times its size to grow.
  std::vector<IndexSegment> index_segments_;
  size_t index_capacity_ = 0;
  std::map<std::string, Location, std::less<>> colliding_locations_;  // For a key whose hash was in use.
};

}  // namespace lockstep
