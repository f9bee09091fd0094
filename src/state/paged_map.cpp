#include "state/paged_map.h"

#include <xxhash.h>

#include <algorithm>

#include "common/bytes.h"

namespace lockstep {
namespace {

// A page with a smaller share of live bytes is rewritten, which bounds the disk space.
constexpr size_t kMinLiveShareDivisor = 4;

constexpr int kSegmentBits = 8;

// Returns the index of a segment, and the key within it.
std::pair<size_t, uint32_t> HashBytes(std::string_view key) {
  const uint64_t hash = XXH3_64bits(key.data(), key.size());
  return {hash >> (64 - kSegmentBits), static_cast<uint32_t>(hash)};
}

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
      const auto stored_size = static_cast<uint16_t>(std::min<size_t>(entry.size, UINT16_MAX));
      AddLocation(entry.key, {next_page_id_, stored_size, static_cast<uint16_t>(size)});
      size += entry.size;
    }
    pages_[next_page_id_++] = {.page = allocator_->CreateSpilledPage(entries.substr(0, size)), .live_byte_size = size};
    page_byte_size_ += size;
    entries.remove_prefix(size);
  }
}

std::optional<PagedMap::Location> PagedMap::FindLocation(std::string_view key) const {
  if (const auto found = colliding_locations_.find(key); found != colliding_locations_.end()) return found->second;
  if (index_segments_.empty()) return std::nullopt;
  const auto [segment_index, hash] = HashBytes(key);
  const IndexSegment& segment = index_segments_[segment_index];
  const auto found = segment.find(hash);
  return found == segment.end() ? std::nullopt : std::optional(found->second);
}

void PagedMap::AddLocation(std::string_view key, Location location) {
  index_segments_.resize(size_t{1} << kSegmentBits);
  const auto [segment_index, hash] = HashBytes(key);
  IndexSegment& segment = index_segments_[segment_index];
  const size_t old_capacity = segment.capacity();
  if (!segment.emplace(hash, location).second) colliding_locations_.emplace(key, location);
  index_capacity_ += segment.capacity() - old_capacity;
}

void PagedMap::RemoveLocation(std::string_view key) {
  if (colliding_locations_.erase(std::string(key)) != 0) return;
  const auto [segment_index, hash] = HashBytes(key);
  index_segments_[segment_index].erase(hash);
}

std::optional<std::string> PagedMap::TakeValue(std::string_view key) {
  const std::optional<Location> location = FindLocation(key);
  if (!location) return std::nullopt;
  EntryPage& page = pages_.at(location->page_id);
  std::string bytes(location->size == UINT16_MAX ? page.page->size() - location->position : location->size, '\0');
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
