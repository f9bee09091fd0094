#include "connectors/record_skips.h"

#include <gtest/gtest.h>

#include <random>

#include "formats/seed_count.h"

namespace lockstep {
namespace {

TEST(RecordSkipsTest, TheLocationOfAnObjectNeedsNoEscape) {
  const SkipEntry entry{"s3://data/bids.json", 1};
  EXPECT_EQ(entry.FormatForSql(), "s3://data/bids.json:1");
  EXPECT_EQ(ParseSkipEntries(entry.FormatForSql()).value().at(0).partition_name, entry.partition_name);
}

TEST(RecordSkipsTest, ASuggestedEntryNamesItsPartition) {
  const std::vector<std::string> pieces = {"s3://", "s3:", "/",  "//",   "da", "0", "a", "F",
                                           "x",     "\n",  "${", "\xff", "é",  ";", " "};
  for (uint64_t seed = 0; seed < 500 * GetSeedCount(); ++seed) {
    std::mt19937_64 random(seed);
    std::string name = seed % 2 == 0 ? "s3://" : "a";
    for (uint64_t count = random() % 8; count > 0; --count) name += pieces[random() % pieces.size()];
    const std::string text = SkipEntry{name, 1}.FormatForSql();
    ASSERT_EQ(ParseSkipEntries(text).value().at(0).partition_name, name) << text;
  }
}

}  // namespace
}  // namespace lockstep
