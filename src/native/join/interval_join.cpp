#include "native/join/interval_join.h"

#include <algorithm>

#include "native/join/join_predicate.h"
#include "native/join/row_time_index.h"
#include "native/sort_key.h"
#include "native/timer_queue.h"
#include "state/key_table.h"

namespace lockstep {
namespace {

// The byte after the header's prefix. The side follows the last two.
constexpr char kScalarsTag = 's';
constexpr char kTimersTag = 't';  // The key columns and the timer.
constexpr char kRowsTag = 'r';    // The input columns and whether the row has matched.

constexpr uint32_t kLookupRowCount = 1024;
constexpr size_t kMaxPairCount = 4096;
constexpr size_t kMinCompactedRowCount = 8192;

struct SideDefinition {
  std::vector<DataType> types;
  std::vector<int> key_columns;
  int time_column = -1;
  int64_t reach = 0;
  bool is_outer = false;
};

SideDefinition DefineSide(const LogicalNode& node, size_t side) {
  const auto& join = std::get<IntervalJoinNode>(node.operation);
  return {GetColumnTypes(node.inputs[side]->schema), GetJoinKeyColumns(join.condition, side),
          side == kLeftSide ? join.left_time_column : join.right_time_column,
          side == kLeftSide ? -join.lower_bound : join.upper_bound, IsOuterSide(join.condition.type, side)};
}

struct SideCache {
  explicit SideCache(const SideDefinition& definition) : store(definition.types) {}

  std::vector<uint32_t> CollectCachedRows() const {
    std::vector<uint32_t> rows(index.size() + 1);
    size_t row_count = 0;
    for (uint32_t row = 0; row < store.size(); ++row) {
      rows[row_count] = row;
      row_count += index.ContainsRow(row);
    }
    rows.pop_back();
    return rows;
  }

  void Compact(std::span<const uint32_t> kept_slots, std::span<const uint32_t> new_slots) {
    const std::vector<uint32_t> kept_rows = CollectCachedRows();
    store.Compact(kept_rows);
    KeepElements(kept_rows, is_matched);
    KeepElements(kept_slots, has_timer);
    index.Compact(kept_slots, kept_rows);
    timers.RenumberIds(new_slots);
  }

  RowStore store;                   // Includes evicted rows until the next compaction.
  std::vector<uint8_t> is_matched;  // By row.
  std::vector<uint8_t> has_timer;   // By slot.
  RowTimeIndex index;
  TimerQueue timers;  // For slots.
};

// Consecutive rows of an input batch that have been stored and whose keys have been looked up.
struct PreparedRows {
  uint32_t begin = 0;
  uint32_t first_stored_row = 0;
  std::vector<ColumnPtr> keys;
  std::vector<uint32_t> slots;
};

// Section 9 of docs/flink-semantics.md, whose terms this class uses. Which rows are cached does not depend on the
// residual condition, so steps only list pairs, and FlushPairs tests them together. A listed row without a partner is
// emitted with padding if it has not matched by then.
class IntervalJoin final : public SerialComputation {
 public:
  IntervalJoin(const LogicalNode& node, bool keeps_timer_order)
      : definitions_{DefineSide(node, kLeftSide), DefineSide(node, kRightSide)},
        predicate_(node, std::get<IntervalJoinNode>(node.operation).condition),
        keeps_timer_order_(keeps_timer_order),
        caches_{SideCache(definitions_[kLeftSide]), SideCache(definitions_[kRightSide])} {}

  size_t ProcessRow(size_t side, const Batch& input, uint32_t row, OperatorOutput& output) override {
    PreparedRows& prepared = prepared_rows_[side];
    if (row == 0 || row - prepared.begin >= prepared.slots.size()) PrepareRows(side, input, row);
    const uint32_t index = row - prepared.begin;
    const uint32_t slot = prepared.slots[index];
    const uint32_t stored_row = prepared.first_stored_row + index;
    const size_t other_side = 1 - side;
    const int64_t time = input.columns[definitions_[side].time_column]->data<Timestamp>()[row].millis;
    const int64_t last_match_time = time + definitions_[side].reach;

    const size_t old_pair_count = pair_watermarks_.size();
    if (expirations_[other_side] < last_match_time) {
      if (!predicate_.HasUnmatchableKey(prepared.keys, index)) {
        caches_[other_side].index.VisitRows(slot, time - definitions_[other_side].reach, last_match_time,
                                            [&](uint32_t other_row) { AddPair(side, stored_row, other_row); });
      }
      EvictRows(other_side, slot);
    }
    if (GetOperatorTime() < last_match_time) {
      caches_[side].index.InsertRow(slot, time, stored_row);
      if (caches_[side].has_timer[slot] == 0) SetTimer(side, slot, last_match_time + 1);
    } else if (definitions_[side].is_outer) {
      AddPair(side, stored_row, kNoRow);
    }
    const size_t work_count = pair_watermarks_.size() - old_pair_count;
    if (pair_watermarks_.size() >= kMaxPairCount) FlushPairs(output);
    return work_count;
  }

