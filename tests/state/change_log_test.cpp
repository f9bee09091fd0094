#include "state/change_log.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

namespace lockstep {
namespace {

struct DeferringWriter final : StateWriter {
  bool Reuse(uint64_t /*block_id*/) override { return false; }
  void Add(uint64_t block_id, StateBlock /*block*/) override { ADD_FAILURE() << block_id << " is not deferred"; }
  void AddDeferred(uint64_t /*block_id*/, const std::function<StateBlock()>& create_block) override {
    deferred_block = create_block;
  }

  std::function<StateBlock()> deferred_block;
};

// The flag is relaxed, so ThreadSanitizer reports a race unless Unpin synchronizes with the reader.
TEST(ChangeLogTest, UnpinOrdersWritesAfterTheReadsOfAFinishedSnapshot) {
  int64_t record = 1;
  ChangeLog::BlockFactory create_block = [&](std::span<const uint32_t> /*slots*/) {
    auto column = std::make_shared<Column>(DataType{TypeKind::kBigInt}, 1);
    column->mutable_data<int64_t>()[0] = record;
    return StateBlock{"", {1, {column}}};
  };
  ChangeLog log;
  DeferringWriter writer;
  uint64_t next_block_id = 0;
  log.Write(1, [&] { return create_block; }, next_block_id, writer);
  std::atomic<bool> is_stored = false;
  const std::jthread reader([&] {
    EXPECT_EQ(writer.deferred_block().rows.columns[0]->data<int64_t>()[0], 1);
    writer.deferred_block = nullptr;
    is_stored.store(true, std::memory_order_relaxed);
  });
  while (!is_stored.load(std::memory_order_relaxed)) std::this_thread::yield();
  const uint32_t slot = 0;
  log.Unpin({&slot, 1});
  record = 2;
}

}  // namespace
}  // namespace lockstep
