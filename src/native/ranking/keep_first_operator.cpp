#include "native/ranking/keep_first_operator.h"

#include <algorithm>

#include "native/row_store.h"
#include "native/sort_key.h"
#include "native/timer_queue.h"
#include "state/key_table.h"

namespace lockstep {
namespace {

constexpr std::string_view kKeysHeader = "keys";
constexpr std::string_view kCandidatesHeader = "candidates";  // The key, the input columns and the fire time.
constexpr size_t kKeyBlockSize = 16384;
constexpr uint64_t kFirstKeyBlockId = uint64_t{1} << 32;  // Above the ids of the candidates' blocks.
constexpr size_t kMinCompactedRowCount = 1024;
constexpr size_t kMaxEmittedRowCount = 4096;

// Keeps every key forever, and a row only until it is emitted. A row that is not late cannot precede a candidate that
// is due, so it does not matter how far emission lags.
class KeepFirstOperator final : public Operator {
 public:
  KeepFirstOperator(const LogicalNode& node, bool emits_sort_keys)
      : deduplicate_(std::get<DeduplicateNode>(node.operation)),
        emits_sort_keys_(emits_sort_keys),
        store_(GetColumnTypes(node.schema)) {}

  void Process(std::span<const Batch> inputs, OperatorOutput& output) override {
    const Batch& input = inputs.front();
    if (input.row_count == 0) return;
    const auto* times = input.columns[deduplicate_.time_column]->data<Timestamp>();
    const int64_t* watermarks = input.order.watermarks ? input.order.watermarks->data<int64_t>() : nullptr;
    const auto get_watermark = [&](uint32_t row) { return watermarks != nullptr ? watermarks[row] : kMinWatermark; };

    std::vector<uint32_t> rows;
    std::vector<uint32_t> late_rows;
    rows.reserve(input.row_count);
    for (uint32_t row = 0; row < input.row_count; ++row) {
      (times[row].millis < get_watermark(row) ? late_rows : rows).push_back(row);
    }
    if (!late_rows.empty()) output.ReportLateRows(0, input, late_rows, Lateness::kDropped);

    std::vector<uint32_t> slots(rows.size());
    keys_.FindOrInsert({SelectElements(input.columns, deduplicate_.key_columns), input.row_count}, rows, slots.data());
    std::vector<uint32_t> accepted_rows;
    for (size_t index = 0; index < rows.size(); ++index) {
      const int64_t time = times[rows[index]].millis;
      if (slots[index] == candidate_rows_.size()) {
        candidate_rows_.push_back(kNoRow);
      } else if (const uint32_t row = candidate_rows_[slots[index]]; row == kNoRow || time >= candidates_[row].time) {
        continue;
      }
      AddCandidate({time, slots[index], time == get_watermark(rows[index])});
      accepted_rows.push_back(rows[index]);
    }
    store_.Append(input.columns, accepted_rows);
  }

  void Advance(int64_t watermark, size_t row_budget, OperatorOutput& output) override {
    std::vector<uint32_t> rows;
    std::vector<int64_t> fire_times;
    row_budget = std::max<size_t>(row_budget, 1);
    for (size_t work_count = 0; work_count < row_budget && HasDueWork(watermark);) {
      const int64_t fire_time = timers_.GetNextTime();
      const size_t begin = rows.size();
      timers_.PopTimers(std::min(row_budget - work_count, kMaxEmittedRowCount), rows);
      work_count += rows.size() - begin;
      const auto is_replaced = [&](uint32_t row) { return !IsCurrent(row); };
      rows.erase(std::remove_if(rows.begin() + static_cast<ptrdiff_t>(begin), rows.end(), is_replaced), rows.end());
      fire_times.resize(rows.size(), fire_time);
      if (rows.size() >= kMaxEmittedRowCount) EmitRows(rows, fire_times, output);
    }
    EmitRows(rows, fire_times, output);
    if (store_.size() >= 2 * current_count_ + kMinCompactedRowCount) RemoveObsoleteRows();
  }

  bool HasDueWork(int64_t watermark) const override { return timers_.HasDueTimer(watermark); }

  int64_t GetOutputWatermark(int64_t watermark) const override {
    return HasDueWork(watermark) ? timers_.GetNextTime() - 1 : watermark;
  }

  void Snapshot(StateWriter& writer) override {
    // Keys are only appended.
    const std::shared_ptr<const KeyTable> keys = keys_.ShareRecords();
    for (size_t begin = 0; begin < keys_.size(); begin += kKeyBlockSize) {
      const size_t end = std::min(begin + kKeyBlockSize, keys_.size());
      const uint64_t block_id = kFirstKeyBlockId + begin / kKeyBlockSize;
      if (end <= written_key_count_ && writer.Reuse(block_id)) continue;
      writer.AddDeferred(block_id, [=] {
        return StateBlock{std::string(kKeysHeader), {end - begin, keys->ExportKeyRange(begin, end)}};
      });
    }
    written_key_count_ = keys_.size();

    std::vector<uint32_t> rows(candidates_.size());
    auto delays = std::make_shared<std::vector<uint8_t>>(candidates_.size());
    for (uint32_t row = 0, count = 0; row < candidates_.size(); count += candidates_[row++].is_current) {
      rows[count] = row;
      (*delays)[row] = candidates_[row].is_at_watermark;
    }
    rows.resize(current_count_);
    const auto read_candidates = [read_rows = store_.PinRows(), delays,
                                  node = deduplicate_](std::span<const uint32_t> block_rows) {
      Batch block = read_rows(block_rows);
      std::vector<int64_t> fire_times(block.row_count);
      for (size_t index = 0; index < fire_times.size(); ++index)
        fire_times[index] =
            block.columns[node.time_column]->data<Timestamp>()[index].millis + (*delays)[block_rows[index]];
      const std::vector<ColumnPtr> key_columns = SelectElements(block.columns, node.key_columns);
      block.columns.insert(block.columns.begin(), key_columns.begin(), key_columns.end());
      block.columns.push_back(MakeBigIntColumn(fire_times));
      return block;
    };
    BlockIdSequence block_ids;
    WriteDeferredBlocks(std::string(kCandidatesHeader), read_candidates, std::move(rows), block_ids, writer);
  }

