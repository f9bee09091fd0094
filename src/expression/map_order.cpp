#include "expression/map_order.h"

#include <absl/container/flat_hash_map.h>
#include <unicode/utf16.h>

#include <bit>

#include "expression/java_hash_table.h"
#include "expression/utf8.h"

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

uint32_t ComputeHashCode(std::string_view text, JavaKeyClass key_class) {
  if (key_class == JavaKeyClass::kStringData) return HashString(text);
  uint32_t hash = 0;
  if (key_class == JavaKeyClass::kAvroUtf8) {
    for (const char byte : text) hash = hash * 31 + static_cast<int8_t>(byte);
    return hash;
  }
  while (!text.empty()) {
    const int32_t code_point = DecodeCodePoint(ConsumeCodePoint(text));
    hash =
        U_IS_BMP(code_point) ? hash * 31 + code_point : (hash * 31 + U16_LEAD(code_point)) * 31 + U16_TRAIL(code_point);
  }
  return hash;
}

}  // namespace

uint32_t FindHashMapBucket(std::string_view key, size_t key_count, JavaKeyClass key_class, size_t initial_capacity) {
  size_t bucket_count = std::bit_ceil(initial_capacity);
  while (key_count > bucket_count * 3 / 4) bucket_count *= 2;
  const uint32_t hash = ComputeHashCode(key, key_class);
  return (hash ^ hash >> 16) & (bucket_count - 1);
}

void ApplyHashMapOrder(Row& entries, JavaKeyClass key_class, size_t initial_capacity) {
  if (entries.size() <= 2) return;
  JavaHashTable<std::string_view> table(initial_capacity);
  std::vector<std::pair<size_t, size_t>> key_and_value_indexes;
  absl::flat_hash_map<std::string_view, size_t> entry_indexes;
  for (size_t index = 0; index < entries.size(); index += 2) {
    const std::string_view key = entries[index].IsNull() ? std::string_view() : entries[index].Get<std::string>();
    const auto [iterator, is_new] = entry_indexes.try_emplace(key, key_and_value_indexes.size());
    if (is_new) {
      table.Insert(key, entries[index].IsNull() ? 0 : ComputeHashCode(key, key_class));
      key_and_value_indexes.emplace_back(index, 0);
    }
    key_and_value_indexes[iterator->second].second = index + 1;
  }
  Row ordered;
  ordered.reserve(key_and_value_indexes.size() * 2);
  for (const int entry_index : table.ListKeys()) {
    ordered.push_back(std::move(entries[key_and_value_indexes[entry_index].first]));
    ordered.push_back(std::move(entries[key_and_value_indexes[entry_index].second]));
  }
  entries = std::move(ordered);
}

}  // namespace lockstep
