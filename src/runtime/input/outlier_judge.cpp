#include "runtime/input/outlier_judge.h"

#include "types/calendar.h"

namespace lockstep {

OutlierJudge::OutlierJudge(const TableReading& table, PartitionBuffer& buffer, ReaderOpener open_reader,
                           TaskScheduler& scheduler, Environment& environment, Task on_change)
    : table_(table),
      buffer_(buffer),
      open_reader_(std::move(open_reader)),
      scheduler_(scheduler),
      environment_(environment),
      on_change_(std::move(on_change)),
      support_(buffer.is_provisional() ? Support::kMissing : Support::kSufficient),
      last_data_time_(scheduler.GetTime()) {}

OrderKey OutlierJudge::GetClaimedFrontier() const {
  // Before `last_cut`, an attempt must claim the restored watermark, or no cut would come to reject it.
  return support_ == Support::kOpposed && table_.last_cut ? kFirstOrderKey : buffer_.GetFrontier();
}

OrderKey OutlierJudge::GetFrontier() const {
  if (support_ == Support::kSufficient) return GetClaimedFrontier();
  const Suspect& suspect = *buffer_.suspect();
  const OrderKey after_suspect{suspect.watermark_before, buffer_.partition_id(), suspect.position + 1};
  return std::min(GetClaimedFrontier(), std::max(after_suspect, OrderKey{confirmed_watermark_, kMaxWatermark, 0}));
}

void OutlierJudge::DecideSuspects(Duration last_data_time) {
  last_data_time_ = last_data_time;
  DecideSuspects();
}

void OutlierJudge::DecideSuspects() {
  support_ = Support::kSufficient;
  while (buffer_.suspect()) {
    const std::optional<Verdict> verdict = JudgeSuspect();
    if (verdict == Verdict::kAccepted) {
      buffer_.AcceptSuspect();
    } else if (buffer_.is_provisional()) {
      // A cut above the old watermark may be outstanding, so only ApplyCut can reject the suspect.
      support_ = AssessSupport(verdict);
      return;
    } else if (verdict == Verdict::kOutlier) {
      buffer_.RejectSuspect(kFirstOrderKey, kMinWatermark);
    } else if (verdict == Verdict::kUnopposed) {
      buffer_.AcceptProvisionally();
    } else {
      return;
    }
  }
  // A lookahead that is still ahead stays, so that a sparse partition is scanned once and not once for each suspect.
  if (lookahead_ && (buffer_.IsFullyStamped() || lookahead_->last_row_number() < buffer_.next_row_number())) {
    CloseLookahead();
  }
  std::erase_if(closing_lookaheads_, [](const auto& lookahead) { return lookahead->is_closed(); });
}

// Returns nothing while rows that exist already could change the verdict.
std::optional<Verdict> OutlierJudge::JudgeSuspect() {
  const Suspect& suspect = *buffer_.suspect();
  if (IsAheadOfWallClock(suspect.proposed_watermark)) return Verdict::kOutlier;
  if (lookahead_ && lookahead_->last_row_number() < suspect.row_number) CloseLookahead();
  if (!lookahead_) {
    lookahead_ = std::make_unique<Lookahead>(table_, buffer_, open_reader_, scheduler_, [this] { HandleScan(); });
  }
  const Verdict verdict = lookahead_->Judge(suspect);
  if (verdict == Verdict::kAccepted || verdict == Verdict::kOutlier) return verdict;
  if (table_.has_deterministic_outliers) return {};
  if (verdict == Verdict::kUnopposed) return lookahead_->is_caught_up() ? std::optional(verdict) : std::nullopt;
  // An idle partition must not hold the cut. Rejecting the suspect makes no record late, and accepting it might.
  const bool is_idle =
      lookahead_->is_caught_up() && table_.ExceedsIdleTimeout(scheduler_.GetTime() - lookahead_->last_row_time());
  return is_idle ? Verdict::kOutlier : verdict;
}

OutlierJudge::Support OutlierJudge::AssessSupport(std::optional<Verdict> verdict) const {
  if (verdict == Verdict::kOutlier || verdict == Verdict::kContested) return Support::kOpposed;
  const bool has_later_rows = lookahead_->last_row_number() > buffer_.suspect()->row_number;
  const bool is_idle = table_.ExceedsIdleTimeout(scheduler_.GetTime() - last_data_time_);
  return has_later_rows || is_idle ? Support::kSufficient : Support::kMissing;
}

// The cut stands for the other partitions: the rule does not apply if they are all ahead of the wall clock too.
bool OutlierJudge::IsAheadOfWallClock(int64_t watermark) const {
  const int64_t cut_watermark = table_.last_cut.value_or(kFirstOrderKey).watermark;
  if (table_.has_deterministic_outliers || cut_watermark == kMinWatermark) return false;
  const int64_t wall_time_ms = environment_.GetWallTimeMs();
  return !ExceedsBy(cut_watermark, wall_time_ms, kMillisPerMinute) &&
         ExceedsBy(watermark, std::max(wall_time_ms, cut_watermark), kMillisPerMinute);
}

void OutlierJudge::HandleScan() {
  if (pending_confirmation_ && lookahead_->WasCaughtUpAt(pending_confirmation_->time)) {
    ConfirmWatermark(std::exchange(pending_confirmation_, std::nullopt)->watermark);
  }
  DecideSuspects();
  on_change_();
}

void OutlierJudge::CloseLookahead() {
  lookahead_->Close();
  closing_lookaheads_.push_back(std::move(lookahead_));
}

void OutlierJudge::ApplyCut(const OrderKey& cut, int64_t claimed_watermark) {
  if (buffer_.is_provisional()) {
    const int64_t raised = buffer_.suspect()->proposed_watermark;
    if (table_.last_cut && cut.watermark < raised && JudgeSuspect() == Verdict::kOutlier) {
      buffer_.RejectSuspect(cut, table_.watermark);
    } else if (!ExceedsBy(raised, std::max(cut.watermark, claimed_watermark),
                          table_.buffer_options.outlier_threshold_ms)) {
      buffer_.AcceptSuspect();  // Every other partition has come within the threshold.
    } else if (support_ != Support::kSufficient && claimed_watermark > confirmed_watermark_ && lookahead_) {
      if (!pending_confirmation_) pending_confirmation_ = {claimed_watermark, scheduler_.GetTime()};
      lookahead_->RefreshStatus();
    }
  }
  DecideSuspects();
}

}  // namespace lockstep
