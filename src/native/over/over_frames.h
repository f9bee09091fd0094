#pragma once

#include <memory>
#include <span>
#include <vector>

#include "expression/java_long_set.h"
#include "native/over/over_accumulator.h"
#include "native/row_store.h"

namespace lockstep {

// The frames of all keys of an OVER aggregate, by slot. Changes are first recorded as steps, which ComputeOutputs then
// applies to one accumulator after another. Not thread-safe.
class OverFrames {
 public:
  // Rows as (time, arguments...), with their slots.
  struct SlotRows {
    Batch rows;
    std::vector<uint32_t> slots;
  };

  OverFrames(const OverAggregateNode& over, const std::vector<DataType>& input_types);

  void SetSlotCount(size_t slot_count);

  // Makes room for the rows up to the next compaction, after an import of `row_count`.
  void ReserveRows(size_t row_count);

  // Both are for bounded frames.
  void PrefetchFrame(uint32_t slot) const { __builtin_prefetch(&frames_[slot]); }
  void PrefetchEndRows(uint32_t slot) const {
    if (frames_[slot].size == 0) return;
    __builtin_prefetch(&rows_[frames_[slot].first_row]);
    __builtin_prefetch(&rows_[frames_[slot].last_row]);
  }

  void AddRow(uint32_t slot, int64_t time, bool has_output) {
    AppendRow(has_output ? FrameStep::Kind::kAddAndOutput : FrameStep::Kind::kAdd, slot, time);
  }
  void AddOutput(uint32_t slot) { steps_.push_back({FrameStep::Kind::kOutput, slot}); }

  // These three are for bounded frames. With `times`, rows leave in its order, and their times leave it.
  void RetractRowsBeyond(uint32_t slot, size_t max_size) {
    while (frames_[slot].size > max_size) RetractFirstRow(slot);
  }
  void RetractRowsBefore(uint32_t slot, int64_t min_time, JavaLongSet* times) {
    const size_t first_step = steps_.size();
    while (frames_[slot].first_time < min_time) RetractFirstRow(slot);
    if (times != nullptr && steps_.size() > first_step) OrderRetractions(std::span(steps_).subspan(first_step), *times);
  }
  void ResetFrame(uint32_t slot) {
    RetractRowsBeyond(slot, 0);
    steps_.push_back({FrameStep::Kind::kReset, slot});
  }

  // Applies the steps and returns a column for each call. `added_rows` of `input` are the rows of AddRow, in its order;
  // there must be as many outputs. The methods below require that no step is left.
  std::vector<ColumnPtr> ComputeOutputs(const Batch& input, std::span<const uint32_t> added_rows);

  // A new instance that imports both exports has the same state, without obsolete rows.
  std::vector<ColumnPtr> ExportTotals(std::span<const uint32_t> slots);
  void ImportTotals(std::span<const uint32_t> slots, std::span<const ColumnPtr> columns);
  SlotRows ExportRows() const;
  void ImportRows(std::span<const uint32_t> slots, std::span<const ColumnPtr> columns);

  // Whether that copy would cost no more than the obsolete rows did.
  bool NeedsCompaction() const;

  size_t GetByteSize() const;

 private:
  struct Call {
    std::unique_ptr<OverAccumulator> accumulator;
    int argument_index = -1;  // In `arguments_`.
  };

  struct Frame {
    int64_t first_time = INT64_MAX;  // So that a frame from which nothing expires loads no row.
    uint32_t first_row = kNoRow;
    uint32_t last_row = kNoRow;
    uint32_t size = 0;
  };

  struct FrameRow {
    int64_t time = 0;
    uint32_t slot = 0;  // kNoRow after its retraction.
    uint32_t next_row = kNoRow;
  };

  void AppendRow(FrameStep::Kind kind, uint32_t slot, int64_t time) {
    const auto row = static_cast<uint32_t>(rows_.size());
    rows_.push_back({time, slot});
    steps_.push_back({kind, slot, row});
    if (!is_bounded_) return;
    Frame& frame = frames_[slot];
    (frame.size++ == 0 ? frame.first_row : rows_[frame.last_row].next_row) = row;
    frame.last_row = row;
    frame.first_time = std::min(frame.first_time, time);
    ++needed_row_count_;
  }

  void RetractFirstRow(uint32_t slot) {
    Frame& frame = frames_[slot];
    steps_.push_back({FrameStep::Kind::kRetract, slot, frame.first_row});
    rows_[frame.first_row].slot = kNoRow;
    frame.first_row = rows_[frame.first_row].next_row;
    frame.first_time = --frame.size == 0 ? INT64_MAX : rows_[frame.first_row].time;
    --needed_row_count_;
  }

  void OrderRetractions(std::span<FrameStep> retractions, JavaLongSet& times);
  std::vector<ColumnPtr> ApplySteps(size_t output_count);

  bool is_bounded_;
  std::vector<int> argument_columns_;  // Of the input.
  RowStore arguments_;
  std::vector<FrameRow> rows_;  // By row of `arguments_`.
  std::vector<Call> calls_;
  size_t slot_count_ = 0;
  std::vector<Frame> frames_;    // Only for bounded frames.
  size_t needed_row_count_ = 0;  // For unbounded frames, the number of imported rows.
  std::vector<FrameStep> steps_;
  std::vector<std::pair<uint64_t, uint32_t>> ranked_rows_;  // Reused by OrderRetractions.
};

}  // namespace lockstep
