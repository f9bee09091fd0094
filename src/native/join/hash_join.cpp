#include "native/join/hash_join.h"

#include <algorithm>

#include "common/bytes.h"

namespace lockstep {
namespace {

// How many rows a semi or anti join first tests against one row. Each further step doubles the number tested.
constexpr size_t kFirstProbeCount = 16;

// Indexing a row, or passing one without a result, costs about this fraction of emitting one.
constexpr size_t kRowsPerWorkUnit = 8;

// Above every row number, and below 2^31.
constexpr uint32_t kEndNumber = 0x7fffffff;

}  // namespace

HashJoin::HashJoin(const WindowJoinProgram& program, const FiringWindow& window, JoinInputs inputs,
                   size_t max_chunk_byte_size)
    : program_(program), window_(window), inputs_(std::move(inputs)), max_chunk_byte_size_(max_chunk_byte_size) {
  cursor_.build_side = ChooseBuildSide(program, inputs_);
  for (const size_t side : {kLeftSide, kRightSide}) marks_[side].resize(inputs_[side].block_count());
}

// A semi or anti join streams its left side, so that each row can stop at its first match.
size_t HashJoin::ChooseBuildSide(const WindowJoinProgram& program, const JoinInputs& inputs) {
  const bool is_left_smaller = inputs[kLeftSide].metrics().state_bytes < inputs[kRightSide].metrics().state_bytes;
  return is_left_smaller && !program.is_filter ? kLeftSide : kRightSide;
}

size_t HashJoin::EmitRows(size_t row_budget, OperatorOutput& output) {
  ApplyRestoredCursor();
  const bool has_stream_ended = cursor_.row >= GetEndPosition(GetStreamSide());
  if (cursor_.phase != 0) {
    if (!has_stream_ended && program_.EmitsSingleRows(GetStreamSide())) return EmitSingleRows(row_budget, output);
    StartPhase(cursor_.phase + 1);
  } else if (cursor_.chunk_begin >= GetEndPosition(cursor_.build_side) || GetEndPosition(GetStreamSide()) == 0) {
    StartPhase(1);
  } else if (has_stream_ended) {
    const uint32_t next_begin = cursor_.chunk_end;
    StartPhase(0);
    cursor_.chunk_begin = cursor_.chunk_end = next_begin;
  } else if (!chunk_) {
    StartChunk();
  } else if (chunk_->indexed_end < cursor_.chunk_end) {
    return IndexNextBlock() / kRowsPerWorkUnit + 1;
  } else if (!chunk_->table.IsGrouped()) {
    return chunk_->table.GroupNextRows() / kRowsPerWorkUnit + 1;
  } else {
    return EmitPairs(row_budget, output);
  }
  return 1;
}

void HashJoin::StartPhase(uint32_t phase) {
  cursor_ = {cursor_.build_side, phase};
  chunk_.reset();
  stream_block_index_ = kNoRow;
}

void HashJoin::StartChunk() {
  const BlockRows& rows = inputs_[cursor_.build_side];
  chunk_ = Chunk{.indexed_end = cursor_.chunk_begin, .blocks = std::vector<const RowBlock*>(rows.block_count())};
  if (cursor_.chunk_end != cursor_.chunk_begin) return;
  size_t end_index = cursor_.chunk_begin / kBlockRowCount;
  size_t byte_size = rows.GetBlock(end_index++)->GetByteSize();
  while (end_index < rows.block_count() &&
         (byte_size += rows.GetBlock(end_index)->GetByteSize()) <= max_chunk_byte_size_)
    ++end_index;
  cursor_.chunk_end = end_index * kBlockRowCount;
}

size_t HashJoin::IndexNextBlock() {
  const uint32_t position = chunk_->indexed_end;
  const uint32_t block_index = position / kBlockRowCount;
  const std::shared_ptr<const RowBlock> block = inputs_[cursor_.build_side].GetBlock(block_index);
  chunk_->loaded_byte_size += block->GetMetrics().page_bytes;
  chunk_->blocks[block_index] = chunk_->loaded_blocks.emplace_back(RowBlock::Load(block)).get();
  chunk_->indexed_end = (block_index + 1) * kBlockRowCount;
  const uint32_t row_count = std::min(cursor_.chunk_end, block_index * kBlockRowCount + block->row_count()) - position;
  chunk_->table.AddRows(program_.inputs[kLeftSide].SelectKeys(chunk_->blocks[block_index]->GetRows()),
                        RowList(position % kBlockRowCount, row_count), position);
  // Extrapolating from the first block saves the rehashing of a table with mostly unique keys.
  if (position == cursor_.chunk_begin && chunk_->table.key_count() > row_count / 2)
    chunk_->table.Reserve(chunk_->table.key_count() * ((cursor_.chunk_end - position) / kBlockRowCount));
  return row_count;
}

void HashJoin::LoadStreamBlock() {
  if (std::exchange(stream_block_index_, cursor_.row / kBlockRowCount) == cursor_.row / kBlockRowCount) return;
  stream_rows_ = RowBlock::Load(inputs_[GetStreamSide()].GetBlock(stream_block_index_))->GetRows();
  if (!chunk_) return;
  stream_slots_.resize(stream_rows_.row_count);
  chunk_->table.FindSlots(program_.inputs[kLeftSide].SelectKeys(stream_rows_), RowList(0, stream_rows_.row_count),
                          stream_slots_.data());
}

void HashJoin::SetStreamOffset(uint32_t offset) {
  cursor_.row = stream_block_index_ * kBlockRowCount + (offset == stream_rows_.row_count ? kBlockRowCount : offset);
}

// Returns the offset of the first row whose pairs are not all listed.
uint32_t HashJoin::ListPairs(size_t row_budget, RowPairs& pairs) {
  const size_t stream_side = GetStreamSide();
  const auto& is_matched = marks_[stream_side][stream_block_index_].is_matched;
  for (std::vector<uint32_t>& rows : pairs) rows.resize(row_budget);
  uint32_t* stream_rows = pairs[stream_side].data();
  uint32_t* build_rows = pairs[cursor_.build_side].data();
  size_t pair_count = 0;
  uint32_t offset = cursor_.row % kBlockRowCount;
  for (uint32_t first_partner = std::exchange(cursor_.partner, 0); offset < stream_rows_.row_count;
       ++offset, first_partner = 0) {
    const uint32_t slot = stream_slots_[offset];
    if (slot == KeyTable::kNoSlot || program_.predicate.HasUnmatchableKey(stream_rows_.columns, offset)) continue;
    std::span<const uint32_t> partners = chunk_->table.GetPositions(slot);
    size_t index = first_partner == 0 ? 0 : std::ranges::lower_bound(partners, first_partner) - partners.begin();
    size_t max_count = row_budget - pair_count;
    if (program_.is_filter) {
      if (is_matched[offset]) continue;
      if (!program_.predicate.has_residual()) partners = partners.first(1);
      max_count = std::min(max_count, kFirstProbeCount + index);
    }
#pragma clang loop vectorize(disable) unroll(disable)  // Most rows have one or two partners.
    for (const size_t end = std::min(partners.size(), index + max_count); index < end; ++index, ++pair_count) {
      stream_rows[pair_count] = offset;
      build_rows[pair_count] = partners[index];
    }
    if (index < partners.size()) {
      cursor_.partner = partners[index];
      break;
    }
  }
  for (std::vector<uint32_t>& rows : pairs) rows.resize(pair_count);
  return offset;
}

size_t HashJoin::EmitPairs(size_t row_budget, OperatorOutput& output) {
  LoadStreamBlock();
  RowPairs pairs;
  const size_t max_pair_count = stream_rows_.row_count * inputs_[cursor_.build_side].metrics().open_group_count;
  const uint32_t end_offset = ListPairs(std::min(row_budget, max_pair_count), pairs);
  const size_t work_count =
      pairs[kLeftSide].size() + (end_offset - cursor_.row % kBlockRowCount) / kRowsPerWorkUnit + 1;
  SetStreamOffset(end_offset);
  if (program_.predicate.has_residual()) {
    const std::vector<uint8_t> matches =
        program_.predicate.MatchPairs(pairs, std::bind_front(&HashJoin::LoadColumn, this));
    for (std::vector<uint32_t>& rows : pairs) {
      size_t match_count = 0;
      for (size_t index = 0; index < matches.size(); match_count += matches[index++]) rows[match_count] = rows[index];
      rows.resize(match_count);
    }
  }
  for (const size_t side : {kLeftSide, kRightSide}) {
    if (!program_.EmitsSingleRows(side)) continue;
    const uint32_t first_position = side == GetStreamSide() ? stream_block_index_ * kBlockRowCount : 0;
    for (const uint32_t row : pairs[side]) GetMatchedFlag(side, first_position + row) = true;
  }
  if (!program_.is_filter && !pairs[kLeftSide].empty()) output.Emit(0, CreateOutput(pairs));
  return work_count;
}

size_t HashJoin::EmitSingleRows(size_t row_budget, OperatorOutput& output) {
  LoadStreamBlock();
  const size_t side = GetStreamSide();
  const auto& is_matched = marks_[side][stream_block_index_].is_matched;
  const uint32_t begin = cursor_.row % kBlockRowCount;
  const uint32_t end = std::min(begin + row_budget, stream_rows_.row_count);
  RowPairs pairs;
  for (uint32_t offset = begin; offset < end; ++offset) {
    if (is_matched[offset] == (program_.type == JoinType::kSemi)) pairs[side].push_back(offset);
  }
  pairs[1 - side].assign(pairs[side].size(), kNoRow);
  SetStreamOffset(end);
  if (!pairs[side].empty()) output.Emit(0, CreateOutput(pairs));
  return end - begin;
}

ColumnPtr HashJoin::LoadColumn(size_t side, int column, std::span<const uint32_t> rows) const {
  const WindowedInput& input = program_.inputs[side];
  const int index = input.GetStoredIndex(column);
  if (side == GetStreamSide() || index < 0) return input.LoadColumn(stream_rows_, column, rows, window_.bounds);
  return TakeBlockRows(chunk_ ? chunk_->blocks : std::span<const RowBlock* const>(), input.stored_types()[index], index,
                       rows);
}

Batch HashJoin::CreateOutput(const RowPairs& pairs) const {
  Batch batch{.row_count = pairs[kLeftSide].size()};
  for (const size_t side : {kLeftSide, kRightSide}) {
    if (side == kRightSide && program_.is_filter) break;
    for (int column = 0; column < program_.inputs[side].GetColumnCount(); ++column)
      batch.columns.push_back(LoadColumn(side, column, pairs[side]));
  }
  if (!program_.emits_sort_keys) return batch;
  const auto get_number = [&](size_t side, size_t index) -> int64_t {
    const uint32_t row = pairs[side][index];
    if (row == kNoRow) return kEndNumber;
    return GetNumber(side, side == GetStreamSide() ? stream_block_index_ * kBlockRowCount + row : row);
  };
  std::vector<int64_t> sequences(batch.row_count);
  for (size_t index = 0; index < sequences.size(); ++index)
    sequences[index] = get_number(program_.driving_side, index) << 32 | get_number(1 - program_.driving_side, index);
  const Batch keys{stream_rows_.row_count, program_.inputs[kLeftSide].SelectKeys(stream_rows_).columns};
  batch.order.sort_keys = window_.EncodeSortKeys(TakeRows(keys, pairs[GetStreamSide()]).columns, sequences);
  return batch;
}

// `position` is that of a row, or the end.
uint32_t HashJoin::GetNumber(size_t side, uint32_t position) const {
  if (position >= GetEndPosition(side)) return kEndNumber;
  const std::vector<uint32_t>& numbers = marks_[side][position / kBlockRowCount].numbers;
  return numbers.empty() ? position : numbers[position % kBlockRowCount];
}

// Returns the position of the first restored row with at least `number`.
uint32_t HashJoin::FindPosition(size_t side, uint32_t number) const {
  const auto block =
      std::ranges::partition_point(marks_[side], [&](const auto& marks) { return marks.numbers.back() < number; });
  if (block == marks_[side].end()) return GetEndPosition(side);
  return (block - marks_[side].begin()) * kBlockRowCount +
         (std::ranges::lower_bound(block->numbers, number) - block->numbers.begin());
}

void HashJoin::Snapshot(const std::string& header_prefix, BlockIdSequence& block_ids, StateWriter& writer) {
  ApplyRestoredCursor();
  Cursor cursor = cursor_;
  for (uint32_t* position : {&cursor.chunk_begin, &cursor.chunk_end, &cursor.partner})
    *position = GetNumber(cursor.build_side, *position);
  cursor.row = GetNumber(GetStreamSide(), cursor.row);
  for (const size_t side : {kLeftSide, kRightSide}) {
    std::string header = header_prefix + static_cast<char>(kNumberedRowsTag + side);
    ByteWriter(header).Write(cursor);
    for (uint32_t index = 0; index < inputs_[side].block_count(); ++index) {
      const std::shared_ptr<const RowBlock> block = inputs_[side].GetBlock(index);
      const auto create_block = [header, block, index, marks = marks_[side][index]] {
        std::vector<int64_t> values(block->row_count());
        for (uint32_t offset = 0; offset < values.size(); ++offset) {
          const int64_t number = marks.numbers.empty() ? index * kBlockRowCount + offset : marks.numbers[offset];
          values[offset] = 2 * number + marks.is_matched[offset];
        }
        Batch rows = TakeRows(RowBlock::Load(block)->GetRows(), MakeRowRange(0, values.size()));
        rows.columns.push_back(MakeBigIntColumn(values));
        return StateBlock{header, std::move(rows)};
      };
      AddBlockToSnapshot(*block, block_ids.GenerateId(), create_block, writer);
    }
  }
}

void HashJoin::RestoreRows(const Cursor& cursor, size_t side, const Batch& rows) {
  restored_cursor_ = cursor;
  const size_t first_block_index = std::max<size_t>(marks_[side].size(), 1) - 1;
  inputs_[side].Append(rows.columns, MakeRowRange(0, rows.row_count));
  marks_[side].resize(inputs_[side].block_count());
  const auto* value = rows.columns.back()->data<int64_t>();
  for (size_t index = first_block_index; index < marks_[side].size(); ++index) {
    auto& [is_matched, numbers] = marks_[side][index];
    for (const size_t row_count = inputs_[side].GetBlock(index)->row_count(); numbers.size() < row_count; ++value) {
      is_matched[numbers.size()] = *value % 2 != 0;
      numbers.push_back(*value / 2);
    }
  }
}

// This shard may lack the cursor's row, or all rows of its chunk.
void HashJoin::ApplyRestoredCursor() {
  if (!restored_cursor_) return;
  cursor_ = *std::exchange(restored_cursor_, std::nullopt);
  for (uint32_t* number : {&cursor_.chunk_begin, &cursor_.chunk_end, &cursor_.partner})
    *number = FindPosition(cursor_.build_side, *number);
  const uint32_t row_number = std::exchange(cursor_.row, FindPosition(GetStreamSide(), cursor_.row));
  if (GetNumber(GetStreamSide(), cursor_.row) != row_number) cursor_.partner = 0;
  if (cursor_.phase == 0 && cursor_.chunk_begin == cursor_.chunk_end) cursor_.row = cursor_.partner = 0;
}

void HashJoin::MoveToPages(PageAllocator& pages) {
  for (const size_t side : {kLeftSide, kRightSide}) {
    // A chunk would keep its blocks in memory.
    if (!chunk_ || side != cursor_.build_side) inputs_[side].MoveToPages(pages, max_chunk_byte_size_);
  }
}

OperatorMetrics HashJoin::GetMetrics() const {
  OperatorMetrics metrics{.state_bytes = chunk_ ? chunk_->table.GetByteSize() + chunk_->loaded_byte_size : 0};
  for (const BlockRows& rows : inputs_) metrics += rows.metrics();
  return metrics;
}

}  // namespace lockstep