  size_t ProcessWatermark(int /*table_index*/, int64_t /*watermark*/, int64_t min_watermark,
                          OperatorOutput& output) override {
    watermark_ = min_watermark;
    size_t work_count = 0;
    while (true) {
      const TimerQueue& left_timers = caches_[kLeftSide].timers;
      const bool is_left_due = left_timers.HasDueTimer(watermark_);
      const bool is_right_next =
          caches_[kRightSide].timers.HasDueTimer(is_left_due ? left_timers.GetNextTime() - 1 : watermark_);
      if (!is_left_due && !is_right_next) break;
      work_count += FireTimers(is_right_next ? kRightSide : kLeftSide, output);
    }
    UpdateOutputWatermark();
    return work_count;
  }

  void FinishSteps(OperatorOutput& output) override {
    FlushPairs(output);
    prepared_rows_ = {};
    const size_t stored_count = caches_[kLeftSide].store.size() + caches_[kRightSide].store.size();
    const size_t cached_count = caches_[kLeftSide].index.size() + caches_[kRightSide].index.size();
    if (stored_count >= 2 * cached_count + kMinCompactedRowCount) RemoveEvictedRows();
  }

  int64_t GetOutputWatermark() const override { return output_watermark_; }

  void Snapshot(const std::string& header_prefix, BlockIdSequence& block_ids, StateWriter& writer) override {
    std::string scalars = header_prefix + kScalarsTag;
    ByteWriter(scalars).Write(watermark_);
    ByteWriter(scalars).Write(expirations_);
    writer.Add(block_ids.GenerateId(), {scalars});
    for (const size_t side : {kLeftSide, kRightSide}) {
      const Batch timers = ExportTimers(side);
      WriteBlocks(header_prefix + kTimersTag + static_cast<char>(side), timers, MakeRowRange(0, timers.row_count),
                  block_ids, writer);
      const SideCache& cache = caches_[side];
      auto is_matched = std::make_shared<Column>(DataType{TypeKind::kBoolean}, cache.is_matched.size());
      std::ranges::copy(cache.is_matched, is_matched->mutable_data<uint8_t>());
      Batch rows = cache.store.rows();
      rows.columns.push_back(std::move(is_matched));
      WriteBlocks(header_prefix + kRowsTag + static_cast<char>(side), rows, cache.CollectCachedRows(), block_ids,
                  writer);
    }
  }

  void Restore(ByteReader& header, const Batch& rows) override {
    const char tag = header.Read<char>();
    if (tag == kScalarsTag) {
      watermark_ = header.Read<int64_t>();
      expirations_ = header.Read<std::array<int64_t, 2>>();
      UpdateOutputWatermark();
    } else if (tag == kTimersTag) {
      ImportTimers(header.Read<uint8_t>(), rows);
    } else {
      ImportRows(header.Read<uint8_t>(), rows);
    }
  }

  OperatorMetrics GetMetrics() const override {
    OperatorMetrics metrics{.state_bytes = keys_.GetByteSize()};
    for (const SideCache& cache : caches_) {
      metrics.open_group_count += cache.index.size();
      metrics.state_bytes += cache.store.GetByteSize() + cache.is_matched.capacity() + cache.index.GetByteSize() +
                             cache.timers.GetByteSize();
    }
    return metrics;
  }

 private:
  int64_t GetOperatorTime() const { return std::max<int64_t>(watermark_, 0); }

