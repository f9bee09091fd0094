#include <gtest/gtest.h>

#include <map>

#include "state/change_log.h"

namespace lockstep {
namespace {

// A block's header lists its slots.
class RecordingWriter final : public StateWriter {
 public:
  bool Reuse(uint64_t block_id) override {
    if (!allows_reuse) return false;
    slot_bytes += blocks_.at(block_id);
    return true;
  }

  void Add(uint64_t block_id, StateBlock block) override {
    added_slot_count += block.header.size() / sizeof(uint32_t);
    slot_bytes += blocks_[block_id] = block.header;
  }

  bool allows_reuse = true;
  size_t added_slot_count = 0;
  std::string slot_bytes;

 private:
  std::map<uint64_t, std::string> blocks_;
};

StateBlock ListSlots(RowList slots) {
  StateBlock block;
  slots.ForEach([&](size_t, size_t slot) { ByteWriter(block.header).Write(static_cast<uint32_t>(slot)); });
  return block;
}

TEST(SuffixLogTest, WritesOnlyTheBlockOfTheFirstRemainingSlot) {
  constexpr size_t kSlotCount = 200000;
  SuffixLog log;
  RecordingWriter writer;
  uint64_t next_block_id = 0;
  const auto count_added_slots = [&](size_t begin_slot) {
    writer.added_slot_count = 0;
    writer.slot_bytes.clear();
    log.Write(begin_slot, kSlotCount, ListSlots, false, next_block_id, writer);
    EXPECT_TRUE(writer.slot_bytes == ListSlots({begin_slot, kSlotCount - begin_slot}).header) << begin_slot;
    return writer.added_slot_count;
  };

  EXPECT_EQ(count_added_slots(5), kSlotCount - 5);
  EXPECT_EQ(count_added_slots(5), 0);
  EXPECT_EQ(count_added_slots(65530), 6);
  EXPECT_EQ(count_added_slots(65536), 0);
  writer.allows_reuse = false;
  EXPECT_EQ(count_added_slots(70000), kSlotCount - 70000);
  writer.allows_reuse = true;
  EXPECT_EQ(count_added_slots(kSlotCount - 1), 1);
}

}  // namespace
}  // namespace lockstep
