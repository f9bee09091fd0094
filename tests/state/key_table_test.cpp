#include "state/key_table.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <random>

#include "types/batch.h"

namespace lockstep {
namespace {

Value DrawValue(const DataType& type, int cardinality, bool is_nullable, std::mt19937_64& random) {
  const auto number = static_cast<int64_t>(random() % cardinality);
  if (is_nullable && random() % 16 == 0) return {};
  switch (type.kind) {
    case TypeKind::kBoolean:
      return {number % 2 == 0};
    case TypeKind::kDouble:
      return {number == 1 ? std::copysign(NAN, random() % 2 - 0.5) : number == 2 ? -0.0 : static_cast<double>(number)};
    case TypeKind::kDecimal:
      return {Int128{number} << 70};
    case TypeKind::kTimestamp:
      return {Timestamp{number / 2, number % 2}};
    case TypeKind::kString:
      return {std::string(number % 23 * (number % 101 == 7 ? 3 : 1), 'x') +
              (number == 0 ? "" : std::to_string(number)) + std::string(number % 7, 'y')};
    default:
      return {number << 20};
  }
}

TEST(KeyTableTest, MatchesOrderedMapThroughGrowthAndCompaction) {
  const std::vector<DataType> all_types = {{TypeKind::kBigInt},      {TypeKind::kString},    {TypeKind::kDouble},
                                           {TypeKind::kDecimal, 38}, {TypeKind::kTimestamp}, {TypeKind::kBoolean}};
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    std::vector<DataType> types(seed % 4);
    for (DataType& type : types) type = all_types[random() % (seed < 30 ? 2 : all_types.size())];
    const int cardinality = seed % 3 == 0 ? 20 : 20000;
    KeyTable table;
    std::map<Row, uint32_t, KeyLess> expected_slots;
    for (int round = 0; round < 8; ++round) {
      std::vector<Row> rows(random() % 4000);
      for (Row& row : rows) {
        for (const DataType& type : types) row.push_back(DrawValue(type, cardinality, round % 4 == 2, random));
      }
      const KeyColumns keys(MakeBatch(types, rows).columns, rows.size());
      std::vector<uint32_t> slots(rows.size());
      table.Find(keys, slots.data());
      std::vector<uint32_t> selected_rows;
      for (uint32_t row = 0; row < rows.size(); ++row) {
        const auto entry = expected_slots.find(rows[row]);
        ASSERT_EQ(slots[row], entry == expected_slots.end() ? KeyTable::kNoSlot : entry->second);
        if (random() % 4 != 0) selected_rows.push_back(row);
      }
      table.FindOrInsert(keys, selected_rows, slots.data());
      for (size_t index = 0; index < selected_rows.size(); ++index) {
        ASSERT_EQ(slots[index],
                  expected_slots.emplace(rows[selected_rows[index]], expected_slots.size()).first->second);
      }
      ASSERT_EQ(table.size(), expected_slots.size());
      const Batch exported{.row_count = table.size(), .columns = table.ExportKeyRange(0, table.size())};
      const auto exported_slots = expected_slots;
      if (round == 5) {
        std::erase_if(expected_slots, [&](const auto&) { return random() % 2 == 0; });
        std::vector<uint32_t> kept_slots;
        kept_slots.reserve(expected_slots.size());
        for (const auto& [key, slot] : expected_slots) kept_slots.push_back(slot);
        std::ranges::sort(kept_slots);
        for (auto& [key, slot] : expected_slots) slot = std::ranges::lower_bound(kept_slots, slot) - kept_slots.begin();
        table.Compact(kept_slots);
      }
      for (const auto& [key, slot] : exported_slots) ASSERT_TRUE(CompareKeys(exported.GetRow(slot), key) == 0);
    }
    table.Compact({});
    EXPECT_EQ(table.GetByteSize(), 0);
  }
}

}  // namespace
}  // namespace lockstep