  void UpdateOutputWatermark() {
    const bool has_lag = watermark_ != kMinWatermark && watermark_ != kMaxWatermark;
    output_watermark_ =
        watermark_ - (has_lag ? std::max(definitions_[kLeftSide].reach, definitions_[kRightSide].reach) : 0);
  }

  // Also makes every array large enough for the stored rows.
  std::vector<uint32_t> FindOrInsertKeys(std::vector<ColumnPtr> keys, size_t row_count) {
    std::vector<uint32_t> slots(row_count);
    keys_.FindOrInsert({std::move(keys), row_count}, slots.data());
    for (SideCache& cache : caches_) {
      cache.is_matched.resize(cache.store.size());
      cache.has_timer.resize(keys_.size());
      cache.index.Resize(keys_.size(), cache.store.size());
    }
    return slots;
  }

  void PrepareRows(size_t side, const Batch& input, uint32_t begin) {
    const std::vector<uint32_t> rows = MakeRowRange(begin, std::min<size_t>(begin + kLookupRowCount, input.row_count));
    PreparedRows& prepared = prepared_rows_[side];
    prepared = {begin, static_cast<uint32_t>(caches_[side].store.size())};
    caches_[side].store.Append(input.columns, rows);
    for (const int column : definitions_[side].key_columns) {
      prepared.keys.push_back(TakeRows(*input.columns[column], rows));
    }
    prepared.slots = FindOrInsertKeys(prepared.keys, rows.size());
    for (const SideCache& cache : caches_) cache.index.PrefetchSlots(prepared.slots);
  }

  void AddPair(size_t side, uint32_t row, uint32_t other_row) {
    pairs_[side].push_back(row);
    pairs_[1 - side].push_back(other_row);
    pair_watermarks_.push_back(output_watermark_);
  }

  void SetTimer(size_t side, uint32_t slot, int64_t time) {
    caches_[side].has_timer[slot] = 1;
    caches_[side].timers.AddTimer(time, slot);
  }

  void EvictRows(size_t side, uint32_t slot) {
    expirations_[side] = watermark_ == kMaxWatermark ? kMaxWatermark : GetOperatorTime() - definitions_[side].reach - 1;
    caches_[side].index.RemoveRows(slot, expirations_[side], [&](uint32_t row) {
      if (definitions_[side].is_outer) AddPair(side, row, kNoRow);
    });
  }

  // Fires the side's timers of one time, and returns their number.
  size_t FireTimers(size_t side, OperatorOutput& output) {
    SideCache& cache = caches_[side];
    fired_slots_.clear();
    cache.timers.PopTimers(kNoRow, fired_slots_);
    if (keeps_timer_order_ && definitions_[side].is_outer && fired_slots_.size() > 1) SortByKey(fired_slots_);
    cache.index.PrefetchSlots(fired_slots_);
    for (const uint32_t slot : fired_slots_) {
      EvictRows(side, slot);
      cache.has_timer[slot] = 0;
      if (!cache.index.IsEmpty(slot))
        SetTimer(side, slot, cache.index.GetFirstTime(slot) + definitions_[side].reach + 1);
      if (pair_watermarks_.size() >= kMaxPairCount) FlushPairs(output);
    }
    return fired_slots_.size();
  }

  void SortByKey(std::vector<uint32_t>& slots) const {
    const std::vector<int64_t> zeros(slots.size());
    const ColumnPtr sort_keys = EncodeSortKeys({zeros, zeros, zeros, keys_.ExportKeys(slots)});
    std::vector<uint32_t> indexes = MakeRowRange(0, slots.size());
    std::ranges::sort(indexes, {}, [&](uint32_t index) { return sort_keys->data<StringRef>()[index].view(); });
    for (uint32_t& index : indexes) index = slots[index];
    slots = std::move(indexes);
  }

  bool IsResult(uint32_t left_row, uint32_t right_row, bool is_match) {
    if (right_row == kNoRow) return caches_[kLeftSide].is_matched[left_row] == 0;
    if (left_row == kNoRow) return caches_[kRightSide].is_matched[right_row] == 0;
    if (is_match && definitions_[kLeftSide].is_outer) caches_[kLeftSide].is_matched[left_row] = 1;
    if (is_match && definitions_[kRightSide].is_outer) caches_[kRightSide].is_matched[right_row] = 1;
    return is_match;
  }

