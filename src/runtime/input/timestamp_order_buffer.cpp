#include "runtime/input/timestamp_order_buffer.h"

#include <algorithm>
#include <ranges>

namespace lockstep {

TimestampOrderBuffer::TimestampOrderBuffer(PartitionState state, const TableScanState& table)
    : PartitionBuffer(std::move(state)),
      table_(table),
      next_position_(state_.position),
      is_input_finished_(state_.is_finished) {}

void TimestampOrderBuffer::PrepareChunk(const RecordChunk& records, DecodedChunk& chunk) {
  if (chunk.error) return;
  chunk.has_producer_timestamps = records.has_producer_timestamps;
  auto ranks = std::make_shared<Column>(DataType{TypeKind::kBigInt}, chunk.rows.row_count);
  chunk.row_watermarks = ranks->mutable_data<int64_t>();
  const std::span<const int64_t> positions = chunk.GetPositions();
  for (size_t row = 0, record = 0; row < positions.size(); ++row) {
    while (records.records.at(record).offset < GetOffset(positions[row])) ++record;
    chunk.row_watermarks[row] =
        records.append_timestamps.empty() ? kNoAppendTimestamp : records.append_timestamps[record];
  }
  chunk.byte_size += 2 * positions.size() * sizeof(int64_t);
  chunk.rows.order.watermarks = std::move(ranks);
}

void TimestampOrderBuffer::AddChunk(std::shared_ptr<DecodedChunk> chunk, size_t first_row) {
  const Duration now = chunk->arrival.time;
  if (chunk->arrival.caught_up_time) AdvanceFrontier(*chunk->arrival.caught_up_time, now);
  for (int64_t& rank : std::span(chunk->row_watermarks, chunk->rows.row_count)) {
    rank = table_.input_clock.ConvertToRank(rank, chunk->has_producer_timestamps, now);
    rank = clock_ = std::max({clock_, rank, rank < 0 ? min_cut_rank_ : kMinClock});
  }
  next_position_ = std::max(next_position_, chunk->end_position);
  chunks_.push_back({std::move(chunk), first_row, min_cut_rank_});
  ordered_row_count_ = row_count_;
  // Partitions whose timestamps do not move their frontiers take turns.
  if (clock_ <= min_cut_rank_ && min_cut_rank_ < table_.input_clock.GetTimeMs(now)) ++min_cut_rank_;
}

bool TimestampOrderBuffer::AdvanceFrontier(Duration caught_up_time, Duration now) {
  const int64_t old_time = GetOrderTime();
  min_cut_rank_ = std::max(min_cut_rank_, table_.input_clock.ComputeFrontier(caught_up_time, now));
  return GetOrderTime() != old_time;
}

bool TimestampOrderBuffer::NeedsCut() const {
  if (chunks_.empty()) return is_input_finished_ != state_.is_finished;
  return chunks_.front().consumed_end == chunks_.front().chunk->rows.row_count;
}

OrderKey TimestampOrderBuffer::GetFrontier() const {
  return is_input_finished_ ? kLastOrderKey : OrderKey{GetOrderTime(), partition_id_, next_position_};
}

OrderKey TimestampOrderBuffer::GetKey(const BufferedChunk& buffered, size_t row) const {
  const DecodedChunk& chunk = *buffered.chunk;
  return {std::max(chunk.row_watermarks[row], buffered.min_cut_rank), partition_id_, chunk.GetPositions()[row]};
}

OrderKey TimestampOrderBuffer::GetRowKey(size_t row_index) const {
  for (const BufferedChunk& buffered : chunks_) {
    const size_t row_count = buffered.chunk->rows.row_count - buffered.consumed_end;
    if (row_index < row_count) return GetKey(buffered, buffered.consumed_end + row_index);
    row_index -= row_count;
  }
  return GetFrontier();
}

void TimestampOrderBuffer::Consume(const OrderKey& cut, TableEpoch& epoch) {
  auto buffered = chunks_.begin();
  for (; buffered != chunks_.end(); ++buffered) {
    DecodedChunk& chunk = *buffered->chunk;
    const size_t begin = buffered->consumed_end;
    const auto rows = std::views::iota(begin, chunk.rows.row_count);
    const auto end = std::ranges::partition_point(rows, [&](size_t row) { return GetKey(*buffered, row) < cut; });
    buffered->consumed_end = end == rows.end() ? chunk.rows.row_count : *end;
    if (buffered->consumed_end != begin) ConsumeSlice(buffered->chunk, begin, buffered->consumed_end, epoch);
    if (end != rows.end()) break;
    ConsumePositions(chunk, chunk.end_position, epoch);
    byte_size_ -= chunk.byte_size;
  }
  chunks_.erase(chunks_.begin(), buffered);
  state_.is_finished = is_input_finished_ && chunks_.empty();
}

}  // namespace lockstep
