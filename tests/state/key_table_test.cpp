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

// Each record counts the selected rows of its key, through every size of the index.
void CheckRecordCounts(size_t column_count, uint64_t key_count, std::mt19937_64& random) {
  const std::string initial_record(sizeof(uint32_t) + random() % 200, '\0');
  KeyTable table(initial_record);
  std::map<int64_t, uint32_t> expected_counts;
  for (size_t total_row_count = 0; total_row_count < 3 * key_count + 5000;) {
    std::vector<int64_t> keys(1 + random() % (random() % 2 == 0 ? 70 : 1500));
    std::vector<uint8_t> is_selected(keys.size());
    std::ranges::generate(keys, [&] { return static_cast<int64_t>(random() % key_count) << 32; });
    std::ranges::generate(is_selected, [&] { return random() % 8 != 0; });
    is_selected.back() = 1;
    auto column = std::make_shared<Column>(DataType{TypeKind::kBigInt}, keys.size());
    std::ranges::copy(keys, column->mutable_data<int64_t>());
    std::vector<uint32_t> slots(keys.size());
    std::vector<char*> records(keys.size());
    table.FindOrInsert({std::vector<ColumnPtr>(column_count, column), keys.size()}, {0, keys.size()}, slots.data(),
                       records.data(), is_selected.data());
    for (size_t row = 0; row < keys.size(); ++row) {
      ASSERT_LT(slots[row], table.size());
      if (is_selected[row] == 0) continue;
      ASSERT_EQ(records[row], table.GetRecord(slots[row]));
      const uint32_t count = LoadUnaligned<uint32_t>(records[row]) + 1;
      ASSERT_EQ(count, ++expected_counts[keys[row]]);
      std::memcpy(records[row], &count, sizeof(count));
    }
    ASSERT_EQ(table.size(), expected_counts.size());
    if (random() % 64 == 0) table.ReleaseIndex();
    total_row_count += keys.size();
  }
}

TEST(KeyTableTest, FindsRecordsWithEveryInstructionSet) {
  std::mt19937_64 random(1);
  using enum InstructionSet;
  for (const InstructionSet instruction_set : {kBaseline, kAvx2, kAvx512}) {
    LimitInstructionSet(instruction_set);
    for (const size_t column_count : {1, 2, 5, 7}) {
      for (const uint64_t key_count : {1, 30, 700, 30000}) CheckRecordCounts(column_count, key_count, random);
    }
  }
}

}  // namespace
}  // namespace lockstep
