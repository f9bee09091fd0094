#include "native/join/window_join_operator.h"

#include <algorithm>

#include "native/join/join_predicate.h"
#include "native/join/keyed_rows.h"
#include "native/window_buffer_operator.h"

namespace lockstep {
namespace {

constexpr char kProgressTag = 2;

// How many rows a semi or anti join first tests against one row. Each further step doubles the number tested.
constexpr size_t kFirstProbeCount = 16;

// Grouping a row costs about this fraction of emitting one.
constexpr size_t kGroupedRowsPerWorkUnit = 8;

// The join of one key is two nested loops: over the driving side, and within it over the probed side.
struct JoinProgram {
  JoinProgram(const LogicalNode& node, const WindowJoinNode& join, bool has_sort_key_output)
      : inputs{WindowedInput(node.inputs[kLeftSide]->schema, GetJoinKeyColumns(join.condition, kLeftSide),
                             join.left_window),
               WindowedInput(node.inputs[kRightSide]->schema, GetJoinKeyColumns(join.condition, kRightSide),
                             join.right_window)},
        predicate(node, join.condition),
        type(join.condition.type),
        driving_side(type == JoinType::kRight ? kRightSide : kLeftSide),
        probed_side(1 - driving_side),
        is_filter(type == JoinType::kSemi || type == JoinType::kAnti),
        emits_sort_keys(has_sort_key_output) {}

  std::array<WindowedInput, 2> inputs;
  JoinPredicate predicate;
  JoinType type;
  size_t driving_side;
  size_t probed_side;
  bool is_filter;
  bool emits_sort_keys;
};

// How far the key in one slot has been emitted.
struct JoinCursor {
  uint32_t slot = 0;
  uint32_t driving_index = 0;
  uint32_t probed_index = 0;  // After the last driving row, a full join passes over the probed rows once more.
};

// A step lists pairs of rows, tests them together, and then decides in order what each of them emits. A driving row
// without a partner marks the end of its pairs.
class JoinBuffer final : public WindowBuffer {
 public:
  JoinBuffer(const JoinProgram& program, const FiringWindow& window)
      : program_(program),
        window_(window),
        sides_{KeyedRows(program.inputs[kLeftSide].stored_types()),
               KeyedRows(program.inputs[kRightSide].stored_types())} {}

  void AddRows(size_t input_index, std::span<const ColumnPtr> columns, const KeyColumns& keys,
               std::span<const uint32_t> rows) override {
    std::vector<uint32_t> slots(rows.size());
    keys_.FindOrInsert(keys, rows, slots.data());
    for (KeyedRows& side : sides_) side.SetKeyCount(keys_.size());
    sides_[input_index].AddRows(columns, rows, slots);
  }

  void Reserve(size_t key_count) override {
    keys_.Reserve(key_count);
    for (KeyedRows& side : sides_) side.Reserve(key_count);
  }

  size_t EmitRows(size_t row_budget, OperatorOutput& output) override {
    if (phase_ != Phase::kEmitting) return GroupRows(row_budget);
    const size_t work_count = ListPairs(row_budget);
    const std::vector<uint8_t> matches =
        program_.predicate.MatchPairs(pairs_, [&](size_t side, int column, std::span<const uint32_t> rows) {
          return program_.inputs[side].LoadColumn(sides_[side].store().rows(), column, rows, window_.bounds);
        });
    SelectResults(matches);
    if (!pair_slots_.empty()) output.Emit(0, CreateOutput());
    return work_count;
  }

  bool IsFinished() const override { return cursor_.slot == keys_.size(); }

  void Snapshot(const std::string& header_prefix, BlockIdSequence& block_ids, StateWriter& writer) override {
    const bool is_emitting = phase_ == Phase::kEmitting;
    if (is_emitting || !restored_progress_.empty()) {
      const Batch progress = CreateProgressRow(is_emitting ? EncodeProgress() : restored_progress_);
      writer.Add(block_ids.GenerateId(), {header_prefix + kProgressTag, progress});
    }
    for (const size_t side : {kLeftSide, kRightSide}) {
      const std::string header = header_prefix + static_cast<char>(side);
      if (is_emitting) {
        WriteBlocks(header, sides_[side].store().rows(), sides_[side].GetRowsFrom(cursor_.slot), block_ids, writer);
      } else {
        sides_[side].store().Snapshot(header, block_ids, writer);
      }
    }
  }

