#include "native/watermark_stamper.h"

namespace lockstep {
namespace {

class WatermarkStamper final : public SerialComputation {
 public:
  size_t ProcessRow(size_t /*input_index*/, const Batch& input, uint32_t row, OperatorOutput& output) override {
    if (row == 0) FinishSteps(output);
    if (rows_.empty()) input_ = {input.row_count, input.columns};
    rows_.push_back(row);
    watermarks_.push_back(watermark_);
    return 1;
  }

  size_t ProcessWatermark(int /*table_index*/, int64_t /*watermark*/, int64_t min_watermark,
                          OperatorOutput& /*output*/) override {
    watermark_ = std::max(watermark_, min_watermark);
    return 1;
  }

  void FinishSteps(OperatorOutput& output) override {
    if (rows_.empty()) return;
    Batch batch = TakeRows(std::exchange(input_, {}), std::exchange(rows_, {}));
    batch.order.watermarks = MakeBigIntColumn(std::exchange(watermarks_, {}));
    output.Emit(0, std::move(batch));
  }

  int64_t GetOutputWatermark() const override { return watermark_; }

  void Snapshot(const std::string& header_prefix, BlockIdSequence& block_ids, StateWriter& writer) override {
    std::string header = header_prefix;
    ByteWriter(header).Write(watermark_);
    writer.Add(block_ids.GenerateId(), {std::move(header)});
  }

  void Restore(ByteReader& header, const StateBlock& /*block*/) override { watermark_ = header.Read<int64_t>(); }

  OperatorMetrics GetMetrics() const override { return {}; }

 private:
  int64_t watermark_ = kMinWatermark;
  Batch input_;
  std::vector<uint32_t> rows_;  // Of `input_`, not yet emitted.
  std::vector<int64_t> watermarks_;
};

}  // namespace

std::unique_ptr<SerialComputation> CreateWatermarkStamper() { return std::make_unique<WatermarkStamper>(); }

}  // namespace lockstep
