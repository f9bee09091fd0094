#include "native/join/interval_join.h"

#include <algorithm>

#include "native/join/join_predicate.h"
#include "native/join/row_cache.h"
#include "native/join/row_time_list.h"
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
constexpr size_t kMaxPrefetchedTimerCount = 256;
constexpr size_t kMaxPairCount = 4096;
constexpr size_t kMinCompactedKeyCount = 8192;
constexpr size_t kSnapshotBlockRowCount = 16384;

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
  RowCache rows;
  TimerQueue timers;  // For slots.
  size_t timer_count = 0;
};

// By side. Both share a cache line.
struct alignas(32) KeyRows : std::array<RowTimeList, 2> {};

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
        caches_{{{RowCache(definitions_[kLeftSide].types)}, {RowCache(definitions_[kRightSide].types)}}} {}

  size_t ProcessRow(size_t side, const Batch& input, uint32_t row, OperatorOutput& output) override {
    ++step_index_;
    PreparedRows& prepared = prepared_rows_[side];
    if (row == 0 || row - prepared.begin >= prepared.slots.size()) PrepareRows(side, input, row);
    const uint32_t index = row - prepared.begin;
    PrefetchKeys(prepared.slots, index);
    const uint32_t slot = prepared.slots[index];
    KeyRows& key_rows = key_rows_[slot];
    const uint32_t stored_row = prepared.first_stored_row + index;
    const size_t other_side = 1 - side;
    const int64_t time = input.columns[definitions_[side].time_column]->data<Timestamp>()[row].millis;
    const int64_t last_match_time = time + definitions_[side].reach;

    const size_t old_pair_count = pair_watermarks_.size();
    if (expirations_[other_side] < last_match_time) {
      if (!key_rows[other_side].IsEmpty() && !predicate_.HasUnmatchableKey(prepared.keys, index)) {
        key_rows[other_side].VisitRows(time - definitions_[other_side].reach, last_match_time,
                                       [&](uint32_t other_row) { AddPair(side, stored_row, other_row); });
      }
      EvictRows(other_side, slot);
    }
    if (GetOperatorTime() < last_match_time) {
      key_rows[side].InsertRow(time, stored_row, list_byte_size_);
      caches_[side].rows.AddCachedRow(stored_row);
      if (!key_rows[side].has_timer()) SetTimer(side, slot, last_match_time + 1);
    } else if (definitions_[side].is_outer) {
      AddPair(side, stored_row, kNoRow);
    }
    const size_t work_count = pair_watermarks_.size() - old_pair_count;
    if (pair_watermarks_.size() >= kMaxPairCount) FlushPairs(output);
    return work_count;
  }

  size_t ProcessWatermark(int /*table_index*/, int64_t /*watermark*/, int64_t min_watermark,
                          OperatorOutput& output) override {
    ++step_index_;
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
    step_index_ = -1;
    prepared_rows_ = {};
    for (const size_t side : {kLeftSide, kRightSide}) FreeEvictedRows(side);
    if (keys_.size() >=
        2 * (caches_[kLeftSide].timer_count + caches_[kRightSide].timer_count) + kMinCompactedKeyCount) {
      RemoveUnusedKeys();
    }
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
      const std::vector<uint32_t> rows = ListCachedRows(side);
      for (size_t begin = 0; begin < rows.size(); begin += kSnapshotBlockRowCount) {
        const auto block_rows = std::span(rows).subspan(begin, std::min(kSnapshotBlockRowCount, rows.size() - begin));
        writer.Add(block_ids.GenerateId(),
                   {header_prefix + kRowsTag + static_cast<char>(side), caches_[side].rows.ExportRows(block_rows)});
      }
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
    OperatorMetrics metrics{.state_bytes =
                                keys_.GetByteSize() + key_rows_.capacity() * sizeof(KeyRows) + list_byte_size_};
    for (const SideCache& cache : caches_) {
      metrics += {cache.rows.cached_row_count(), cache.rows.byte_size() + cache.timers.GetByteSize()};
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

  std::vector<uint32_t> FindOrInsertKeys(std::vector<ColumnPtr> keys, size_t row_count) {
    std::vector<uint32_t> slots(row_count);
    keys_.FindOrInsert({std::move(keys), row_count}, slots.data());
    key_rows_.resize(keys_.size());
    return slots;
  }

  void PrepareRows(size_t side, const Batch& input, uint32_t begin) {
    RowCache& cache = caches_[side].rows;
    const uint32_t row_count =
        std::min<size_t>(std::min(kLookupRowCount, cache.GetFreeRowCount()), input.row_count - begin);
    const std::vector<uint32_t> rows = MakeRowRange(begin, begin + row_count);
    PreparedRows& prepared = prepared_rows_[side];
    prepared = {begin, cache.Append(input.columns, begin, row_count)};
    for (const int column : definitions_[side].key_columns) {
      prepared.keys.push_back(TakeRows(*input.columns[column], rows));
    }
    prepared.slots = FindOrInsertKeys(prepared.keys, rows.size());
  }

  // A loop over `slots` calls this at each `index`. It loads the lists ahead of it, and their arrays at half the
  // distance.
  void PrefetchKeys(std::span<const uint32_t> slots, size_t index) const {
    constexpr size_t kDistance = 32;
    if (index == 0) {
      for (const uint32_t slot : slots.first(std::min(kDistance, slots.size()))) __builtin_prefetch(&key_rows_[slot]);
    }
    if (index + kDistance < slots.size()) __builtin_prefetch(&key_rows_[slots[index + kDistance]]);
    if (index + kDistance / 2 >= slots.size()) return;
    for (const RowTimeList& list : key_rows_[slots[index + kDistance / 2]]) list.Prefetch();
  }

  void AddPair(size_t side, uint32_t row, uint32_t other_row) {
    pairs_[side].push_back(row);
    pairs_[1 - side].push_back(other_row);
    pair_watermarks_.push_back(output_watermark_);
    pair_steps_.push_back(step_index_);
  }

  void SetTimer(size_t side, uint32_t slot, int64_t time) {
    key_rows_[slot][side].SetHasTimer(true);
    ++caches_[side].timer_count;
    caches_[side].timers.AddTimer(time, slot);
  }

  void EvictRows(size_t side, uint32_t slot) {
    expirations_[side] = watermark_ == kMaxWatermark ? kMaxWatermark : GetOperatorTime() - definitions_[side].reach - 1;
    key_rows_[slot][side].RemoveRows(expirations_[side], list_byte_size_, [&](uint32_t row) {
      caches_[side].rows.RemoveCachedRow(row);
      if (definitions_[side].is_outer) AddPair(side, row, kNoRow);
    });
  }

  // One millisecond has too few timers to overlap their cache misses, so this loads the keys of the next two.
  void PrefetchTimers(size_t side, int64_t time) const {
    const auto peek_timers = [&](int64_t distance) {
      const std::span<const uint32_t> slots = caches_[side].timers.PeekTimers(time + distance);
      return slots.first(std::min(slots.size(), kMaxPrefetchedTimerCount));
    };
    for (const uint32_t slot : peek_timers(2)) __builtin_prefetch(&key_rows_[slot]);
    for (const uint32_t slot : peek_timers(1)) key_rows_[slot][side].Prefetch();
  }

  // Fires the side's timers of one time, and returns their number if they can emit rows.
  size_t FireTimers(size_t side, OperatorOutput& output) {
    SideCache& cache = caches_[side];
    fired_slots_.clear();
    const int64_t time = cache.timers.GetNextTime();
    cache.timers.PopTimers(kNoRow, fired_slots_);
    PrefetchTimers(side, time);
    if (keeps_timer_order_ && definitions_[side].is_outer && fired_slots_.size() > 1) SortByKey(fired_slots_);
    cache.timer_count -= fired_slots_.size();
    for (size_t index = 0; index < fired_slots_.size(); ++index) {
      if (fired_slots_.size() > kMaxPrefetchedTimerCount) PrefetchKeys(fired_slots_, index);
      const uint32_t slot = fired_slots_[index];
      EvictRows(side, slot);
      RowTimeList& list = key_rows_[slot][side];
      list.SetHasTimer(false);
      if (!list.IsEmpty()) SetTimer(side, slot, list.GetFirstTime() + definitions_[side].reach + 1);
      if (pair_watermarks_.size() >= kMaxPairCount) FlushPairs(output);
    }
    return definitions_[side].is_outer ? fired_slots_.size() : 0;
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
    if (right_row == kNoRow) return !caches_[kLeftSide].rows.IsMatched(left_row);
    if (left_row == kNoRow) return !caches_[kRightSide].rows.IsMatched(right_row);
    if (is_match && definitions_[kLeftSide].is_outer) caches_[kLeftSide].rows.MarkMatched(left_row);
    if (is_match && definitions_[kRightSide].is_outer) caches_[kRightSide].rows.MarkMatched(right_row);
    return is_match;
  }

  void FlushPairs(OperatorOutput& output) {
    const std::vector<uint8_t> matches =
        predicate_.MatchPairs(pairs_, [&](size_t side, int column, std::span<const uint32_t> rows) {
          return caches_[side].rows.TakeRows(column, rows);
        });
    Batch batch;
    for (size_t index = 0; index < matches.size(); ++index) {
      if (!IsResult(pairs_[kLeftSide][index], pairs_[kRightSide][index], matches[index] != 0)) continue;
      for (std::vector<uint32_t>& rows : pairs_) rows[batch.row_count] = rows[index];
      pair_steps_[batch.row_count] = pair_steps_[index];
      pair_watermarks_[batch.row_count++] = pair_watermarks_[index];
    }
    if (batch.row_count > 0) {
      for (const size_t side : {kLeftSide, kRightSide}) {
        for (size_t column = 0; column < definitions_[side].types.size(); ++column) {
          batch.columns.push_back(caches_[side].rows.TakeRows(column, std::span(pairs_[side]).first(batch.row_count)));
        }
      }
      batch.order.watermarks = MakeBigIntColumn(std::span(pair_watermarks_).first(batch.row_count));
      batch.order.positions = MakeBigIntColumn(std::span(pair_steps_).first(batch.row_count));
      output.Emit(0, std::move(batch));
    }
    for (std::vector<uint32_t>& rows : pairs_) rows.clear();
    pair_watermarks_.clear();
    pair_steps_.clear();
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
    if (rows.row_count == 0) return;
    const std::vector<uint32_t> stored_rows =
        caches_[side].rows.ImportRows(CopyRows(rows.columns, MakeRowRange(0, rows.row_count)));
    const std::vector<uint32_t> slots =
        FindOrInsertKeys(SelectElements(rows.columns, definitions_[side].key_columns), rows.row_count);
    const auto* times = rows.columns[definitions_[side].time_column]->data<Timestamp>();
    for (uint32_t row = 0; row < slots.size(); ++row) {
      key_rows_[slots[row]][side].InsertRow(times[row].millis, stored_rows[row], list_byte_size_);
    }
  }

  // In order of arrival.
  std::vector<uint32_t> ListCachedRows(size_t side) const {
    std::vector<uint32_t> rows;
    rows.reserve(caches_[side].rows.cached_row_count());
    for (const KeyRows& key_rows : key_rows_) {
      key_rows[side].VisitRows(kMinWatermark, kMaxWatermark, [&](uint32_t row) { rows.push_back(row); });
    }
    caches_[side].rows.SortRows(rows);
    return rows;
  }

  void FreeEvictedRows(size_t side) {
    RowCache& cache = caches_[side].rows;
    cache.FreeEvictedBlocks();
    if (!cache.IsFragmented()) return;
    const std::vector<uint32_t> new_rows = cache.Compact(ListCachedRows(side));
    for (KeyRows& key_rows : key_rows_) key_rows[side].RenumberRows(new_rows);
  }

  // A key has cached rows only while it has a timer.
  void RemoveUnusedKeys() {
    std::vector<uint32_t> kept_slots(key_rows_.size());
    size_t kept_count = 0;
    for (uint32_t slot = 0; slot < key_rows_.size(); ++slot) {
      kept_slots[kept_count] = slot;
      kept_count += int{key_rows_[slot][kLeftSide].has_timer()} | int{key_rows_[slot][kRightSide].has_timer()};
    }
    kept_slots.resize(kept_count);
    const std::vector<uint32_t> new_slots = InvertSelection(kept_slots, keys_.size());
    for (SideCache& cache : caches_) cache.timers.RenumberIds(new_slots);
    KeepElements(kept_slots, key_rows_);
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
  std::vector<KeyRows> key_rows_;  // By slot.
  size_t list_byte_size_ = 0;
  std::array<SideCache, 2> caches_;

  std::array<PreparedRows, 2> prepared_rows_;
  std::vector<uint32_t> fired_slots_;
  RowPairs pairs_;
  std::vector<int64_t> pair_watermarks_;
  std::vector<int64_t> pair_steps_;
  int64_t step_index_ = -1;
};

}  // namespace

std::unique_ptr<SerialComputation> CreateIntervalJoin(const LogicalNode& node, bool keeps_timer_order) {
  return std::make_unique<IntervalJoin>(node, keeps_timer_order);
}

}  // namespace lockstep