  // This block is the window's first, so its key gets slot 0.
  void RestoreProgress(const Batch& rows, const KeyColumns& keys) override {
    uint32_t slot = 0;
    keys_.FindOrInsert(keys, &slot);
    LOCKSTEP_CHECK(slot == 0, "the partly emitted key of a window join was restored to slot {}", slot);
    for (KeyedRows& side : sides_) side.SetKeyCount(1);
    restored_progress_ = rows.columns.back()->data<StringRef>()->view();
  }

  OperatorMetrics GetMetrics() const override {
    OperatorMetrics metrics{keys_.size() - cursor_.slot, keys_.GetByteSize() + is_probed_row_matched_.capacity()};
    for (const KeyedRows& side : sides_) metrics.state_bytes += side.GetByteSize();
    return metrics;
  }

 private:
  enum class Phase { kAdding, kGrouping, kEmitting };

  bool PadsProbedRows() const { return program_.type == JoinType::kFull; }
  bool MarksDrivingRows() const { return program_.type != JoinType::kInner; }

  size_t GroupRows(size_t row_budget) {
    KeyedRows& driving = sides_[program_.driving_side];
    KeyedRows& probed = sides_[program_.probed_side];
    if (std::exchange(phase_, Phase::kGrouping) == Phase::kAdding) {
      if (program_.type == JoinType::kInner || program_.type == JoinType::kSemi) driving.SkipUnmatchedKeys(probed);
      if (!PadsProbedRows()) probed.SkipUnmatchedKeys(driving);
    }
    const size_t max_count = row_budget * kGroupedRowsPerWorkUnit;
    size_t row_count = driving.GroupRows(max_count);
    row_count += probed.GroupRows(max_count - row_count);
    if (row_count < max_count) StartEmission();
    return std::max<size_t>(row_count / kGroupedRowsPerWorkUnit, 1);
  }

  void StartEmission() {
    phase_ = Phase::kEmitting;
    if (PadsProbedRows()) is_probed_row_matched_.resize(sides_[program_.probed_side].store().size());
    LoadKey();
    if (restored_progress_.empty()) return;
    ByteReader reader(restored_progress_);
    cursor_.driving_index = reader.Read<uint32_t>();
    cursor_.probed_index = reader.Read<uint32_t>();
    is_driving_row_matched_ = reader.Read<uint8_t>() != 0;
    next_sequence_ = reader.Read<int64_t>();
    if (!PadsProbedRows()) return;
    for (const uint32_t row : probed_rows_) is_probed_row_matched_[row] = reader.Read<uint8_t>();
  }

  std::string EncodeProgress() const {
    std::string progress;
    ByteWriter writer(progress);
    writer.Write(cursor_.driving_index);
    writer.Write(cursor_.probed_index);
    writer.Write<uint8_t>(is_driving_row_matched_);
    writer.Write(next_sequence_);
    if (PadsProbedRows()) {
      for (const uint32_t row : probed_rows_) writer.Write(is_probed_row_matched_[row]);
    }
    return progress;
  }

  Batch CreateProgressRow(std::string_view progress) const {
    auto column = std::make_shared<Column>(DataType{TypeKind::kBytes}, 1);
    column->SetString(0, progress);
    Batch batch{1, keys_.ExportKeyRange(cursor_.slot, cursor_.slot + 1)};
    batch.columns.push_back(std::move(column));
    return batch;
  }

  void LoadKey() {
    const KeyedRows& driving = sides_[program_.driving_side];
    driving_rows_ = driving.GetRows(cursor_.slot);
    probed_rows_ = sides_[program_.probed_side].GetRows(cursor_.slot);
    partner_count_ = probed_rows_.size();
    if (program_.is_filter && !program_.predicate.has_residual()) partner_count_ = std::min<size_t>(partner_count_, 1);
    if (driving_rows_.empty() ||
        program_.predicate.HasUnmatchableKey(driving.store().rows().columns, driving_rows_[0])) {
      partner_count_ = 0;
    }
  }

  void AddPair(uint32_t driving_row, uint32_t probed_row) {
    pairs_[program_.driving_side].push_back(driving_row);
    pairs_[program_.probed_side].push_back(probed_row);
    pair_slots_.push_back(cursor_.slot);
  }

