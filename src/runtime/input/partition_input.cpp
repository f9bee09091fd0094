#include "runtime/input/partition_input.h"

#include <algorithm>

#include "types/calendar.h"

namespace lockstep {
namespace {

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
      last_advance_time_(last_data_time_),
      judge_(table, buffer_, std::bind_front(&PartitionInput::OpenReader, this), scheduler, environment,
             [this] { NotifyChange(); }) {}

bool PartitionInput::IsCaughtUp() const {
  if (buffer_.suspect()) return judge_.IsCaughtUp();
  return last_status_ == ReadStatus::kCaughtUp && running_read_count_ == 0;
}

bool PartitionInput::WasIdleAtLastRead() const {
  return !table_.buffer_options.is_bounded && !buffer_.suspect() && last_status_ == ReadStatus::kCaughtUp &&
         table_.ExceedsIdleTimeout(scheduler_.GetTime() - last_data_time_);
}

bool PartitionInput::IsIdle() const { return WasIdleAtLastRead() && running_read_count_ == 0 && !is_readable_; }

int64_t PartitionInput::GetTrustedWatermark() const {
  const int64_t watermark = judge_.GetClaimedFrontier().watermark;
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
  scheduler_.Schedule(priority, [this, max_bytes, sequence = next_read_sequence_++](int worker_index) -> Task {
    if (!reader_) reader_ = OpenReader(start_, [this] { RefreshStatus(); });
    const ReadResult result = reader_->Read(max_bytes);
    if (result.status == ReadStatus::kFinished) reader_.reset();
    // Another worker may read on while this one decodes, so that one busy partition can use every thread.
    scheduler_.PostEvent([this, status = result.status, byte_count = result.unread_byte_count,
                          record_count = result.unread_record_count] { FinishRead(status, byte_count, record_count); });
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
  judge_.DecideSuspects(last_data_time_);
  NotifyChange();
}

void PartitionInput::ApplyCut(const OrderKey& cut, int64_t claimed_watermark, TableEpoch& epoch) {
  judge_.ApplyCut(cut, claimed_watermark);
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
  Task notify = [this, on_readable = std::move(on_readable)] { scheduler_.PostEvent(on_readable); };
  return table_.session->OpenPartition(GetPartitionIndex(buffer_.partition_id()), info_, position, std::move(notify));
}

void PartitionInput::NotifyChange() {
  if (std::exchange(last_watermark_, buffer_.watermark()) != buffer_.watermark()) {
    last_advance_time_ = scheduler_.GetTime();
  }
  on_change_();
}

}  // namespace lockstep
