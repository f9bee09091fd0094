#include <gmock/gmock.h>

#include <array>

#include "native/serial_operator.h"

namespace lockstep {
namespace {

class WatermarkRecorder final : public SerialComputation {
 public:
  explicit WatermarkRecorder(std::vector<int64_t>& watermarks) : watermarks_(watermarks) {}

  size_t ProcessRow(size_t, const Batch&, uint32_t, OperatorOutput&) override { return 0; }
  size_t ProcessWatermark(int, int64_t watermark, int64_t, OperatorOutput&) override {
    watermarks_.push_back(watermark);
    return 1;
  }
  void FinishSteps(OperatorOutput&) override {}
  int64_t GetOutputWatermark() const override { return kMinWatermark; }
  void Snapshot(const std::string&, BlockIdSequence&, StateWriter&) override {}
  void Restore(ByteReader&, const StateBlock&) override {}
  OperatorMetrics GetMetrics() const override { return {}; }

 private:
  std::vector<int64_t>& watermarks_;
};

class NewPartitionTest : public testing::Test, protected OperatorOutput, private StateWriter {
 protected:
  void RestoreWith(int partition_count) {
    const std::unique_ptr<Operator> previous = std::exchange(instance_, CreateInstance(partition_count));
    previous->Snapshot(*this);
  }

  void RaiseWatermark(int64_t partition_id, int64_t watermark_before, int64_t watermark) {
    const auto make_column = [](int64_t value) { return MakeBigIntColumn(std::array{value}); };
    const Batch change{1,
                       {make_column(partition_id), make_column(watermark)},
                       {make_column(watermark_before), make_column(partition_id), make_column(0)}};
    instance_->Process(std::array{change}, *this);
  }

  std::vector<int64_t> watermarks_;
  std::unique_ptr<Operator> instance_ = CreateInstance(1);

 private:
  std::unique_ptr<Operator> CreateInstance(int partition_count) {
    return CreateSerialOperator(std::make_unique<WatermarkRecorder>(watermarks_), 0, {{0, partition_count}});
  }

  void Emit(int, Batch) override {}
  void ReportLateRows(int, const Batch&, std::span<const uint32_t>, Lateness /*lateness*/) override {}
  bool Reuse(uint64_t) override { return false; }
  void Add(uint64_t, StateBlock block) override { instance_->Restore(block); }
};

TEST_F(NewPartitionTest, SkipsNoWatermarkThatWasPendingAtTheCheckpoint) {
  RaiseWatermark(0, kMinWatermark, 10);
  RaiseWatermark(0, 10, 20);
  RaiseWatermark(0, 20, 30);
  instance_->Advance(30, 1, *this);
  ASSERT_THAT(watermarks_, testing::ElementsAre(10));

  // The second checkpoint comes before the new partition's first override.
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    RestoreWith(2);
    instance_->Advance(30, 100, *this);
  }
  RaiseWatermark(1, kMinWatermark, 31);
  instance_->Advance(30, 100, *this);
  EXPECT_THAT(watermarks_, testing::ElementsAre(10, 20, 30));
}

}  // namespace
}  // namespace lockstep