  // Returns the work done, which is at least 1.
  size_t ListPairs(size_t row_budget) {
    for (std::vector<uint32_t>& rows : pairs_) rows.clear();
    pair_slots_.clear();
    if (program_.is_filter && is_driving_row_matched_) cursor_.probed_index = static_cast<uint32_t>(partner_count_);
    size_t work_count = 0;
    while (work_count < row_budget && !IsFinished()) {
      ++work_count;
      if (cursor_.driving_index < driving_rows_.size()) {
        const uint32_t driving_row = driving_rows_[cursor_.driving_index];
        size_t count = std::min(partner_count_ - cursor_.probed_index, row_budget - work_count + 1);
        if (program_.is_filter) count = std::min(count, kFirstProbeCount + cursor_.probed_index);
        for (size_t index = 0; index < count; ++index) AddPair(driving_row, probed_rows_[cursor_.probed_index++]);
        work_count += count - (count > 0);
        if (cursor_.probed_index < partner_count_) break;
        if (MarksDrivingRows()) AddPair(driving_row, kNoRow);
        cursor_ = {cursor_.slot, cursor_.driving_index + 1};
      } else if (PadsProbedRows() && cursor_.probed_index < probed_rows_.size()) {
        AddPair(kNoRow, probed_rows_[cursor_.probed_index++]);
      } else {
        cursor_ = {cursor_.slot + 1};
        if (!IsFinished()) LoadKey();
      }
    }
    return work_count;
  }

  bool IsResult(uint32_t driving_row, uint32_t probed_row, bool is_match) {
    if (driving_row == kNoRow) return is_probed_row_matched_[probed_row] == 0;
    if (probed_row == kNoRow)
      return std::exchange(is_driving_row_matched_, false) == (program_.type == JoinType::kSemi);
    is_driving_row_matched_ |= is_match;
    if (is_match && PadsProbedRows()) is_probed_row_matched_[probed_row] = 1;
    return is_match && !program_.is_filter;
  }

  // Keeps the pairs that are output rows.
  void SelectResults(std::span<const uint8_t> matches) {
    std::vector<uint32_t>& driving_rows = pairs_[program_.driving_side];
    std::vector<uint32_t>& probed_rows = pairs_[program_.probed_side];
    size_t result_count = 0;
    for (size_t index = 0; index < matches.size(); ++index) {
      const bool is_result = IsResult(driving_rows[index], probed_rows[index], matches[index] != 0);
      driving_rows[result_count] = driving_rows[index];
      probed_rows[result_count] = probed_rows[index];
      pair_slots_[result_count] = pair_slots_[index];
      result_count += is_result;
    }
    driving_rows.resize(result_count);
    probed_rows.resize(result_count);
    pair_slots_.resize(result_count);
  }

  Batch CreateOutput() {
    Batch batch{.row_count = pair_slots_.size()};
    for (const size_t side : {kLeftSide, kRightSide}) {
      if (side == kRightSide && program_.is_filter) break;
      program_.inputs[side].LoadColumns(sides_[side].store().rows(), pairs_[side], window_.bounds, batch.columns);
    }
    if (program_.emits_sort_keys) {
      // Only the order of sequences within a key matters, so one counter serves all keys.
      std::vector<int64_t> sequences(batch.row_count);
      for (int64_t& sequence : sequences) sequence = next_sequence_++;
      batch.order.sort_keys = window_.EncodeSortKeys(keys_.ExportKeys(pair_slots_), sequences);
    }
    return batch;
  }

  const JoinProgram& program_;
  FiringWindow window_;
  KeyTable keys_;
  std::array<KeyedRows, 2> sides_;

  std::string restored_progress_;
  Phase phase_ = Phase::kAdding;
  JoinCursor cursor_;
  bool is_driving_row_matched_ = false;
  std::vector<uint8_t> is_probed_row_matched_;  // By row, for a full join.
  int64_t next_sequence_ = 0;

  // The rows of the cursor's key, and how many of the probed ones each driving row is paired with.
  std::span<const uint32_t> driving_rows_;
  std::span<const uint32_t> probed_rows_;
  size_t partner_count_ = 0;

  RowPairs pairs_;
  std::vector<uint32_t> pair_slots_;
};

}  // namespace

OperatorFactory CompileWindowJoinOperator(const LogicalNode& node, bool emits_sort_keys) {
  const auto& join = std::get<WindowJoinNode>(node.operation);
  return [program = std::make_shared<const JoinProgram>(node, join, emits_sort_keys)] {
    return CreateWindowBufferOperator(program->inputs, [program](const FiringWindow& window) {
      return std::make_unique<JoinBuffer>(*program, window);
    });
  };
}

}  // namespace lockstep
