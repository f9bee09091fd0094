#include "state/pinned_slots.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <thread>

namespace lockstep {
namespace {

TEST(PinnedSlotsTest, ExportsEachSlotOnceAsItWasWhileAnotherThreadOverwritesIt) {
  constexpr size_t kSlotCount = 64 * 200;
  constexpr size_t kBlockRowCount = 1000;
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::vector<int64_t> records(kSlotCount);
    std::iota(records.begin(), records.end(), 0);
    const std::vector<int64_t> expected_records = records;
    const auto create_block = [&](std::span<const uint32_t> slots) {
      auto column = std::make_shared<Column>(DataType{TypeKind::kBigInt}, slots.size());
      std::this_thread::yield();
      GatherElements(records.data(), slots, column->mutable_data<int64_t>());
      return StateBlock{"header", {slots.size(), {column}}};
    };
    PinnedSlots pinned(std::vector(kSlotCount / 64, ~uint64_t{0}), create_block, 128);
    std::vector<int64_t> exported_records;
    std::jthread reader([&] {
      for (size_t count = 0; count < kSlotCount; count += kBlockRowCount) {
        const StateBlock block = pinned.TakeBlock(kBlockRowCount);
        EXPECT_EQ(block.header, "header");
        if (block.rows.row_count == 0) continue;
        std::copy_n(block.rows.columns[0]->data<int64_t>(), block.rows.row_count, std::back_inserter(exported_records));
      }
    });
    std::mt19937 random(seed);
    for (size_t count = random() % 20000; count > 0; --count) {
      const uint32_t slot = random() % kSlotCount;
      pinned.Unpin({&slot, 1});
      records[slot] = -1;
    }
    pinned.UnpinAll();
    std::ranges::fill(records, -1);
    reader.join();
    std::ranges::sort(exported_records);
    ASSERT_TRUE(exported_records == expected_records) << "seed " << seed;
  }
}

TEST(PinnedSlotsTest, CompletionReleasesTheTableAndExportsNothingMore) {
  const auto export_count = std::make_shared<int>(0);
  const auto create_block = [export_count](std::span<const uint32_t> /*slots*/) {
    ++*export_count;
    return StateBlock{};
  };
  const auto owner_count = export_count.use_count();
  PinnedSlots pinned({~uint64_t{0}}, create_block, 8);
  pinned.Complete();
  pinned.UnpinAll();
  EXPECT_EQ(*export_count, 0);
  EXPECT_EQ(export_count.use_count(), owner_count);
}

}  // namespace
}  // namespace lockstep
