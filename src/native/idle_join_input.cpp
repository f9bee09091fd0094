#include "native/idle_join_input.h"

#include <algorithm>
#include <deque>

#include "common/bytes.h"

namespace lockstep {
namespace {

constexpr int kScanIndexColumn = 2;
constexpr int kScanWatermarkColumn = 3;

// Receives a row only after the watermark change that fired it.
class IdleJoinInputOperator final : public Operator {
 public:
  IdleJoinInputOperator(AttachedWindow window, size_t scan_count)
      : window_(std::move(window)), scan_count_(scan_count), scan_watermarks_(2 * scan_count, kMinWatermark) {}

  void Process(std::span<const Batch> inputs, OperatorOutput& output) override {
    const Batch& changes = inputs[1];
    for (size_t row = 0; row < changes.row_count; ++row) {
      RaiseScanWatermark(changes.columns[kScanIndexColumn]->data<int64_t>()[row],
                         changes.columns[kScanWatermarkColumn]->data<int64_t>()[row]);
    }
    const Batch& input = inputs[0];
    std::vector<uint32_t> kept_rows;
    std::vector<uint32_t> late_rows;
    for (uint32_t row = 0; row < input.row_count; ++row) {
      const int64_t fire_time =
          window_.spec.GetFireTime(input.columns[window_.end_column]->data<Timestamp>()[row].millis);
      (GetOutputWatermark(fire_time - 1) < fire_time ? kept_rows : late_rows).push_back(row);
    }
    if (!late_rows.empty()) output.ReportLateRows(0, input, late_rows);
    if (!kept_rows.empty()) output.Emit(0, late_rows.empty() ? input : TakeRows(input, kept_rows));
  }

  void Advance(int64_t watermark, size_t /*row_budget*/, OperatorOutput& /*output*/) override {
    intervals_.erase(intervals_.begin(), std::ranges::upper_bound(intervals_, watermark, {}, &SkippedInterval::end));
  }

  bool HasDueWork(int64_t /*watermark*/) const override { return false; }

  int64_t GetOutputWatermark(int64_t watermark) const override {
    const auto interval = std::ranges::upper_bound(intervals_, watermark, {}, &SkippedInterval::end);
    return interval != intervals_.end() && interval->begin <= watermark ? interval->end : watermark;
  }

  void Snapshot(StateWriter& writer) override {
    std::string header;
    for (const int64_t watermark : scan_watermarks_) ByteWriter(header).Write(watermark);
    for (const SkippedInterval& interval : intervals_) ByteWriter(header).Write(interval);
    writer.Add(0, {std::move(header)});
  }

  void Restore(const StateBlock& block) override {
    ByteReader header(block.header);
    for (int64_t& watermark : scan_watermarks_) watermark = header.Read<int64_t>();
    while (!header.remaining().empty()) intervals_.push_back(header.Read<SkippedInterval>());
  }

  OperatorMetrics GetMetrics() const override { return {.state_bytes = intervals_.size() * sizeof(SkippedInterval)}; }

 private:
  // The times after `begin` up to `end`.
  struct SkippedInterval {
    int64_t begin = 0;
    int64_t end = 0;
  };

  // Each attempt begins by repeating the restored watermarks.
  void RaiseScanWatermark(int64_t scan_index, int64_t watermark) {
    scan_watermarks_.at(scan_index) = std::max(scan_watermarks_.at(scan_index), watermark);
    const SkippedInterval interval{std::ranges::min(std::span(scan_watermarks_).first(scan_count_)),
                                   std::ranges::min(std::span(scan_watermarks_).last(scan_count_))};
    if (interval.end <= interval.begin) return;
    if (intervals_.empty() || intervals_.back().end < interval.begin) intervals_.push_back(interval);
    intervals_.back().end = interval.end;
  }

  const AttachedWindow window_;
  const size_t scan_count_;
  std::vector<int64_t> scan_watermarks_;
  std::deque<SkippedInterval> intervals_;  // Ascending, and neither overlapping nor adjacent.
};

}  // namespace

std::unique_ptr<Operator> CreateIdleJoinInputOperator(const AttachedWindow& window, size_t scan_count) {
  return std::make_unique<IdleJoinInputOperator>(window, scan_count);
}

}  // namespace lockstep
