#include "common/record_spool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace lockstep {
namespace {

TEST(RecordSorterTest, MergesRunsAndKeepsEmptyAndEqualRecords) {
  for (const size_t memory_limit : {size_t{4096}, size_t{1} << 20}) {
    std::mt19937 random(1);
    RecordSorter sorter(memory_limit);
    std::vector<std::string> expected_records;
    for (int index = 0; index < 5000; ++index) {
      const size_t size = random() % 4;
      sorter.Add(expected_records.emplace_back(size, static_cast<char>(random())));
    }
    std::vector<std::string> records;
    std::move(sorter).Finish([&](std::string_view record) { records.emplace_back(record); });
    std::ranges::sort(expected_records);
    EXPECT_EQ(records, expected_records);
  }
}

}  // namespace
}  // namespace lockstep
