#include "native/join/version1_window_progress.h"

#include "common/bytes.h"

namespace lockstep {

Version1WindowProgress::Version1WindowProgress(const WindowJoinProgram& program, const Batch& block)
    : program_(program) {
  uint32_t slot = 0;
  key_.FindOrInsert(program.inputs[kLeftSide].SelectKeys(block), &slot);
  ByteReader reader(block.columns.back()->data<StringRef>()->view());
  driving_index_ = reader.Read<uint32_t>();
  probed_index_ = reader.Read<uint32_t>();
  is_driving_row_matched_ = reader.Read<uint8_t>() != 0;
  first_number_ = (reader.Read<int64_t>() >> 32) + 1;
  is_probed_row_matched_ = reader.remaining();
}

std::vector<uint32_t> Version1WindowProgress::RestoreKeyRows(size_t side, const Batch& rows, HashJoin& join) {
  std::vector<uint32_t> slots(rows.row_count);
  key_.Find(program_.inputs[side].SelectKeys(rows), slots.data());
  // A full join's driving side is the left one, so its rows are restored first.
  const bool pads_probed_rows = program_.type == JoinType::kFull && driving_index_ == row_counts_[kLeftSide];
  std::vector<uint32_t> key_rows;
  std::vector<uint32_t> other_rows;
  std::vector<int64_t> values;
  for (uint32_t row = 0; row < rows.row_count; ++row) {
    if (slots[row] == KeyTable::kNoSlot) {
      other_rows.push_back(row);
      continue;
    }
    const uint32_t index = row_counts_[side]++;
    const bool is_driving = side == program_.driving_side;
    if (is_driving ? index < driving_index_ : pads_probed_rows && index < probed_index_) continue;
    const bool is_matched = is_driving ? index == driving_index_ && is_driving_row_matched_
                                       : index < is_probed_row_matched_.size() && is_probed_row_matched_[index] != 0;
    key_rows.push_back(row);
    values.push_back(int64_t{2} * (first_number_ + index) + is_matched);
  }
  Batch numbered_rows = TakeRows(rows, key_rows);
  numbered_rows.columns.push_back(MakeBigIntColumn(values));
  const HashJoin::Cursor cursor{.build_side = static_cast<uint32_t>(1 - program_.driving_side),
                                .chunk_end = kNoRow,
                                .row = first_number_ + driving_index_,
                                .partner = first_number_ + probed_index_};
  join.RestoreRows(cursor, side, numbered_rows);
  return other_rows;
}

}  // namespace lockstep
