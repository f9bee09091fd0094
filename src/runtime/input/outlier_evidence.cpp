#include "runtime/input/outlier_evidence.h"

#include <algorithm>

#include "types/calendar.h"
#include "types/order_key.h"

namespace lockstep {

OutlierEvidence::OutlierEvidence(const Suspect& first_suspect, int64_t threshold_ms)
    : threshold_ms_(threshold_ms),
      last_row_number_(first_suspect.row_number),
      max_proposal_(first_suspect.proposed_watermark) {}

void OutlierEvidence::AddRows(std::span<const int64_t> proposals) {
  for (const int64_t proposal : proposals) {
    const int64_t value = proposal == kMinWatermark ? kMaxWatermark : proposal;
    last_proposals_[++last_row_number_ % kRunLength] = value;
    max_proposal_ = std::max(max_proposal_, proposal);
    trailing_row_count_ = ExceedsBy(max_proposal_, value, threshold_ms_) ? trailing_row_count_ + 1 : 0;
    if (trailing_row_count_ >= kRunLength) {
      future_runs_.push_back({last_row_number_ - kRunLength + 1, GetMaxOfLastRows(kRunLength)});
    }
  }
}

Verdict OutlierEvidence::Judge(const Suspect& suspect) {
  const int64_t last_lookahead_row = suspect.row_number + kLookaheadRowCount;
  while (!future_runs_.empty() && future_runs_.front().first_row_number + kRunLength - 1 <= last_lookahead_row) {
    const Run run = future_runs_.front();
    future_runs_.pop_front();
    while (!lowest_runs_.empty() && lowest_runs_.back().max_proposal >= run.max_proposal) lowest_runs_.pop_back();
    lowest_runs_.push_back(run);
  }
  while (!lowest_runs_.empty() && lowest_runs_.front().first_row_number <= suspect.row_number) lowest_runs_.pop_front();

  const int64_t raised = suspect.proposed_watermark;
  if (!lowest_runs_.empty() && ExceedsBy(raised, lowest_runs_.front().max_proposal, threshold_ms_)) {
    return Verdict::kOutlier;
  }
  const int64_t seen_row_count = last_row_number_ - suspect.row_number;
  if (is_finished_ && seen_row_count > 0 && seen_row_count < kRunLength &&
      ExceedsBy(raised, suspect.watermark_before, kMillisPerHour) &&
      ExceedsBy(raised, GetMaxOfLastRows(seen_row_count), kMillisPerHour)) {
    return Verdict::kOutlier;
  }
  if (is_finished_ || seen_row_count >= kLookaheadRowCount) return Verdict::kAccepted;
  return seen_row_count > 0 && ExceedsBy(raised, GetMaxOfLastRows(1), threshold_ms_) ? Verdict::kContested
                                                                                     : Verdict::kUnopposed;
}

int64_t OutlierEvidence::GetMaxOfLastRows(int64_t row_count) const {
  int64_t max_value = kMinWatermark;
  for (int64_t row_number = last_row_number_ - row_count + 1; row_number <= last_row_number_; ++row_number) {
    max_value = std::max(max_value, last_proposals_[row_number % kRunLength]);
  }
  return max_value;
}

}  // namespace lockstep
