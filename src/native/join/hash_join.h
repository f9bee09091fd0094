#pragma once

#include <array>
#include <bitset>
#include <optional>

#include "native/join/block_rows.h"
#include "native/join/join_hash_table.h"
#include "native/join/window_join_program.h"
#include "native/window_buffer_operator.h"

namespace lockstep {

using JoinInputs = std::array<BlockRows, 2>;

// Joins all rows of some keys of one window, in bounded steps. Not thread-safe.
//
// The build side is indexed one chunk at a time, and the other side is streamed past each chunk. So memory is bounded
// even for one key. Then each side's rows that are results by themselves are emitted.
class HashJoin {
 public:
  // A header ends with this plus the side, and the cursor.
  static constexpr char kNumberedRowsTag = 4;

  // What has been emitted. In a snapshot it has row numbers, which unlike positions survive a division by key.
  struct Cursor {
    uint32_t build_side = 0;
    uint32_t phase = 0;  // 0 for pairs, and then 1 + the side whose single rows are emitted.
    uint32_t chunk_begin = 0;
    uint32_t chunk_end = 0;  // Equals `chunk_begin` until the chunk is chosen.
    uint32_t row = 0;        // The next one of the side that is being read.
    uint32_t partner = 0;    // Its next one on the build side.
  };

  // `program` must outlive the join. A chunk has at least one block, and otherwise at most `max_chunk_byte_size`.
  HashJoin(const WindowJoinProgram& program, const FiringWindow& window, JoinInputs inputs, size_t max_chunk_byte_size);

  static size_t ChooseBuildSide(const WindowJoinProgram& program, const JoinInputs& inputs);

  // As in WindowBuffer.
  size_t EmitRows(size_t row_budget, OperatorOutput& output);
  bool IsFinished() const { return cursor_.phase > 1 + kRightSide; }
  void Snapshot(const std::string& header_prefix, BlockIdSequence& block_ids, StateWriter& writer);
  void MoveToPages(PageAllocator& pages);
  OperatorMetrics GetMetrics() const;

  // For a join that was created without rows. The last column of `rows` is twice a row's number, plus 1 if it has
  // matched.
  void RestoreRows(const Cursor& cursor, size_t side, const Batch& rows);

 private:
  static constexpr uint32_t kBlockRowCount = RowBlock::kMaxRowCount;

  struct BlockMarks {
    std::bitset<kBlockRowCount> is_matched;
    std::vector<uint32_t> numbers;  // Empty if they equal the positions.
  };

  struct Chunk {
    JoinHashTable table;
    uint32_t indexed_end = 0;
    std::vector<std::shared_ptr<const RowBlock>> loaded_blocks;
    std::vector<const RowBlock*> blocks;  // By block index of the build side.
    size_t loaded_byte_size = 0;
  };

  size_t GetStreamSide() const { return cursor_.phase == 0 ? 1 - cursor_.build_side : cursor_.phase - 1; }
  uint32_t GetEndPosition(size_t side) const { return inputs_[side].block_count() * kBlockRowCount; }
  uint32_t GetNumber(size_t side, uint32_t position) const;
  uint32_t FindPosition(size_t side, uint32_t number) const;
  std::bitset<kBlockRowCount>::reference GetMatchedFlag(size_t side, uint32_t position) {
    return marks_[side][position / kBlockRowCount].is_matched[position % kBlockRowCount];
  }

  void ApplyRestoredCursor();
  void StartPhase(uint32_t phase);
  void StartChunk();
  size_t IndexNextBlock();
  void LoadStreamBlock();
  void SetStreamOffset(uint32_t offset);
  size_t EmitPairs(size_t row_budget, OperatorOutput& output);
  uint32_t ListPairs(size_t row_budget, RowPairs& pairs);
  size_t EmitSingleRows(size_t row_budget, OperatorOutput& output);
  ColumnPtr LoadColumn(size_t side, int column, std::span<const uint32_t> rows) const;
  Batch CreateOutput(const RowPairs& pairs) const;

  const WindowJoinProgram& program_;
  FiringWindow window_;
  JoinInputs inputs_;
  size_t max_chunk_byte_size_;
  std::array<std::vector<BlockMarks>, 2> marks_;
  Cursor cursor_;
  std::optional<Cursor> restored_cursor_;

  std::optional<Chunk> chunk_;
  uint32_t stream_block_index_ = kNoRow;
  Batch stream_rows_;                   // Of that block. Pairs refer to them by offset, and to the chunk by position.
  std::vector<uint32_t> stream_slots_;  // In the chunk's table.
};

}  // namespace lockstep
