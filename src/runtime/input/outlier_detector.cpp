#include "runtime/input/outlier_detector.h"

namespace lockstep {
namespace {

// So many successors support a candidate that is not ahead of the wall clock, as in the backlog of a sparse partition.
constexpr int64_t kSupportingRowCount = 16;
// A deferral costs overrides, so successors and the other partitions first get this long to decide the candidate.
constexpr Duration kMinDeferralAge = std::chrono::milliseconds(500);

}  // namespace

OutlierDetector::OutlierDetector(const TableScanState& table, WatermarkOrderBuffer& buffer, ReaderOpener open_reader,
                                 TaskScheduler& scheduler, Task on_change)
    : table_(table),
      buffer_(buffer),
      open_reader_(std::move(open_reader)),
      scheduler_(scheduler),
      on_change_(std::move(on_change)) {}

void OutlierDetector::ClassifyCandidates() {
  while (const std::optional<OutlierCandidate> candidate = buffer_.candidate()) {
    has_later_candidates_ |= candidate->row_number > 1;
    if (lookahead_ && lookahead_->last_row_number() < candidate->row_number) CloseLookahead();
    if (!lookahead_) {
      lookahead_ = std::make_unique<Lookahead>(table_, buffer_, open_reader_, scheduler_, [this] {
        ClassifyCandidates();
        on_change_();
      });
    }
    const Classification classification = lookahead_->Classify(*candidate);
    if (classification != Classification::kNeedsMoreRows) {
      buffer_.ResolveCandidate(classification == Classification::kOutlier);
    } else if (!table_.can_gain_records || !lookahead_->IsAtReadableEnd() || !ResolveWithoutSuccessors(*candidate)) {
      return;
    }
  }
  // A lookahead that is still ahead stays, so that a sparse partition is scanned once and not once for each candidate.
  // The first row of every file is a candidate, and thousands of files must not each keep a lookahead for that.
  const bool expects_candidates = (has_later_candidates_ || table_.can_gain_records) && !buffer_.IsFullyOrdered();
  if (lookahead_ && (!expects_candidates || lookahead_->last_row_number() < buffer_.next_row_number())) {
    CloseLookahead();
  }
  std::erase_if(closing_lookaheads_, [](const auto& lookahead) { return lookahead->is_closed(); });
}

// The rows that would classify `candidate` do not exist yet. Returns false if it can wait for them without holding the
// watermark below Flink's.
bool OutlierDetector::ResolveWithoutSuccessors(const OutlierCandidate& candidate) {
  const auto is_ahead_of = [&](int64_t time) {
    return ExceedsBy(candidate.proposed_watermark, time, table_.watermark_options.outlier_threshold_ms);
  };
  const ProposedWatermark& proposed = table_.proposed;
  const int64_t wall_time_ms = table_.GetWallTimeMs(scheduler_.GetTime());
  const bool is_contradicted = is_ahead_of(lookahead_->last_row().event_time);
  const bool is_supported =
      (lookahead_->last_row_number() - candidate.row_number >= kSupportingRowCount && !is_ahead_of(wall_time_ms)) ||
      buffer_.deferred_row_count() >= LookaheadWindow::kLookaheadRowCount;
  if (!is_contradicted && (is_supported || !is_ahead_of(proposed.watermark))) {
    buffer_.ResolveCandidate(/*is_outlier=*/false);
    return true;
  }
  const bool holds_cut =
      (table_.min_watermark >= candidate.watermark_before && proposed.watermark > candidate.watermark_before) ||
      (table_.last_cut.rank >= candidate.watermark_before && proposed.has_backlog);
  // With full buffers, the others cannot reach even the earlier deferred value while the candidate holds the cut.
  const bool may_be_decided = !proposed.has_backlog || buffer_.deferred_row_count() == 0 ||
                              lookahead_->last_row_number() > candidate.row_number;
  if (!holds_cut || (may_be_decided && lookahead_->GetAge() < kMinDeferralAge)) return false;
  // A partition whose rows are all candidates may never be caught up, so it follows the others between its rows.
  const bool follows_others = !is_contradicted && buffer_.deferred_row_count() >= kSupportingRowCount;
  buffer_.DeferCandidate(follows_others ? proposed.watermark : kMinWatermark);
  return true;
}

int64_t OutlierDetector::GetCandidateWatermark() const {
  if (!buffer_.candidate()) return kMinWatermark;
  return std::max(buffer_.candidate()->proposed_watermark, lookahead_->last_row().proposed_watermark);
}

void OutlierDetector::CloseLookahead() {
  lookahead_->Close();
  closing_lookaheads_.push_back(std::move(lookahead_));
}

}  // namespace lockstep
