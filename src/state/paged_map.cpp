#include "state/paged_map.h"

#include <xxhash.h>

#include <algorithm>

#include "common/bytes.h"

namespace lockstep {
namespace {

// A page with a smaller share of live bytes is rewritten, which bounds the disk space.
constexpr size_t kMinLiveShareDivisor = 4;

uint64_t HashBytes(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

struct Entry {
  std::string_view key;
  std::string_view value;
  size_t size = 0;
};

Entry ParseEntry(std::string_view bytes) {
  ByteReader reader(bytes);
  return {reader.ReadString(), reader.ReadString(), bytes.size() - reader.remaining().size()};
}

}  // namespace

std::string PagedMap::EntryPage::ReadEntries() const {
  std::vector<uint16_t> removed = removed_positions;
  std::ranges::sort(removed);
  const std::string bytes = page->Read();
  std::string entries;
  for (size_t position = 0, size = 0; position < bytes.size(); position += size) {
    size = ParseEntry(std::string_view(bytes).substr(position)).size;
    if (!std::ranges::binary_search(removed, position)) entries.append(bytes, position, size);
  }
  return entries;
}

void PagedMap::AddEntries(std::string_view entries) {
  while (!entries.empty()) {
    size_t size = 0;
    while (size < entries.size() && size <= UINT16_MAX) {
      const Entry entry = ParseEntry(entries.substr(size));
      const Location location{next_page_id_, static_cast<uint32_t>(entry.size), static_cast<uint16_t>(size)};
      if (!locations_.emplace(HashBytes(entry.key), location).second) colliding_locations_.emplace(entry.key, location);
      size += entry.size;
    }
    pages_[next_page_id_++] = {.page = allocator_->CreateSpilledPage(entries.substr(0, size)), .live_byte_size = size};
    page_byte_size_ += size;
    entries.remove_prefix(size);
  }
}

std::optional<PagedMap::Location> PagedMap::FindLocation(std::string_view key) const {
  if (const auto found = colliding_locations_.find(key); found != colliding_locations_.end()) return found->second;
  const auto found = locations_.find(HashBytes(key));
  return found == locations_.end() ? std::nullopt : std::optional(found->second);
}

void PagedMap::RemoveLocation(std::string_view key) {
  if (colliding_locations_.erase(std::string(key)) == 0) locations_.erase(HashBytes(key));
}

std::optional<std::string> PagedMap::TakeValue(std::string_view key) {
  const std::optional<Location> location = FindLocation(key);
  if (!location) return std::nullopt;
  EntryPage& page = pages_.at(location->page_id);
  std::string bytes(location->size, '\0');
  page.page->ReadPart(location->position, bytes);
  const Entry entry = ParseEntry(bytes);
  if (entry.key != key) return std::nullopt;
  RemoveLocation(key);
  page.removed_positions.push_back(location->position);
  page.live_byte_size -= entry.size;
  if (page.live_byte_size * kMinLiveShareDivisor < page.page->size()) {
    const std::string entries = page.ReadEntries();
    page_byte_size_ -= page.page->size();
    pages_.erase(location->page_id);
    for (ByteReader reader(entries); !reader.remaining().empty(); reader.ReadString())
      RemoveLocation(reader.ReadString());
    AddEntries(entries);
  }
  return std::string(entry.value);
}

}  // namespace lockstep
