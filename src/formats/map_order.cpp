#include "formats/map_order.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>

namespace lockstep {
namespace {

// BinaryStringData.hashCode: MurmurHash3 with seed 42, in which each trailing byte is a signed word of its own.
uint32_t HashString(std::string_view text) {
  uint32_t hash = 42;
  const auto mix_word = [&](uint32_t word) {
    hash = std::rotl(hash ^ std::rotl(word * 0xcc9e2d51, 15) * 0x1b873593, 13) * 5 + 0xe6546b64;
  };
  size_t index = 0;
  for (; index + 4 <= text.size(); index += 4) mix_word(LoadUnaligned<uint32_t>(text.data() + index));
  for (; index < text.size(); ++index) mix_word(static_cast<uint32_t>(static_cast<int8_t>(text[index])));
  hash ^= static_cast<uint32_t>(text.size());
  hash = (hash ^ hash >> 16) * 0x85ebca6b;
  hash = (hash ^ hash >> 13) * 0xc2b2ae35;
  return hash ^ hash >> 16;
}

}  // namespace

uint32_t FindHashMapBucket(std::string_view key, size_t key_count) {
  uint32_t bucket_count = 16;
  while (key_count > size_t{bucket_count} / 4 * 3) bucket_count *= 2;
  const uint32_t hash = HashString(key);
  return (hash ^ hash >> 16) & (bucket_count - 1);
}

void ApplyHashMapOrder(Row& entries) {
  if (entries.size() <= 2) return;
  struct Entry {
    std::string_view key;
    uint32_t bucket;
    size_t key_index;
    size_t value_index;
  };
  std::vector<Entry> unique_entries;
  absl::flat_hash_map<std::string_view, size_t> entry_indexes;
  for (size_t index = 0; index < entries.size(); index += 2) {
    const std::string_view key = entries[index].IsNull() ? std::string_view() : entries[index].Get<std::string>();
    const auto [iterator, is_new] = entry_indexes.try_emplace(key, unique_entries.size());
    if (is_new) unique_entries.push_back({key, 0, index, 0});
    unique_entries[iterator->second].value_index = index + 1;
  }
  for (Entry& entry : unique_entries) entry.bucket = FindHashMapBucket(entry.key, unique_entries.size());
  std::ranges::sort(unique_entries, {}, [](const Entry& entry) { return std::pair(entry.bucket, entry.key_index); });
  Row ordered;
  ordered.reserve(unique_entries.size() * 2);
  for (const Entry& entry : unique_entries) {
    ordered.push_back(std::move(entries[entry.key_index]));
    ordered.push_back(std::move(entries[entry.value_index]));
  }
  entries = std::move(ordered);
}

}  // namespace lockstep
