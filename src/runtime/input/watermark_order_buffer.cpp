#include "runtime/input/watermark_order_buffer.h"

#include <algorithm>

namespace lockstep {
namespace {

constexpr int64_t kRefutingRowCount = 8;

bool IsCandidate(int64_t watermark, int64_t proposal, int64_t threshold_ms) {
  return threshold_ms != 0 &&
         static_cast<uint64_t>(std::max(watermark, proposal)) - watermark > static_cast<uint64_t>(threshold_ms);
}

}  // namespace

void WatermarkOrderBuffer::PrepareChunk(DecodedChunk& chunk, int64_t outlier_threshold_ms) {
  if (chunk.error) return;
  auto column = std::make_shared<Column>(DataType{TypeKind::kBigInt}, chunk.rows.row_count);
  int64_t* watermarks = chunk.row_watermarks = column->mutable_data<int64_t>();
  const int64_t* proposals = chunk.watermarks->data<int64_t>();
  int64_t watermark = kMinWatermark;
  for (size_t row = 0, row_count = chunk.rows.row_count; row < row_count; ++row) {
    if (IsCandidate(watermark, proposals[row], outlier_threshold_ms)) chunk.candidate_row_end = row + 1;
    watermarks[row] = std::exchange(watermark, std::max(watermark, proposals[row]));
  }
  chunk.byte_size += 2 * chunk.rows.row_count * sizeof(int64_t);
  chunk.rows.order.watermarks = std::move(column);
}

WatermarkOrderBuffer::WatermarkOrderBuffer(PartitionState state, Options options,
                                           std::span<const WatermarkOverride> replayed_overrides)
    : PartitionBuffer(std::move(state)),
      options_(options),
      replayed_overrides_(replayed_overrides),
      next_position_(state_.position),
      is_input_finished_(state_.is_finished) {
  if (!state_.is_finished) ReplayAdvances(next_position_);
}

void WatermarkOrderBuffer::AddChunk(std::shared_ptr<DecodedChunk> chunk, size_t first_row) {
  chunks_.push_back({.chunk = std::move(chunk), .consumed_end = first_row, .ordered_end = first_row});
  AssignOrderKeys();
}

void WatermarkOrderBuffer::AdvanceWatermark(int64_t watermark) {
  LOCKSTEP_CHECK(!candidate_, "partition id {} advances to {} behind an outlier candidate", partition_id_, watermark);
  overrides_.push_back({{watermark_, partition_id_, next_position_},
                        {WatermarkOverride::Kind::kAdvance, partition_id_, next_position_, watermark}});
  last_key_ = overrides_.back().first;
  watermark_ = watermark;
}

void WatermarkOrderBuffer::MarkFinished() {
  // Cuts do not wait for the end of an unbounded partition, such as one of a deleted topic, so they may have passed its
  // last row. An advance that raises nothing gives the end an order key at the frontier, which a replay also uses.
  if (!is_input_finished_ && !options_.is_bounded && options_.reports_watermark_changes && !candidate_) {
    AdvanceWatermark(watermark_);
  }
  is_input_finished_ = true;
  AssignOrderKeys();
}

// Applies the replayed advances up to `position`, before which every row has its order key.
void WatermarkOrderBuffer::ReplayAdvances(int64_t position) {
  for (; !replayed_overrides_.empty(); replayed_overrides_ = replayed_overrides_.subspan(1)) {
    const WatermarkOverride& entry = replayed_overrides_.front();
    const bool is_advance = entry.kind == WatermarkOverride::Kind::kAdvance;
    if (entry.position > position || (entry.position == position && !is_advance)) return;
    // One that raises nothing is still a step, before which the partition does not end.
    if (!is_advance || (entry.watermark <= watermark_ && entry.position < state_.position)) continue;
    next_position_ = std::max(next_position_, entry.position);
    AdvanceWatermark(std::max(entry.watermark, watermark_));
  }
}

void WatermarkOrderBuffer::AssignOrderKeys() {
  for (; !candidate_ && ordered_chunk_count_ < chunks_.size(); ++ordered_chunk_count_) {
    BufferedChunk& buffered = chunks_[ordered_chunk_count_];
    const std::span<const int64_t> positions = buffered.chunk->GetPositions();
    while (buffered.ordered_end < positions.size()) {
      const int64_t position = positions[buffered.ordered_end];
      ReplayAdvances(position);
      const int64_t end_position = replayed_overrides_.empty() ? INT64_MAX : replayed_overrides_.front().position;
      if (end_position == position) {  // A replayed outlier.
        overrides_.push_back({{watermark_, partition_id_, position}, replayed_overrides_.front()});
        buffered.chunk->watermarks->mutable_data<int64_t>()[buffered.ordered_end] = kMinWatermark;
        replayed_overrides_ = replayed_overrides_.subspan(1);
        continue;
      }
      AssignOrderKeysBefore(buffered, std::ranges::lower_bound(positions, end_position) - positions.begin());
      if (candidate_) return;
    }
    ReplayAdvances(buffered.chunk->end_position);
    next_position_ = std::max(next_position_, buffered.chunk->end_position);
  }
  if (IsFullyOrdered() && !state_.is_finished) ReplayAdvances(INT64_MAX);
}

// Stops at a candidate.
void WatermarkOrderBuffer::AssignOrderKeysBefore(BufferedChunk& buffered, size_t end) {
  const std::span<const int64_t> positions = buffered.chunk->GetPositions();
  const DecodedChunk& chunk = *buffered.chunk;
  const int64_t* proposals = chunk.watermarks->data<int64_t>();
  int64_t watermark = watermark_;
  size_t row = buffered.ordered_end;
  while (row < end && !IsCandidate(watermark, proposals[row], options_.outlier_threshold_ms)) {
    chunk.row_watermarks[row] = std::exchange(watermark, std::max(watermark, proposals[row]));
    ++row;
    if (row == end || row < chunk.candidate_row_end || chunk.row_watermarks[row] != watermark) continue;
    // The remaining rows have the watermarks that PrepareChunk gave them.
    watermark = std::max(chunk.row_watermarks[end - 1], proposals[end - 1]);
    row = end;
  }
  if (row != buffered.ordered_end) {
    last_key_ = GetKey(buffered, row - 1);
    const size_t row_count = row - std::exchange(buffered.ordered_end, row);
    ordered_row_count_ += row_count;
    buffered.watermark_after = watermark_ = watermark;
    CountRefutingRows(static_cast<int64_t>(row_count), watermark);
  }
  if (row == end) return;
  candidate_ = OutlierCandidate{next_row_number(), positions[row], watermark_, proposals[row]};
  next_position_ = positions[row];
}

ReadPosition WatermarkOrderBuffer::GetLookaheadPosition() const {
  // The state takes the token of a chunk that is consumed in part.
  const std::string& token = chunks_[ordered_chunk_count_].chunk->resume_token;
  return {token.empty() ? state_.resume_token : token, GetOffset(candidate_->position)};
}

OutlierCandidate WatermarkOrderBuffer::AssignCandidateKey(bool raises_watermark) {
  const OutlierCandidate candidate = *std::exchange(candidate_, std::nullopt);
  BufferedChunk& buffered = chunks_[ordered_chunk_count_];
  buffered.chunk->row_watermarks[buffered.ordered_end] = watermark_;
  last_key_ = GetKey(buffered, buffered.ordered_end++);
  if (raises_watermark) watermark_ = candidate.proposed_watermark;
  buffered.watermark_after = watermark_;
  next_position_ = candidate.position + 1;
  ++ordered_row_count_;
  return candidate;
}

void WatermarkOrderBuffer::ResolveCandidate(bool is_outlier) {
  const OutlierCandidate candidate = AssignCandidateKey(!is_outlier);
  if (is_outlier) {
    overrides_.push_back(
        {*last_key_,
         {WatermarkOverride::Kind::kOutlier, partition_id_, candidate.position, candidate.proposed_watermark}});
  } else {
    CountRefutingRows(1, watermark_);
  }
  AssignOrderKeys();
}

void WatermarkOrderBuffer::DeferCandidate(int64_t max_watermark) {
  const OutlierCandidate candidate = AssignCandidateKey(/*raises_watermark=*/false);
  CountRefutingRows(1, candidate.proposed_watermark);
  deferred_row_count_ = deferred_row_count() + 1;
  if (deferred_row_count_ == 1) refuting_row_count_ = 0;
  overrides_.push_back({*last_key_, {WatermarkOverride::Kind::kOutlier, partition_id_, candidate.position}});
  deferred_values_.push_back(candidate.proposed_watermark);
  if (candidate.proposed_watermark > deferred_row_.watermark)
    deferred_row_ = {candidate.position, candidate.proposed_watermark};
  if (max_watermark > watermark_) AdvanceWatermark(std::min(max_watermark, candidate.proposed_watermark));
  AssignOrderKeys();
}

// The last `row_count` ordered rows have WATERMARK values of at most `max_value`.
void WatermarkOrderBuffer::CountRefutingRows(int64_t row_count, int64_t max_value) {
  const int64_t margin_ms = options_.outlier_threshold_ms + options_.max_watermark_delay_ms;
  if (!ExceedsBy(deferred_row_.watermark, max_value, margin_ms)) {
    refuting_row_count_ = std::max<int64_t>(refuting_row_count_ - row_count, 0);
    return;
  }
  refuting_row_count_ += row_count;
  // Idleness would let a value take effect that a sparse partition has not refuted yet.
  const bool is_outnumbered = ExceedsBy(deferred_row_.watermark, max_value, margin_ms + kMillisPerMinute) &&
                              refuting_row_count_ >= deferred_row_count_;
  if (refuting_row_count_ < kRefutingRowCount && !is_outnumbered) return;
  const DeferredRow outlier = std::exchange(deferred_row_, {});
  overrides_.push_back(
      {*last_key_, {WatermarkOverride::Kind::kOutlier, partition_id_, outlier.position, outlier.watermark}});
}

OrderKey WatermarkOrderBuffer::GetFrontier() const {
  if (IsFullyOrdered()) return kLastOrderKey;
  if (options_.reports_watermark_changes && options_.is_bounded && !candidate_) {
    // A partition's end is reported with its last row, or before any row if it is empty, so both wait for the next
    // read.
    if (last_key_) return *last_key_;
    if (state_.row_count == 0) return kFirstOrderKey;
  }
  return {watermark_, partition_id_, next_position_};
}

bool WatermarkOrderBuffer::NeedsCut() const {
  if (chunks_.empty()) return candidate_ || is_input_finished_ != state_.is_finished;
  return candidate_ || chunks_.front().consumed_end == chunks_.front().ordered_end;
}

OrderKey WatermarkOrderBuffer::GetHead() const {
  OrderKey head = GetFrontier();
  if (!overrides_.empty()) head = std::min(head, overrides_.front().first);
  for (const BufferedChunk& buffered : chunks_) {
    if (buffered.consumed_end == buffered.ordered_end) continue;
    if (!buffered.head) buffered.head = GetKey(buffered, buffered.consumed_end);
    return std::min(head, *buffered.head);
  }
  return head;
}

OrderKey WatermarkOrderBuffer::GetKey(const BufferedChunk& buffered, size_t row) const {
  return {buffered.chunk->row_watermarks[row], partition_id_, buffered.chunk->GetPositions()[row]};
}

// The chunk has left the cache, so the search starts where evenly rising watermarks would reach the cut.
size_t WatermarkOrderBuffer::FindEnd(const BufferedChunk& buffered, const OrderKey& cut) const {
  size_t begin = buffered.consumed_end;
  size_t end = buffered.ordered_end;
  if (begin == end || buffered.watermark_after < cut.rank) return end;
  const int64_t* watermarks = buffered.chunk->row_watermarks;
  const int64_t first_watermark = buffered.head ? buffered.head->rank : watermarks[begin];
  if (first_watermark > cut.rank) return begin;
  const auto get_distance = [&](int64_t watermark) {
    return static_cast<double>(static_cast<uint64_t>(watermark) - first_watermark);
  };
  const double fraction = get_distance(cut.rank) / (get_distance(buffered.watermark_after) + 1);
  size_t row = begin + static_cast<size_t>(fraction * static_cast<double>(end - begin - 1));
  for (size_t stride = 8; begin < end; stride = std::min(2 * stride, end - begin)) {
    if (watermarks[row] < cut.rank || (watermarks[row] == cut.rank && GetKey(buffered, row) < cut)) {
      begin = row + 1;
      row = begin + std::min(stride, (end - begin) / 2);
    } else {
      end = row;
      row = end - std::min(stride, (end - begin + 1) / 2);
    }
  }
  return begin;
}

OrderKey WatermarkOrderBuffer::GetRowKey(size_t row_index) const {
  for (const BufferedChunk& buffered : chunks_) {
    const size_t row_count = buffered.ordered_end - buffered.consumed_end;
    if (row_index < row_count) return GetKey(buffered, buffered.consumed_end + row_index);
    row_index -= row_count;
  }
  return GetFrontier();
}

void WatermarkOrderBuffer::Consume(const OrderKey& cut, TableEpoch& epoch) {
  auto next_chunk = chunks_.begin();
  for (; next_chunk != chunks_.end(); ++next_chunk, --ordered_chunk_count_) {
    BufferedChunk& buffered = *next_chunk;
    ConsumeRows(buffered, FindEnd(buffered, cut), epoch);
    if (ordered_chunk_count_ == 0 || buffered.consumed_end < buffered.ordered_end) break;
    ConsumePositions(*buffered.chunk, buffered.chunk->end_position, epoch);
    byte_size_ -= buffered.chunk->byte_size;
  }
  chunks_.erase(chunks_.begin(), next_chunk);
  auto next_override = overrides_.begin();
  for (; next_override != overrides_.end() && next_override->first < cut; ++next_override) {
    const auto& [key, watermark_override] = *next_override;
    epoch.overrides.push_back(watermark_override);
    if (watermark_override.kind == WatermarkOverride::Kind::kOutlier) {
      ConsumeOutlier(watermark_override, key.rank);
    } else if (options_.reports_watermark_changes && watermark_override.watermark != key.rank) {
      // An advance that raises nothing can have the key of the next row, whose change must stand.
      epoch.watermark_changes.push_back({key, partition_id_, watermark_override.watermark});
    }
  }
  overrides_.erase(overrides_.begin(), next_override);
  if (state_.is_finished || !IsFullyOrdered() || !IsEmpty()) return;
  state_.is_finished = true;
  if (options_.reports_watermark_changes) {
    const OrderKey cause = last_key_.value_or(OrderKey{kMinWatermark, -1, partition_id_});
    epoch.watermark_changes.push_back({cause, partition_id_, kMaxWatermark});
  }
}

void WatermarkOrderBuffer::ConsumeOutlier(const WatermarkOverride& outlier, int64_t watermark) {
  if (outlier.IsReportedOutlier()) {
    state_.CountOutlier(outlier.watermark);
    if (outlier.position == state_.deferred_row.position) state_.deferred_row = {};
  } else if (!deferred_values_.empty()) {  // A replayed deferral has no value.
    const int64_t value = deferred_values_.front();
    deferred_values_.pop_front();
    // The watermark does not bound this row, so a query that is added later must omit its windows.
    AddOutlierRange({value, value}, watermark, state_.outlier_ranges);
    if (value > state_.deferred_row.watermark) state_.deferred_row = {outlier.position, value};
  }
}

void WatermarkOrderBuffer::ConsumeRows(BufferedChunk& buffered, size_t end, TableEpoch& epoch) {
  const size_t begin = std::exchange(buffered.consumed_end, end);
  if (begin == end) return;
  buffered.head.reset();
  ConsumeSlice(buffered.chunk, begin, end, epoch);
  if (!options_.reports_watermark_changes) return;
  const int64_t* watermarks = buffered.chunk->row_watermarks;
  for (size_t row = begin; row < end; ++row) {
    const int64_t after = GetWatermarkAfter(buffered, row);
    if (after != watermarks[row]) epoch.watermark_changes.push_back({GetKey(buffered, row), partition_id_, after});
  }
}

// Returns the watermark after an ordered row and before any override that follows it.
int64_t WatermarkOrderBuffer::GetWatermarkAfter(const BufferedChunk& buffered, size_t row) const {
  if (row + 1 == buffered.ordered_end) return buffered.watermark_after;
  const int64_t watermark = buffered.chunk->row_watermarks[row + 1];
  if (overrides_.empty()) return watermark;
  const auto next =
      std::ranges::upper_bound(overrides_, GetKey(buffered, row), {}, &std::pair<OrderKey, WatermarkOverride>::first);
  return next == overrides_.end() ? watermark : std::min(watermark, next->first.rank);
}

PartitionState WatermarkOrderBuffer::GetState() const {
  PartitionState state = state_;
  state.watermark = std::min(GetHead().rank, watermark_);
  return state;
}

}  // namespace lockstep
