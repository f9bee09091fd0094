#include "native/over/over_frames.h"

#include <algorithm>
#include <set>

namespace lockstep {
namespace {

constexpr size_t kMinObsoleteRowCount = 256;

size_t ComputeCompactionThreshold(size_t needed_row_count, size_t slot_count) {
  return 2 * needed_row_count + slot_count / 2 + kMinObsoleteRowCount;
}

std::vector<int> ListArgumentColumns(const OverAggregateNode& over) {
  std::set<int> columns;
  for (const AggregateCall& call : over.aggregates) columns.insert(call.argument_column);
  for (const LagCall& lag : over.lags) columns.insert(lag.column);
  return {columns.lower_bound(0), columns.end()};
}

}  // namespace

OverFrames::OverFrames(const OverAggregateNode& over, const std::vector<DataType>& input_types)
    : is_bounded_(over.frame.preceding.has_value()),
      argument_columns_(ListArgumentColumns(over)),
      arguments_(SelectElements(input_types, argument_columns_)) {
  const auto find_argument = [&](int column) {
    return column < 0 ? -1 : static_cast<int>(std::ranges::find(argument_columns_, column) - argument_columns_.begin());
  };
  for (const AggregateCall& call : over.aggregates)
    calls_.push_back({CreateOverAccumulator(call, is_bounded_), find_argument(call.argument_column)});
  for (const LagCall& lag : over.lags) calls_.push_back({CreateLagAccumulator(lag.offset), find_argument(lag.column)});
}

void OverFrames::SetSlotCount(size_t slot_count) {
  slot_count_ = slot_count;
  if (is_bounded_) frames_.resize(slot_count);
}

void OverFrames::ReserveRows(size_t row_count) {
  const size_t capacity = ComputeCompactionThreshold(row_count, slot_count_) * 9 / 8;
  rows_.reserve(capacity);
  arguments_.Reserve(capacity);
}

void OverFrames::OrderRetractions(std::span<FrameStep> retractions, JavaLongSet& times) {
  const auto get_time = [&](size_t index) { return rows_[retractions[index].row].time; };
  if (get_time(0) != get_time(retractions.size() - 1)) {
    ranked_rows_.clear();
    for (const FrameStep& step : retractions) ranked_rows_.emplace_back(times.GetRank(rows_[step.row].time), step.row);
    std::ranges::sort(ranked_rows_);
    for (size_t index = 0; index < retractions.size(); ++index) retractions[index].row = ranked_rows_[index].second;
  }
  for (size_t index = 0; index < retractions.size(); ++index) {
    if (index == 0 || get_time(index) != get_time(index - 1)) times.Remove(get_time(index));
  }
}

std::vector<ColumnPtr> OverFrames::ComputeOutputs(const Batch& input, std::span<const uint32_t> added_rows) {
  arguments_.Append(SelectElements(input.columns, argument_columns_), added_rows);
  return ApplySteps(added_rows.size());
}

std::vector<ColumnPtr> OverFrames::ApplySteps(size_t output_count) {
  LOCKSTEP_CHECK(arguments_.size() == rows_.size(), "{} of {} rows have arguments", arguments_.size(), rows_.size());
  for (const ColumnPtr& column : arguments_.rows().columns) {
    VisitStorage(column->storage(), [&]<typename T>() {
      for (const FrameStep& step : steps_) __builtin_prefetch(column->data<T>() + step.row);
    });
  }
  std::vector<ColumnPtr> outputs;
  outputs.reserve(calls_.size());
  for (const auto& [accumulator, index] : calls_) {
    const Column* arguments = index < 0 ? nullptr : arguments_.rows().columns[index].get();
    outputs.push_back(accumulator->ApplySteps({steps_, arguments, slot_count_, output_count}));
  }
  steps_.clear();
  return outputs;
}

std::vector<ColumnPtr> OverFrames::ExportTotals(std::span<const uint32_t> slots) {
  LOCKSTEP_CHECK(steps_.empty(), "{} steps have not been applied", steps_.size());
  ApplySteps(0);  // Gives new slots their initial totals.
  std::vector<ColumnPtr> columns;
  for (const Call& call : calls_) call.accumulator->ExportTotals(slots, columns);
  return columns;
}

void OverFrames::ImportTotals(std::span<const uint32_t> slots, std::span<const ColumnPtr> columns) {
  for (const Call& call : calls_) call.accumulator->ImportTotals(slots, columns);
  LOCKSTEP_CHECK(columns.empty(), "{} columns of totals belong to no call", columns.size());
}

OverFrames::SlotRows OverFrames::ExportRows() const {
  std::vector<uint8_t> is_needed(rows_.size(), is_bounded_);
  if (!is_bounded_) {
    for (const Call& call : calls_) call.accumulator->MarkNeededRows(is_needed);
  }
  std::vector<uint32_t> rows;
  std::vector<uint32_t> slots;
  std::vector<int64_t> times;
  for (uint32_t row = 0; row < rows_.size(); ++row) {
    if (is_needed[row] == 0 || rows_[row].slot == kNoRow) continue;
    rows.push_back(row);
    slots.push_back(rows_[row].slot);
    times.push_back(rows_[row].time);
  }
  Batch batch = TakeRows(arguments_.rows(), rows);
  batch.columns.insert(batch.columns.begin(), MakeBigIntColumn(times));
  return {std::move(batch), std::move(slots)};
}

void OverFrames::ImportRows(std::span<const uint32_t> slots, std::span<const ColumnPtr> columns) {
  constexpr size_t kMaxStepCount = 4096;
  const auto* times = columns.front()->data<int64_t>();
  for (size_t begin = 0; begin < slots.size(); begin += kMaxStepCount) {
    const std::vector<uint32_t> rows = MakeRowRange(begin, std::min(begin + kMaxStepCount, slots.size()));
    for (const uint32_t row : rows) AppendRow(FrameStep::Kind::kRestore, slots[row], times[row]);
    arguments_.Append(columns.subspan(1), rows);
    ApplySteps(0);
  }
  if (!is_bounded_) needed_row_count_ += slots.size();
}

bool OverFrames::NeedsCompaction() const {
  return rows_.size() >= ComputeCompactionThreshold(needed_row_count_, slot_count_);
}

size_t OverFrames::GetByteSize() const {
  size_t byte_size = arguments_.GetByteSize() + rows_.capacity() * sizeof(FrameRow) +
                     frames_.capacity() * sizeof(Frame) + steps_.capacity() * sizeof(FrameStep);
  for (const Call& call : calls_) byte_size += call.accumulator->GetByteSize();
  return byte_size;
}

}  // namespace lockstep
