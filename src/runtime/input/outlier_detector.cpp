#include "runtime/input/outlier_detector.h"

namespace lockstep {

OutlierDetector::OutlierDetector(const TableScanState& table, WatermarkOrderBuffer& buffer, ReaderOpener open_reader,
                                 TaskScheduler& scheduler, Task on_change)
    : table_(table),
      buffer_(buffer),
      open_reader_(std::move(open_reader)),
      scheduler_(scheduler),
      on_change_(std::move(on_change)) {}

void OutlierDetector::ClassifyCandidates() {
  while (const std::optional<OutlierCandidate> candidate = buffer_.candidate()) {
    if (lookahead_ && lookahead_->last_row_number() < candidate->row_number) CloseLookahead();
    if (!lookahead_) {
      lookahead_ = std::make_unique<Lookahead>(table_, buffer_, open_reader_, scheduler_, [this] {
        ClassifyCandidates();
        on_change_();
      });
    }
    const Classification classification = lookahead_->Classify(*candidate);
    if (classification == Classification::kNeedsMoreRows) return;
    buffer_.ResolveCandidate(classification == Classification::kOutlier);
  }
  // A lookahead that is still ahead stays, so that a sparse partition is scanned once and not once for each candidate.
  if (lookahead_ && (buffer_.IsFullyOrdered() || lookahead_->last_row_number() < buffer_.next_row_number())) {
    CloseLookahead();
  }
  std::erase_if(closing_lookaheads_, [](const auto& lookahead) { return lookahead->is_closed(); });
}

void OutlierDetector::CloseLookahead() {
  lookahead_->Close();
  closing_lookaheads_.push_back(std::move(lookahead_));
}

}  // namespace lockstep
