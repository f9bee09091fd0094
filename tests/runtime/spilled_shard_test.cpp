#include <gtest/gtest.h>

#include "native/aggregate/slice_operator.h"
#include "native/row_store.h"
#include "runtime/execution/shard.h"

namespace lockstep {
namespace {

constexpr int64_t kWindowSize = 1000;
constexpr size_t kKeyCount = 50000;

// Groups by a BIGINT in tumbling windows.
OperatorStep CreateTumbleStep() {
  const Field key{"key", {TypeKind::kBigInt}};
  const Field time{"time", {TypeKind::kTimestamp, 3}};
  const auto input = std::make_shared<LogicalNode>(LogicalNode{.operation = UnionNode{}, .schema = {key, time}});
  const WindowAggregateNode aggregate{
      .window = {{.size = kWindowSize, .step = kWindowSize}}, .time_column = 1, .key_columns = {0}};
  const auto node = std::make_shared<LogicalNode>(LogicalNode{aggregate, {input}, {key, time, time, time}});
  const auto member = std::make_shared<AggregateMember>(AggregateMember{{node, false}, RecordLayout({})});
  return {.inputs = {{.key_columns = {0}}}, .create_operator = [member](const OperatorContext&) {
            return CreateSliceOperator(member, InputForm::kRows);
          }};
}

class SpilledShardTest : public testing::Test, private OperatorOutput {
 protected:
  SpilledShardTest() { shard_.Restore({}, now_); }

  // Adds one row at `time` for each of `key_count` keys, and emits all that is due. Each step is an hour after the
  // last.
  void RunEpoch(int64_t watermark, int64_t time = 0, size_t key_count = 0, size_t first_key = 0) {
    const std::vector<uint32_t> keys = MakeRowRange(first_key, first_key + key_count);
    const Batch rows{key_count,
                     {MakeBigIntColumn(std::vector<int64_t>(keys.begin(), keys.end())),
                      MakeBigIntColumn(std::vector(key_count, time))}};
    shard_.SetWatermark(watermark);
    shard_.AddInput({&rows, 1}, *this);
    EpochPlan plan;
    plan.fires_windows = true;
    do {
      shard_.Run(plan, kKeyCount, now_, *this);
    } while (shard_.HasDueWork(now_ += std::chrono::hours(1)));
  }

  const OperatorStep step_ = CreateTumbleStep();
  const std::shared_ptr<StateMemory> memory_ =
      std::make_shared<StateMemory>(MemoryBudget(256 << 10), 1, GetProcessBufferManager());
  Shard shard_{step_, {}, {0, kKeyGroupCount}, memory_};
  Duration now_{};
  size_t result_count_ = 0;

 private:
  void Emit(int /*output_index*/, Batch rows) override { result_count_ += rows.row_count; }
  void ReportLateRows(int /*output_index*/, const Batch& /*input*/, std::span<const uint32_t> rows,
                      Lateness /*lateness*/) override {
    ADD_FAILURE() << rows.size() << " late rows";
  }
};

TEST_F(SpilledShardTest, StateStaysOnDiskAndPassesTheWatermarkUntilItIsDue) {
  RunEpoch(0, 5000, kKeyCount);
  const uint64_t written_bytes = memory_->pages->written_bytes();
  ASSERT_GT(written_bytes, 0);
  for (const int64_t watermark : {1, 3000, 5998}) {
    RunEpoch(watermark);
    EXPECT_EQ(shard_.GetOutputWatermark(), watermark);
  }
  EXPECT_EQ(memory_->pages->written_bytes(), written_bytes);
  EXPECT_EQ(memory_->resident_bytes, 0);
  RunEpoch(5999);
  EXPECT_EQ(result_count_, kKeyCount);
}

TEST_F(SpilledShardTest, LoggedRowsOfAnEarlierWindowAreDueEarlier) {
  RunEpoch(0, 5000, kKeyCount);
  RunEpoch(1998, 1000, 10);
  EXPECT_EQ(shard_.GetOutputWatermark(), 1998);
  shard_.SetWatermark(3000);
  EXPECT_EQ(shard_.GetOutputWatermark(), 1998);
  RunEpoch(3000);
  EXPECT_EQ(result_count_, 10);
  EXPECT_EQ(shard_.GetOutputWatermark(), 3000);
}

TEST_F(SpilledShardTest, GrowingStateIsDividedAndMergedAgainAfterFiring) {
  for (size_t first_key = 0; first_key < 4 * kKeyCount; first_key += 1000) RunEpoch(0, 5000, 1000, first_key);
  RunEpoch(5999);
  EXPECT_EQ(result_count_, 4 * kKeyCount);
  for (int step = 0; step < 1000; ++step) RunEpoch(5999);
  const auto states = shard_.Snapshot(/*rewrites_all_blocks=*/false);
  ASSERT_EQ(states.size(), 1);
  EXPECT_FALSE(states.front().has_due_work);
  EXPECT_EQ(memory_->spilled_fragment_count, 0);
}

TEST_F(SpilledShardTest, LogOfUpdatesStaysInProportionToTheState) {
  RunEpoch(0, 5000, kKeyCount);
  const uint64_t state_bytes = shard_.metrics().state_bytes;
  for (int step = 0; step < 600; ++step) RunEpoch(0, 5000, kKeyCount);
  EXPECT_GT(memory_->pages->written_bytes(), 16 * state_bytes);
  EXPECT_LT(shard_.metrics().state_bytes, memory_->pages->written_bytes() / 2);
  RunEpoch(5999);
  EXPECT_EQ(result_count_, kKeyCount);
}

TEST(StateMemoryTest, ShardWithFewerRowsPerByteSpillsFirst) {
  StateMemory memory(MemoryBudget(1 << 20), 1, GetProcessBufferManager());
  const StateMemory::ShardHandle hot_shard = memory.AddShard();
  const StateMemory::ShardHandle cold_shard = memory.AddShard();
  memory.UpdateShard(hot_shard, {.resident_bytes = memory.budget.state / 4 * 3, .priority = 10});
  memory.UpdateShard(cold_shard, {.resident_bytes = memory.budget.state / 2, .priority = 1});
  EXPECT_FALSE(memory.IsOverLimit(hot_shard));
  EXPECT_TRUE(memory.IsOverLimit(cold_shard));
  memory.RemoveShard(hot_shard);
  EXPECT_FALSE(memory.IsOverLimit(cold_shard));
}

}  // namespace
}  // namespace lockstep