  void Restore(const StateBlock& block) override {
    const Batch& rows = block.rows;
    if (rows.row_count == 0) return;
    const auto key_end = rows.columns.begin() + std::ssize(deduplicate_.key_columns);
    std::vector<uint32_t> slots(rows.row_count);
    keys_.FindOrInsert({{rows.columns.begin(), key_end}, rows.row_count}, slots.data());
    candidate_rows_.resize(keys_.size(), kNoRow);
    if (block.header == kKeysHeader) return;

    const std::span<const ColumnPtr> columns(key_end, rows.columns.end() - 1);
    const auto* times = columns[deduplicate_.time_column]->data<Timestamp>();
    const auto* fire_times = rows.columns.back()->data<int64_t>();
    for (size_t row = 0; row < rows.row_count; ++row)
      AddCandidate({times[row].millis, slots[row], fire_times[row] != times[row].millis});
    store_.Append(columns, MakeRowRange(0, rows.row_count));
  }

  OperatorMetrics GetMetrics() const override {
    return {keys_.size(), keys_.GetByteSize() + store_.GetByteSize() + timers_.GetByteSize() +
                              candidate_rows_.capacity() * sizeof(uint32_t) +
                              candidates_.capacity() * sizeof(Candidate)};
  }

 private:
  struct Candidate {
    int64_t time = 0;
    uint32_t slot = 0;
    bool is_at_watermark = false;
    bool is_current = true;  // Neither replaced nor emitted.

    int64_t GetFireTime() const { return time + is_at_watermark; }
  };

  bool IsCurrent(uint32_t row) const { return row != kNoRow && candidates_[row].is_current; }

  // The caller appends the candidate's row to `store_`.
  void AddCandidate(Candidate candidate) {
    const auto row = static_cast<uint32_t>(candidates_.size());
    candidates_.push_back(candidate);
    if (const uint32_t replaced_row = std::exchange(candidate_rows_[candidate.slot], row); replaced_row != kNoRow) {
      candidates_[replaced_row].is_current = false;
    } else {
      ++current_count_;
    }
    timers_.AddTimer(candidate.GetFireTime(), row);
  }

  // The timers of replaced candidates stay, with the id kNoRow.
  void RemoveObsoleteRows() {
    std::vector<uint32_t> kept_rows;
    for (uint32_t row = 0; row < candidates_.size(); ++row) {
      if (!candidates_[row].is_current) continue;
      candidate_rows_[candidates_[row].slot] = static_cast<uint32_t>(kept_rows.size());
      kept_rows.push_back(row);
    }
    timers_.RenumberIds(InvertSelection(kept_rows, candidates_.size()));
    KeepElements(kept_rows, candidates_);
    store_.Compact(kept_rows);
  }

  // Empties both vectors.
  void EmitRows(std::vector<uint32_t>& rows, std::vector<int64_t>& fire_times, OperatorOutput& output) {
    if (rows.empty()) return;
    Batch batch = TakeRows(store_.rows(), rows);
    std::vector<int64_t> times;
    times.reserve(rows.size());
    for (const uint32_t row : rows) {
      candidate_rows_[candidates_[row].slot] = kNoRow;
      candidates_[row].is_current = false;
      times.push_back(candidates_[row].time);
    }
    current_count_ -= rows.size();
    if (emits_sort_keys_) {
      batch.order.sort_keys =
          EncodeSortKeys({fire_times, times, times, SelectElements(batch.columns, deduplicate_.key_columns)});
    }
    for (int64_t& fire_time : fire_times) --fire_time;
    batch.order.watermarks = MakeBigIntColumn(fire_times);
    output.Emit(0, std::move(batch));
    rows.clear();
    fire_times.clear();
  }

  DeduplicateNode deduplicate_;
  bool emits_sort_keys_;
  KeyTable keys_;
  std::vector<uint32_t> candidate_rows_;  // By slot; kNoRow once the key has emitted.
  RowStore store_;
  std::vector<Candidate> candidates_;  // By row of `store_`, including replaced and emitted ones.
  TimerQueue timers_;                  // For rows of `store_`.
  size_t current_count_ = 0;
  size_t written_key_count_ = 0;
};

}  // namespace

std::unique_ptr<Operator> CreateKeepFirstOperator(const LogicalNode& node, bool emits_sort_keys) {
  return std::make_unique<KeepFirstOperator>(node, emits_sort_keys);
}

}  // namespace lockstep