  void FlushPairs(OperatorOutput& output) {
    const std::vector<uint8_t> matches =
        predicate_.MatchPairs(pairs_, [&](size_t side, int column, std::span<const uint32_t> rows) {
          return TakeRows(*caches_[side].store.rows().columns[column], rows);
        });
    Batch batch;
    for (size_t index = 0; index < matches.size(); ++index) {
      if (!IsResult(pairs_[kLeftSide][index], pairs_[kRightSide][index], matches[index] != 0)) continue;
      for (std::vector<uint32_t>& rows : pairs_) rows[batch.row_count] = rows[index];
      pair_watermarks_[batch.row_count++] = pair_watermarks_[index];
    }
    if (batch.row_count > 0) {
      for (const size_t side : {kLeftSide, kRightSide}) {
        for (const ColumnPtr& column : caches_[side].store.rows().columns) {
          batch.columns.push_back(TakeRowsOrNulls(*column, std::span(pairs_[side]).first(batch.row_count)));
        }
      }
      batch.order.watermarks = MakeBigIntColumn(std::span(pair_watermarks_).first(batch.row_count));
      output.Emit(0, std::move(batch));
    }
    for (std::vector<uint32_t>& rows : pairs_) rows.clear();
    pair_watermarks_.clear();
  }

  Batch ExportTimers(size_t side) const {
    std::vector<uint32_t> slots;
    std::vector<int64_t> times;
    caches_[side].timers.VisitTimers([&](int64_t time, uint32_t slot) {
      slots.push_back(slot);
      times.push_back(time);
    });
    Batch timers{slots.size(), keys_.ExportKeys(slots)};
    timers.columns.push_back(MakeBigIntColumn(times));
    return timers;
  }

  void ImportTimers(size_t side, const Batch& timers) {
    const std::vector<uint32_t> slots =
        FindOrInsertKeys({timers.columns.begin(), timers.columns.end() - 1}, timers.row_count);
    const auto* times = timers.columns.back()->data<int64_t>();
    for (size_t row = 0; row < slots.size(); ++row) SetTimer(side, slots[row], times[row]);
  }

  void ImportRows(size_t side, const Batch& rows) {
    SideCache& cache = caches_[side];
    const auto first_row = static_cast<uint32_t>(cache.store.size());
    cache.store.Append(rows.columns, MakeRowRange(0, rows.row_count));
    const std::vector<uint32_t> slots =
        FindOrInsertKeys(SelectElements(rows.columns, definitions_[side].key_columns), rows.row_count);
    const auto* times = rows.columns[definitions_[side].time_column]->data<Timestamp>();
    for (uint32_t row = 0; row < slots.size(); ++row) {
      cache.index.InsertRow(slots[row], times[row].millis, first_row + row);
      cache.is_matched[first_row + row] = rows.columns.back()->data<uint8_t>()[row];
    }
  }

  // A key has cached rows only while it has a timer.
  void RemoveEvictedRows() {
    std::vector<uint32_t> kept_slots;
    for (uint32_t slot = 0; slot < keys_.size(); ++slot) {
      if ((caches_[kLeftSide].has_timer[slot] | caches_[kRightSide].has_timer[slot]) != 0) kept_slots.push_back(slot);
    }
    const std::vector<uint32_t> new_slots = InvertSelection(kept_slots, keys_.size());
    for (SideCache& cache : caches_) cache.Compact(kept_slots, new_slots);
    keys_.Compact(kept_slots);
    keys_.Reserve(new_slots.size());
  }

  std::array<SideDefinition, 2> definitions_;
  JoinPredicate predicate_;
  bool keeps_timer_order_;

  int64_t watermark_ = kMinWatermark;
  int64_t output_watermark_ = kMinWatermark;
  std::array<int64_t, 2> expirations_ = {};
  KeyTable keys_;
  std::array<SideCache, 2> caches_;

  std::array<PreparedRows, 2> prepared_rows_;
  std::vector<uint32_t> fired_slots_;
  RowPairs pairs_;
  std::vector<int64_t> pair_watermarks_;
};

}  // namespace

std::unique_ptr<SerialComputation> CreateIntervalJoin(const LogicalNode& node, bool keeps_timer_order) {
  return std::make_unique<IntervalJoin>(node, keeps_timer_order);
}

}  // namespace lockstep
