#include "state/paged_map.h"

#include <gtest/gtest.h>
#include <xxhash.h>

#include <algorithm>

#include "common/bytes.h"

namespace lockstep {
namespace {

using Entries = std::vector<std::pair<std::string, std::string>>;

void AddEntries(const Entries& entries, PagedMap& map) {
  std::string bytes;
  for (const auto& [key, value] : entries) {
    ByteWriter(bytes).WriteString(key);
    ByteWriter(bytes).WriteString(value);
  }
  map.AddEntries(bytes);
}

TEST(PagedMapTest, ReturnsEntriesAroundTheGreatestIndexedSize) {
  Entries entries = {{"first", std::string(300'000, 'f')}};
  for (size_t size = UINT16_MAX - 20; size < UINT16_MAX + 5; ++size) {
    entries.emplace_back("short" + std::to_string(size), "value");
    entries.emplace_back(std::to_string(size), std::string(size, static_cast<char>(size)));
  }
  PagedMap map(GetProcessPageAllocator());
  EXPECT_FALSE(map.TakeValue("first"));
  for (const bool is_reversed : {false, true}) {
    AddEntries(entries, map);
    if (is_reversed) std::ranges::reverse(entries);
    for (const auto& [key, value] : entries) EXPECT_TRUE(map.TakeValue(key) == value) << key;
    EXPECT_TRUE(map.pages().empty());
  }
}

TEST(PagedMapTest, DistinguishesKeysWithEqualIndexedHashBits) {
  const Entries entries = {{"14176", "first"}, {"130478", "second"}};
  const auto get_indexed_bits = [](std::string_view key) {
    return XXH3_64bits(key.data(), key.size()) & 0xff000000ffffffff;
  };
  ASSERT_EQ(get_indexed_bits(entries[0].first), get_indexed_bits(entries[1].first));
  PagedMap map(GetProcessPageAllocator());
  for (const size_t first_index : {0, 1}) {
    AddEntries(entries, map);
    for (const size_t index : {first_index, 1 - first_index}) {
      EXPECT_EQ(map.TakeValue(entries[index].first), entries[index].second);
      EXPECT_FALSE(map.TakeValue(entries[index].first));
    }
  }
}

}  // namespace
}  // namespace lockstep
