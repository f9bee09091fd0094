#include "native/join/interval_join.h"

#include <limits>

#include "native/join/interval_join_core.h"

namespace lockstep {
namespace {

// Sees every row and watermark, and so knows `expiration` exactly.
class IntervalJoin final : public SerialComputation {
 public:
  IntervalJoin(const LogicalNode& node, bool keeps_timer_order, const std::shared_ptr<PageAllocator>& pages)
      : program_(node),
        core_(program_,
              {.keeps_order = keeps_timer_order,
               .shares_strings = true,
               .pages = pages,
               .finish_steps = [this] { FreeRows(); }},
              [this](const JoinResults& results) { EmitResults(results); }) {}

  size_t ProcessRow(size_t side, const Batch& input, uint32_t row, OperatorOutput& output) override {
    const size_t old_pair_count = StartStep(output);
    const IntervalJoinCore::ArrivingRow arriving = core_.AddRow(side, input, row);
    if (arriving.is_late) output.ReportLateRows(0, input, {&row, 1}, Lateness::kPartial);
    if (expirations_[1 - side] < arriving.last_match_time) {
      core_.MatchRow(arriving);
      UpdateExpiration(1 - side);
    }
    core_.FinishRow(arriving);
    return core_.listed_pair_count() - old_pair_count;
  }

  size_t ProcessWatermark(int /*table_index*/, int64_t /*watermark*/, int64_t min_watermark,
                          OperatorOutput& output) override {
    const size_t old_pair_count = StartStep(output);
    const int64_t old_watermark = core_.watermark();
    core_.RaiseWatermark(min_watermark);
    for (const size_t side : {kLeftSide, kRightSide})
      core_.timer_times(side).RemoveTimes(min_watermark, [&](TimeWord /*times*/) { UpdateExpiration(side); });
    core_.PadEvictedRows(std::numeric_limits<size_t>::max(), old_watermark);
    return core_.listed_pair_count() - old_pair_count;
  }

  void FinishSteps(OperatorOutput& output) override {
    output_ = &output;
    FreeRows();
    next_step_ = 0;
  }

  int64_t GetOutputWatermark() const override { return program_.ToOutputWatermark(core_.watermark()); }

  MarkerBound FindMarkerBound() override { return {.limit = core_.FindMarkerLimit(GetOutputWatermark())}; }

  void Snapshot(const std::string& header_prefix, BlockIdSequence& block_ids, StateWriter& writer) override {
    std::string header = header_prefix + kExpirationTag;
    ByteWriter(header).Write(core_.watermark());
    ByteWriter(header).Write(expirations_);
    writer.Add(block_ids.GenerateId(), {header});
    core_.Snapshot(header_prefix, block_ids, writer);
  }

  void Restore(ByteReader& header, const StateBlock& block) override {
    const char tag = header.Read<char>();
    if (tag != kExpirationTag) return core_.Restore(tag, header, block);
    core_.RaiseWatermark(header.Read<int64_t>());
    expirations_ = header.Read<std::array<int64_t, 2>>();
  }

  OperatorMetrics GetMetrics() const override { return core_.GetMetrics(); }

 private:
  // Returns the number of pairs so far.
  size_t StartStep(OperatorOutput& output) {
    output_ = &output;
    core_.SetStep(next_step_++);
    return core_.listed_pair_count();
  }

  void FreeRows() {
    core_.FlushPairs();
    core_.FinishSteps();
  }

  void UpdateExpiration(size_t side) { expirations_[side] = program_.sides[side].GetExpiration(core_.watermark()); }

  void EmitResults(const JoinResults& results) {
    Batch batch = core_.LoadRows(results.rows);
    batch.order.watermarks = program_.ToOutputWatermarks(results.watermarks);
    batch.order.positions = MakeBigIntColumn(results.steps);
    output_->Emit(0, std::move(batch));
  }

  IntervalJoinProgram program_;
  IntervalJoinCore core_;
  std::array<int64_t, 2> expirations_ = {};
  OperatorOutput* output_ = nullptr;  // Of the current call.
  int64_t next_step_ = 0;
};

}  // namespace

std::unique_ptr<SerialComputation> CreateIntervalJoin(const LogicalNode& node, bool keeps_timer_order,
                                                      const std::shared_ptr<PageAllocator>& pages) {
  return std::make_unique<IntervalJoin>(node, keeps_timer_order, pages);
}

}  // namespace lockstep
