#include "runtime/input/partition_input.h"

#include <algorithm>

#include "types/calendar.h"

namespace lockstep {
namespace {

// How old the broker's word behind ReadStatus::kCaughtUp can be.
constexpr Duration kMaxCaughtUpAge = std::chrono::seconds(1);
constexpr size_t kLookaheadReadSize = 128 << 10;

std::span<const WatermarkOverride> FindReplayedOverrides(const TableReading& table, const PartitionState& state) {
  const int64_t partition_id = MakePartitionId(state.table_index, state.partition_index);
  if (table.replayed_overrides == nullptr || !table.replayed_overrides->contains(partition_id)) return {};
  return table.replayed_overrides->at(partition_id);
}

}  // namespace

PartitionInput::PartitionInput(TableReading& table, PartitionInfo info, const PartitionState& state,
                               TaskScheduler& scheduler, Environment& environment, Task on_change)
    : table_(table),
      info_(std::move(info)),
      start_{state.resume_token, GetOffset(state.position)},
      scheduler_(scheduler),
      environment_(environment),
      on_change_(std::move(on_change)),
      buffer_(state, table.buffer_options, FindReplayedOverrides(table, state)),
      last_status_(state.is_finished ? ReadStatus::kFinished : ReadStatus::kPending),
      last_data_time_(scheduler.GetTime()),
      last_advance_time_(last_data_time_) {}

OrderKey PartitionInput::GetClaimedFrontier() const { return is_in_doubt_ ? kFirstOrderKey : buffer_.GetFrontier(); }

OrderKey PartitionInput::GetFrontier() const {
  if (!needs_confirmation_) return GetClaimedFrontier();
  const OrderKey after_suspect{buffer_.suspect()->watermark_before, buffer_.partition_id(),
                               buffer_.suspect()->position + 1};
  return std::min(GetClaimedFrontier(), std::max(after_suspect, OrderKey{confirmed_watermark_, kMaxWatermark, 0}));
}

bool PartitionInput::IsCaughtUp() const {
  if (buffer_.suspect()) return buffer_.is_provisional() || (lookahead_ && lookahead_->is_caught_up);
  return last_status_ == ReadStatus::kCaughtUp && running_read_count_ == 0;
}

bool PartitionInput::WasIdleAtLastRead() const {
  return !table_.buffer_options.is_bounded && !buffer_.suspect() && last_status_ == ReadStatus::kCaughtUp &&
         HasTimedOut(last_data_time_);
}

bool PartitionInput::IsIdle() const { return WasIdleAtLastRead() && running_read_count_ == 0 && !is_readable_; }

int64_t PartitionInput::GetTrustedWatermark() const {
  const int64_t watermark = GetClaimedFrontier().watermark;
  return buffer_.is_provisional() ? std::min(watermark, environment_.GetWallTimeMs()) : watermark;
}

std::optional<int64_t> PartitionInput::GetReadPriority() const {
  if (!is_readable_ || is_deferred_ || is_reader_busy_ || last_status_ == ReadStatus::kFinished || buffer_.suspect())
    return {};
  if (running_read_count_ == 0) return buffer_.watermark();
  return EstimateWatermark(running_read_count_);
}

std::optional<int64_t> PartitionInput::EstimateWatermark(int read_count) const {
  if (running_read_count_ == 0 || !last_chunk_duration_ms_) return {};
  return buffer_.watermark() + read_count * *last_chunk_duration_ms_;
}

void PartitionInput::StartRead(size_t max_bytes, uint64_t priority) {
  is_readable_ = false;
  is_reader_busy_ = true;
  ++running_read_count_;
  scheduler_.Schedule(priority, [this, max_bytes](int worker_index) -> Task {
    if (!reader_) reader_ = OpenReader(start_, [this] { is_readable_ = true; });
    const ReadResult result = reader_->Read(max_bytes);
    if (result.status == ReadStatus::kFinished) reader_.reset();
    // Another worker may read on while this one decodes, so that one busy partition can use every thread.
    uint64_t sequence = 0;
    scheduler_.HandleEvent([&] {
      sequence = next_read_sequence_++;
      FinishRead(result.status, result.unread_byte_count, result.unread_record_count);
    });
    std::shared_ptr<DecodedChunk> chunk;
    if (result.chunk) chunk = std::make_shared<DecodedChunk>(table_.row_decoder->Decode(*result.chunk, worker_index));
    return [this, sequence, chunk = std::move(chunk)] { AppendChunk(sequence, chunk); };
  });
}

void PartitionInput::FinishRead(ReadStatus status, int64_t unread_byte_count, int64_t unread_record_count) {
  is_reader_busy_ = false;
  is_readable_ |= status == ReadStatus::kData;
  is_deferred_ = status == ReadStatus::kCaughtUp;
  last_status_ = status;
  unread_byte_count_ = unread_byte_count;
  unread_record_count_ = unread_record_count;
  NotifyChange();
}

void PartitionInput::AppendChunk(uint64_t sequence, std::shared_ptr<DecodedChunk> chunk) {
  early_chunks_.emplace(sequence, std::move(chunk));
  while (auto entry = early_chunks_.extract(next_append_sequence_)) {
    ++next_append_sequence_;
    --running_read_count_;
    if (!entry.mapped()) continue;
    input_byte_count_ += entry.mapped()->input_byte_count;
    last_chunk_row_count_ = entry.mapped()->rows.row_count;
    if (entry.mapped()->input_byte_count != 0) last_data_time_ = scheduler_.GetTime();
    const int64_t old_watermark = buffer_.watermark();
    buffer_.AppendChunk(std::move(entry.mapped()));
    if (old_watermark != kMinWatermark || buffer_.watermark() == kMinWatermark) {
      last_chunk_duration_ms_ = std::min(buffer_.watermark() - old_watermark, kMillisPerDay);
    }
  }
  if (last_status_ == ReadStatus::kFinished && running_read_count_ == 0) buffer_.MarkFinished();
  DecideSuspects();
  NotifyChange();
}

void PartitionInput::DecideSuspects() {
  is_in_doubt_ = false;
  needs_confirmation_ = false;
  while (buffer_.suspect()) {
    const std::optional<Verdict> verdict = JudgeSuspect();
    if (verdict == Verdict::kAccepted) {
      buffer_.AcceptSuspect();
    } else if (buffer_.is_provisional()) {
      // A cut above the old watermark may be outstanding, so only ApplyCut can reject the suspect.
      const bool is_opposed = verdict == Verdict::kOutlier || verdict == Verdict::kContested;
      const bool has_later_rows = lookahead_ && lookahead_->evidence.last_row_number() > buffer_.suspect()->row_number;
      is_in_doubt_ = table_.last_cut && is_opposed;
      needs_confirmation_ = is_opposed || (!has_later_rows && !HasTimedOut(last_data_time_));
      return;
    } else if (verdict == Verdict::kOutlier) {
      buffer_.RejectSuspect(kFirstOrderKey);
    } else if (verdict != Verdict::kUnopposed) {
      return;
    } else if (table_.buffer_options.reports_watermark_changes) {
      // A serial operator acts on a watermark change at once, so it cannot be taken back.
      buffer_.AcceptSuspect();
    } else {
      buffer_.AcceptProvisionally();
    }
  }
  // A lookahead that is still ahead stays, so that a sparse partition is scanned once and not once for each suspect.
  if (lookahead_ && (buffer_.IsFullyStamped() || lookahead_->evidence.last_row_number() < buffer_.next_row_number())) {
    ReleaseLookahead();
  }
}

std::optional<Verdict> PartitionInput::JudgeSuspect() {
  const Suspect& suspect = *buffer_.suspect();
  if (IsAheadOfWallClock(suspect.proposed_watermark)) return Verdict::kOutlier;
  if (lookahead_ && lookahead_->evidence.last_row_number() < suspect.row_number) ReleaseLookahead();
  if (!lookahead_) {
    lookahead_ = std::make_shared<Lookahead>(
        Lookahead{.evidence = OutlierEvidence(suspect, table_.buffer_options.outlier_threshold_ms),
                  .start = buffer_.GetLookaheadPosition(),
                  .first_position = suspect.position + 1,
                  .last_row_time = scheduler_.GetTime()});
  }
  const Verdict verdict = lookahead_->evidence.Judge(suspect);
  if (verdict == Verdict::kAccepted || verdict == Verdict::kOutlier) return verdict;
  if (lookahead_->is_readable && !lookahead_->is_running) StartLookahead();
  if (table_.has_deterministic_outliers) return {};
  if (verdict == Verdict::kUnopposed) return lookahead_->is_caught_up ? std::optional(verdict) : std::nullopt;
  // An idle partition must not hold the cut. Rejecting the suspect makes no record late, and accepting it might.
  return lookahead_->is_caught_up && HasTimedOut(lookahead_->last_row_time) ? Verdict::kOutlier : verdict;
}

bool PartitionInput::HasTimedOut(Duration last_row_time) const {
  const std::chrono::milliseconds timeout(table_.watermark_options.idle_timeout_ms);
  return timeout.count() != 0 && scheduler_.GetTime() - last_row_time >= timeout;
}

// The cut stands for the other partitions: the rule does not apply if they are all ahead of the wall clock too.
bool PartitionInput::IsAheadOfWallClock(int64_t watermark) const {
  const int64_t cut_watermark = table_.last_cut.value_or(kFirstOrderKey).watermark;
  if (table_.has_deterministic_outliers || cut_watermark == kMinWatermark) return false;
  const int64_t wall_time_ms = environment_.GetWallTimeMs();
  return !ExceedsBy(cut_watermark, wall_time_ms, kMillisPerMinute) &&
         ExceedsBy(watermark, std::max(wall_time_ms, cut_watermark), kMillisPerMinute);
}

void PartitionInput::StartLookahead() {
  const int64_t missing_row_count =
      buffer_.suspect()->row_number + OutlierEvidence::kLookaheadRowCount - lookahead_->evidence.last_row_number();
  lookahead_->is_readable = false;
  lookahead_->is_running = true;
  scheduler_.Schedule(0,
                      [this, lookahead = lookahead_.get(), missing_row_count,
                       start_time = scheduler_.GetTime()](int worker_index) -> Task {
                        if (!lookahead->reader) {
                          lookahead->reader = OpenReader(lookahead->start, [this, lookahead] {
                            lookahead->is_readable = true;
                            DecideSuspects();
                          });
                        }
                        std::vector<int64_t> proposals;
                        const ReadStatus status = ScanLookahead(*lookahead, missing_row_count, worker_index, proposals);
                        return [this, lookahead, start_time, status, proposals = std::move(proposals)] {
                          lookahead->is_running = false;
                          lookahead->is_readable |= status == ReadStatus::kData;
                          lookahead->is_caught_up = status == ReadStatus::kCaughtUp;
                          if (lookahead != lookahead_.get()) return CloseLookaheads();
                          if (!proposals.empty()) lookahead->last_row_time = scheduler_.GetTime();
                          lookahead->evidence.AddRows(proposals);
                          if (status == ReadStatus::kFinished) lookahead->evidence.MarkFinished();
                          if (lookahead->is_caught_up && proposals.empty() && pending_confirmation_ &&
                              start_time - pending_confirmation_->second >= kMaxCaughtUpAge) {
                            ConfirmWatermark(std::exchange(pending_confirmation_, std::nullopt)->first);
                          }
                          DecideSuspects();
                          NotifyChange();
                        };
                      });
}

ReadStatus PartitionInput::ScanLookahead(Lookahead& lookahead, int64_t row_count, int worker_index,
                                         std::vector<int64_t>& proposals) {
  while (static_cast<int64_t>(proposals.size()) < row_count) {
    const ReadResult result = lookahead.reader->Read(kLookaheadReadSize);
    if (result.status != ReadStatus::kData) return result.status;
    const DecodedChunk chunk = table_.lookahead_decoder->Decode(*result.chunk, worker_index);
    if (chunk.error) {
      // The full decoder names the first malformed record, which the scan may have passed.
      const std::exception_ptr first_error = table_.row_decoder->Decode(*result.chunk, worker_index).error;
      std::rethrow_exception(first_error ? first_error : chunk.error);
    }
    for (size_t row = 0; row < chunk.rows.row_count; ++row) {
      if (chunk.rows.order.positions->data<int64_t>()[row] >= lookahead.first_position) {
        proposals.push_back(chunk.watermarks->data<int64_t>()[row]);
      }
    }
  }
  return ReadStatus::kData;
}

void PartitionInput::ReleaseLookahead() {
  released_lookaheads_.push_back(std::move(lookahead_));
  CloseLookaheads();
}

// Closing a reader can wait for its callback, which needs the mutex, so a task does it.
void PartitionInput::CloseLookaheads() {
  for (std::shared_ptr<Lookahead>& lookahead : released_lookaheads_) {
    if (lookahead->is_running) continue;
    scheduler_.Schedule(0, [lookahead = std::move(lookahead)](int /*worker_index*/) -> Task {
      lookahead->reader.reset();
      return [] {};
    });
  }
  std::erase(released_lookaheads_, nullptr);
}

void PartitionInput::ApplyCut(const OrderKey& cut, int64_t claimed_watermark, TableEpoch& epoch) {
  if (buffer_.is_provisional()) {
    const int64_t raised = buffer_.suspect()->proposed_watermark;
    if (cut.watermark < raised && JudgeSuspect() == Verdict::kOutlier) {
      buffer_.RejectSuspect(cut);
    } else if (!ExceedsBy(raised, std::max(cut.watermark, claimed_watermark),
                          table_.buffer_options.outlier_threshold_ms)) {
      buffer_.AcceptSuspect();  // Every other partition has come within the threshold.
    } else if (needs_confirmation_ && claimed_watermark > confirmed_watermark_ && lookahead_) {
      if (!pending_confirmation_) pending_confirmation_.emplace(claimed_watermark, scheduler_.GetTime());
      lookahead_->is_readable = true;
    }
  }
  DecideSuspects();
  buffer_.Consume(cut, epoch);
  NotifyChange();
}

void PartitionInput::AdvanceWatermark(int64_t watermark) {
  if (watermark <= buffer_.watermark()) return;
  buffer_.AdvanceWatermark(watermark);
  NotifyChange();
}

void PartitionInput::ResumeReading() {
  if (std::exchange(is_deferred_, false) && is_readable_) NotifyChange();
}

void PartitionInput::RefreshStatus() {
  is_readable_ = true;
  NotifyChange();
}

std::unique_ptr<PartitionReader> PartitionInput::OpenReader(const ReadPosition& position, Task on_readable) {
  return table_.session->OpenPartition(GetPartitionIndex(buffer_.partition_id()), info_, position,
                                       [this, on_readable = std::move(on_readable)] {
                                         scheduler_.HandleEvent([&] {
                                           on_readable();
                                           NotifyChange();
                                         });
                                       });
}

void PartitionInput::NotifyChange() {
  if (std::exchange(last_watermark_, buffer_.watermark()) != buffer_.watermark()) {
    last_advance_time_ = scheduler_.GetTime();
  }
  on_change_();
}

}  // namespace lockstep
