#include "runtime/input/partition_buffer.h"

#include "runtime/input/watermark_sampler.h"

namespace lockstep {

PartitionBuffer::PartitionBuffer(PartitionState state)
    : partition_id_(MakePartitionId(state.table_index, state.partition_index)),
      state_(std::move(state)),
      watermark_(state_.watermark) {}

void PartitionBuffer::AppendChunk(std::shared_ptr<DecodedChunk> chunk) {
  if (chunk->error) std::rethrow_exception(chunk->error);
  // A restored position can lie inside a record with several rows.
  const std::span<const int64_t> positions = chunk->GetPositions();
  const size_t first_row = std::ranges::lower_bound(positions, state_.position) - positions.begin();
  row_count_ += positions.size() - first_row;
  byte_size_ += chunk->byte_size;
  chunk_overhead_bytes_ = chunk->overhead_bytes;
  AddChunk(std::move(chunk), first_row);
}

ChunkSlice& PartitionBuffer::ConsumeSlice(const std::shared_ptr<DecodedChunk>& chunk, size_t begin, size_t end,
                                          TableEpoch& epoch) {
  const std::span<const int64_t> positions = chunk->GetPositions();
  LOCKSTEP_CHECK(positions[begin] >= state_.position, "partition id {} repeats position {} after position {}",
                 partition_id_, positions[begin], state_.position);
  if (!session_boundaries_.empty()) {
    SampleWatermarks(session_boundaries_, positions.subspan(begin, end - begin),
                     {chunk->watermarks->data<int64_t>() + begin, end - begin}, state_);
  }
  row_count_ -= end - begin;
  ordered_row_count_ -= end - begin;
  consumed_row_count_ += end - begin;
  state_.row_count += end - begin;
  state_.min_row_watermark = std::min(state_.min_row_watermark, chunk->min_watermark);
  // A restore must not need a record that is wholly consumed, because the broker may expire it.
  const int64_t next_record_position = MakePosition(GetOffset(positions[end - 1]) + 1);
  ConsumePositions(
      *chunk, end < positions.size() ? std::min(positions[end], next_record_position) : next_record_position, epoch);
  return epoch.slices.emplace_back(ChunkSlice{chunk, partition_id_, begin, end});
}

void PartitionBuffer::ConsumePositions(DecodedChunk& chunk, int64_t end_position, TableEpoch& epoch) {
  const std::vector<MalformedRecord>& records = chunk.malformed_records;
  for (size_t& index = chunk.reported_malformed_count;
       index < records.size() && MakePosition(records[index].offset) < end_position; ++index) {
    // A restored position can lie inside a record with several rows, which was counted with its first row.
    if (records[index].HasRows() && MakePosition(records[index].offset) < state_.position) {
      continue;
    }
    epoch.malformed_records.emplace_back(partition_id_, records[index]);
    state_.CountDroppedRecord(records[index]);
  }
  state_.position = std::max(state_.position, end_position);
  if (!chunk.resume_token.empty()) state_.resume_token = std::exchange(chunk.resume_token, {});
}

}  // namespace lockstep
