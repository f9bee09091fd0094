#include "runtime/input/partition_buffer.h"

#include <algorithm>

namespace lockstep {
namespace {

std::span<const int64_t> GetPositions(const DecodedChunk& chunk) {
  if (chunk.rows.row_count == 0) return {};
  return {chunk.rows.order.positions->data<int64_t>(), chunk.rows.row_count};
}

}  // namespace

PartitionBuffer::PartitionBuffer(PartitionState state, Options options,
                                 std::span<const WatermarkOverride> replayed_overrides)
    : partition_id_(MakePartitionId(state.table_index, state.partition_index)),
      options_(options),
      state_(std::move(state)),
      replayed_overrides_(replayed_overrides),
      watermark_(state_.watermark),
      next_position_(state_.position),
      is_input_finished_(state_.is_finished) {
  if (!state_.is_finished) ReplayAdvances(next_position_);
  if (!state_.is_watermark_provisional) return;
  // The watermark before a consumed suspect is at most the cut's, so RejectSuspect does not need it.
  suspect_ =
      Suspect{.position = state_.position - 1, .watermark_before = kMinWatermark, .proposed_watermark = watermark_};
  suspect_resume_token_ = state_.resume_token;
  is_provisional_ = true;
}

void PartitionBuffer::AppendChunk(std::shared_ptr<DecodedChunk> chunk) {
  if (chunk->error) std::rethrow_exception(chunk->error);
  // A restored position can lie inside a record with several rows.
  const std::span<const int64_t> positions = GetPositions(*chunk);
  const size_t begin = std::ranges::lower_bound(positions, state_.position) - positions.begin();
  row_count_ += positions.size() - begin;
  byte_size_ += chunk->byte_size;
  chunks_.push_back({.chunk = std::move(chunk), .consumed_end = begin, .stamped_end = begin});
  StampRows();
}

void PartitionBuffer::AdvanceWatermark(int64_t watermark) {
  overrides_.push_back({{watermark_, partition_id_, next_position_},
                        {WatermarkOverride::Kind::kAdvance, partition_id_, next_position_, watermark}});
  watermark_ = watermark;
}

void PartitionBuffer::MarkFinished() {
  is_input_finished_ = true;
  StampRows();
}

// Applies the replayed advances up to `position`, before which every row is stamped.
void PartitionBuffer::ReplayAdvances(int64_t position) {
  for (; !replayed_overrides_.empty(); replayed_overrides_ = replayed_overrides_.subspan(1)) {
    const WatermarkOverride& entry = replayed_overrides_.front();
    const bool is_advance = entry.kind == WatermarkOverride::Kind::kAdvance;
    if (entry.position > position || (entry.position == position && !is_advance)) return;
    // One that raises nothing is still a step, before which the partition does not end.
    if (!is_advance || (entry.watermark <= watermark_ && entry.position < state_.position)) continue;
    next_position_ = std::max(next_position_, entry.position);
    AdvanceWatermark(std::max(entry.watermark, watermark_));
    last_row_key_ = overrides_.back().first;
  }
}

void PartitionBuffer::StampRows() {
  for (; !suspect_ && stamped_chunk_count_ < chunks_.size(); ++stamped_chunk_count_) {
    BufferedChunk& buffered = chunks_[stamped_chunk_count_];
    const std::span<const int64_t> positions = GetPositions(*buffered.chunk);
    while (buffered.stamped_end < positions.size()) {
      const int64_t position = positions[buffered.stamped_end];
      ReplayAdvances(position);
      const int64_t end_position = replayed_overrides_.empty() ? INT64_MAX : replayed_overrides_.front().position;
      if (end_position == position) {  // A replayed outlier.
        overrides_.push_back({{watermark_, partition_id_, position}, replayed_overrides_.front()});
        buffered.chunk->watermarks->mutable_data<int64_t>()[buffered.stamped_end] = kMinWatermark;
        replayed_overrides_ = replayed_overrides_.subspan(1);
        continue;
      }
      StampRowsBefore(buffered, std::ranges::lower_bound(positions, end_position) - positions.begin());
      if (suspect_) return;
    }
    ReplayAdvances(buffered.chunk->end_position);
    next_position_ = std::max(next_position_, buffered.chunk->end_position);
  }
  if (IsFullyStamped() && !state_.is_finished) ReplayAdvances(INT64_MAX);
}

// Stops at a suspect.
void PartitionBuffer::StampRowsBefore(BufferedChunk& buffered, size_t end) {
  const int64_t threshold_ms = options_.outlier_threshold_ms;
  const std::span<const int64_t> positions = GetPositions(*buffered.chunk);
  int64_t* values = buffered.chunk->watermarks->mutable_data<int64_t>();
  int64_t watermark = watermark_;
  size_t row = buffered.stamped_end;
  for (; row < end; ++row) {
    const int64_t raised = std::max(watermark, values[row]);
    if (static_cast<uint64_t>(raised) - watermark > static_cast<uint64_t>(threshold_ms) && threshold_ms != 0) break;
    values[row] = std::exchange(watermark, raised);
  }
  if (row != buffered.stamped_end) {
    last_row_key_ = GetKey(buffered, row - 1);
    next_row_number_ += static_cast<int64_t>(row - std::exchange(buffered.stamped_end, row));
    buffered.watermark_after = watermark_ = watermark;
  }
  if (row == end) return;
  suspect_ = Suspect{next_row_number_, positions[row], watermark_, values[row]};
  suspect_resume_token_ = buffered.chunk->resume_token;
  next_position_ = positions[row];
}

ReadPosition PartitionBuffer::GetLookaheadPosition() const {
  return {suspect_resume_token_, GetOffset(suspect_->position)};
}

void PartitionBuffer::StampSuspect(int64_t watermark_after) {
  BufferedChunk& buffered = chunks_[stamped_chunk_count_];
  buffered.chunk->watermarks->mutable_data<int64_t>()[buffered.stamped_end] = watermark_;
  last_row_key_ = GetKey(buffered, buffered.stamped_end++);
  buffered.watermark_after = watermark_ = watermark_after;
  next_position_ = suspect_->position + 1;
  ++next_row_number_;
}

void PartitionBuffer::AcceptProvisionally() {
  StampSuspect(suspect_->proposed_watermark);
  is_provisional_ = true;
}

void PartitionBuffer::AcceptSuspect() {
  if (!is_provisional_) StampSuspect(suspect_->proposed_watermark);
  suspect_.reset();
  is_provisional_ = false;
  StampRows();
}

void PartitionBuffer::RejectSuspect(const OrderKey& cut, int64_t table_watermark) {
  const Suspect suspect = *suspect_;
  if (!is_provisional_) StampSuspect(suspect.watermark_before);
  watermark_ = suspect.watermark_before;
  if (stamped_chunk_count_ < chunks_.size()) chunks_[stamped_chunk_count_].watermark_after = watermark_;
  // Both overrides have the suspect's key, so that no checkpoint has only the first.
  const OrderKey key{watermark_, partition_id_, suspect.position};
  overrides_.push_back(
      {key, {WatermarkOverride::Kind::kOutlier, partition_id_, suspect.position, suspect.proposed_watermark}});
  // While the watermark was provisional, the job may have passed the one that it returns to.
  if (OrderKey{watermark_, partition_id_, next_position_} < cut || table_watermark > watermark_) {
    AdvanceWatermark(std::max(GetWatermarkAbove(cut.watermark), table_watermark));
    overrides_.back().first = key;
  }
  suspect_.reset();
  is_provisional_ = false;
  StampRows();
}

OrderKey PartitionBuffer::GetFrontier() const {
  if (IsFullyStamped()) return kLastOrderKey;
  if (options_.reports_watermark_changes && options_.is_bounded && !suspect_) {
    // A partition's end is reported with its last row, or before any row if it is empty, so both wait for the next
    // read.
    if (last_row_key_) return *last_row_key_;
    if (state_.row_count == 0) return kFirstOrderKey;
  }
  return {watermark_, partition_id_, next_position_};
}

bool PartitionBuffer::NeedsCut() const {
  if (chunks_.empty()) return suspect_ || is_input_finished_ != state_.is_finished;
  return suspect_ || chunks_.front().consumed_end == chunks_.front().stamped_end;
}

OrderKey PartitionBuffer::GetHead() const {
  OrderKey head = GetFrontier();
  if (!overrides_.empty()) head = std::min(head, overrides_.front().first);
  for (const BufferedChunk& buffered : chunks_) {
    if (buffered.consumed_end == buffered.stamped_end) continue;
    if (!buffered.head) buffered.head = GetKey(buffered, buffered.consumed_end);
    return std::min(head, *buffered.head);
  }
  return head;
}

OrderKey PartitionBuffer::GetKey(const BufferedChunk& buffered, size_t row) const {
  return {buffered.chunk->watermarks->data<int64_t>()[row], partition_id_, GetPositions(*buffered.chunk)[row]};
}

size_t PartitionBuffer::FindEnd(const BufferedChunk& buffered, const OrderKey& cut) const {
  size_t begin = buffered.consumed_end;
  size_t end = buffered.stamped_end;
  if (buffered.watermark_after < cut.watermark) return end;
  const int64_t* watermarks = buffered.chunk->watermarks->data<int64_t>();
  while (begin < end) {
    const size_t middle = (begin + end) / 2;
    if (watermarks[middle] < cut.watermark || (watermarks[middle] == cut.watermark && GetKey(buffered, middle) < cut)) {
      begin = middle + 1;
    } else {
      end = middle;
    }
  }
  return begin;
}

size_t PartitionBuffer::CountRowsBelow(const OrderKey& cut) const {
  size_t row_count = 0;
  for (const BufferedChunk& buffered : chunks_) {
    const size_t end = FindEnd(buffered, cut);
    row_count += end - buffered.consumed_end;
    if (end < buffered.chunk->rows.row_count) break;
  }
  return row_count;
}

OrderKey PartitionBuffer::GetRowKey(size_t row_index) const {
  for (const BufferedChunk& buffered : chunks_) {
    const size_t row_count = buffered.stamped_end - buffered.consumed_end;
    if (row_index < row_count) return GetKey(buffered, buffered.consumed_end + row_index);
    row_index -= row_count;
  }
  return GetFrontier();
}

void PartitionBuffer::Consume(const OrderKey& cut, TableEpoch& epoch) {
  for (; !chunks_.empty(); chunks_.pop_front(), --stamped_chunk_count_) {
    BufferedChunk& buffered = chunks_.front();
    ConsumeRows(buffered, FindEnd(buffered, cut), epoch);
    if (stamped_chunk_count_ == 0 || buffered.consumed_end < buffered.stamped_end) break;
    ConsumePositions(buffered, buffered.chunk->end_position, epoch);
    byte_size_ -= buffered.chunk->byte_size;
  }
  for (; !overrides_.empty() && overrides_.front().first < cut; overrides_.pop_front()) {
    const auto& [key, watermark_override] = overrides_.front();
    epoch.overrides.push_back(watermark_override);
    if (watermark_override.kind == WatermarkOverride::Kind::kOutlier) ++state_.outlier_count;
    if (!options_.reports_watermark_changes) continue;
    // An outlier takes back the change that it made while it was provisional.
    const bool is_outlier = watermark_override.kind == WatermarkOverride::Kind::kOutlier;
    // An advance that raises nothing can have the key of the next row, whose change must stand.
    if (!is_outlier && watermark_override.watermark == key.watermark) continue;
    epoch.watermark_changes.push_back({key, partition_id_, is_outlier ? key.watermark : watermark_override.watermark});
  }
  if (state_.is_finished || !IsFullyStamped() || !IsEmpty()) return;
  state_.is_finished = true;
  if (options_.reports_watermark_changes) {
    const OrderKey cause = last_row_key_.value_or(OrderKey{kMinWatermark, -1, partition_id_});
    epoch.watermark_changes.push_back({cause, partition_id_, kMaxWatermark});
  }
}

void PartitionBuffer::ConsumeRows(BufferedChunk& buffered, size_t end, TableEpoch& epoch) {
  const size_t begin = std::exchange(buffered.consumed_end, end);
  if (begin == end) return;
  buffered.head.reset();
  epoch.slices.push_back({buffered.chunk, partition_id_, begin, end});
  row_count_ -= end - begin;
  state_.row_count += end - begin;
  ConsumePositions(buffered, GetPositions(*buffered.chunk)[end - 1] + 1, epoch);
  if (!options_.reports_watermark_changes) return;
  const int64_t* watermarks = buffered.chunk->watermarks->data<int64_t>();
  for (size_t row = begin; row < end; ++row) {
    const int64_t after = GetWatermarkAfter(buffered, row);
    if (after != watermarks[row]) epoch.watermark_changes.push_back({GetKey(buffered, row), partition_id_, after});
  }
}

// Returns the watermark after a stamped row and before any override that follows it.
int64_t PartitionBuffer::GetWatermarkAfter(const BufferedChunk& buffered, size_t row) const {
  if (row + 1 == buffered.stamped_end) return buffered.watermark_after;
  const int64_t watermark = buffered.chunk->watermarks->data<int64_t>()[row + 1];
  if (overrides_.empty()) return watermark;
  const auto next =
      std::ranges::upper_bound(overrides_, GetKey(buffered, row), {}, &std::pair<OrderKey, WatermarkOverride>::first);
  return next == overrides_.end() ? watermark : std::min(watermark, next->first.watermark);
}

void PartitionBuffer::ConsumePositions(BufferedChunk& buffered, int64_t end_position, TableEpoch& epoch) {
  const std::vector<MalformedRecord>& records = buffered.chunk->malformed_records;
  for (size_t& index = buffered.reported_malformed_count;
       index < records.size() && MakePosition(records[index].offset) < end_position; ++index) {
    epoch.malformed_records.emplace_back(partition_id_, records[index]);
    state_.CountDroppedRecord(records[index]);
  }
  state_.position = std::max(state_.position, end_position);
  state_.resume_token = buffered.chunk->resume_token;
}

PartitionState PartitionBuffer::GetState() const {
  PartitionState state = state_;
  state.watermark = std::min(GetHead().watermark, watermark_);
  state.is_watermark_provisional = is_provisional_ && state.position > suspect_->position;
  return state;
}

}  // namespace lockstep
