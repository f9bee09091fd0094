#include "native/join/interval_join_core.h"

#include <algorithm>

#include "native/sort_key.h"

namespace lockstep {
namespace {

constexpr char kWatermarkTag = 'W';
constexpr char kRowsTag = 'R';  // The side follows.

constexpr uint32_t kLookupRowCount = 1024;
// Spilled rows are searched for so many input rows at once.
constexpr size_t kMaxSearchRowCount = 65536;
// A search is valid until the watermark has advanced this many times as far as since the previous one.
constexpr int64_t kHorizonFactor = 8;
// A key is hot in a block if it has this share of the rows, and at least the given number.
constexpr size_t kHotKeyDivisor = 2;
constexpr size_t kMinHotKeyRowCount = 64;
constexpr size_t kMinIndivisibleRowsPerKey = 8;
constexpr int64_t kMinCleanupRowCount = 16384;

// Other rows must be in their list, because an input row can evict them or leave its match to the resolver.
bool CanBeStreamed(const SpilledRow& row) { return row.time == row.timer_time && row.time > 0; }

}  // namespace

IntervalJoinCore::IntervalJoinCore(const IntervalJoinProgram& program, Options options, ResultConsumer consume_results)
    : program_(program),
      options_(std::move(options)),
      consume_results_(std::move(consume_results)),
      caches_{RowCache(program.sides[kLeftSide], *options_.pages, options_.keeps_order),
              RowCache(program.sides[kRightSide], *options_.pages, options_.keeps_order)},
      rows_until_cleanup_(kMinCleanupRowCount) {
  RaiseWatermark(kMinWatermark);
}

void IntervalJoinCore::RaiseWatermark(int64_t watermark) {
  watermark_ = std::max(watermark_, watermark);
  for (const size_t side : {kLeftSide, kRightSide})
    expired_times_[side] = program_.sides[side].GetExpiration(watermark_);
}

// Fires the key's timer if it is due.
inline RowTimeList& IntervalJoinCore::GetCurrentRows(size_t side, uint32_t slot) {
  RowTimeList& list = key_rows_[slot][side];
  if (!list.IsEmpty() && list.GetTimerTime() <= expired_times_[side])
    list.FireTimer(expired_times_[side], list_byte_size_);
  return list;
}

IntervalJoinCore::ArrivingRow IntervalJoinCore::AddRow(size_t side, const Batch& input, uint32_t row) {
  PreparedRows& prepared = prepared_rows_[side];
  if (row == 0 || row - prepared.begin >= prepared.slots.size()) PrepareRows(side, input, row);
  if (expired_times_[side] > prepared.horizon) [[unlikely]]
    LoadSpilledRows(side, input, row);
  prepared.has_next_row = row + 1 < input.row_count;
  const uint32_t index = row - prepared.begin;
  PrefetchKeys(prepared.slots, index);
  const IntervalJoinSide& definition = program_.sides[side];
  __builtin_prefetch(prepared.times + row + 32);
  const int64_t time = prepared.times[row].millis;
  const ArrivingRow arriving{.side = side,
                             .row = prepared.first_stored_row + index,
                             .slot = prepared.slots[index],
                             .first_match_time = time - program_.sides[1 - side].reach,
                             .last_match_time = time + definition.reach,
                             .can_match = !program_.predicate.HasUnmatchableKey(prepared.columns, row),
                             .is_cached = std::max<int64_t>(watermark_, 0) < time + definition.reach,
                             .is_late = definition.IsLate(time, watermark_)};
  GetCurrentRows(1 - side, arriving.slot);
  if (arriving.is_cached) {
    RowTimeList& list = GetCurrentRows(side, arriving.slot);
    const int64_t timer_time = list.IsEmpty() ? time : std::max(time, list.GetTimerTime());
    list.InsertRow(time, arriving.row, timer_time, list_byte_size_);
    caches_[side].CacheRow(arriving.row, time, definition.GetExpiryTime(timer_time));
    timer_times_[side].AddTime(definition.GetExpiryTime(timer_time));
  }
  return arriving;
}

template <typename Visit>
void IntervalJoinCore::VisitPartners(const ArrivingRow& row, int64_t min_time, int64_t max_time, const Visit& visit) {
  const RowCache& cache = caches_[1 - row.side];
  const RowTimeList& list = GetPartners(row);
  if (!cache.HasSpilledRows()) [[likely]] {
    list.VisitRows(min_time, max_time, [&](int64_t /*time*/, uint32_t partner) { visit(partner); });
  } else if (!options_.keeps_order) {
    // In order of time, a hot key would read each page many times.
    std::vector<uint32_t> partners;
    list.VisitRows(min_time, max_time, [&](int64_t /*time*/, uint32_t partner) { partners.push_back(partner); });
    std::ranges::sort(partners, {}, [](uint32_t partner) { return partner / RowBlock::kMaxRowCount; });
    std::ranges::for_each(partners, visit);
  } else {
    // A spilled row returns to its list after later rows of the same time.
    std::vector<std::pair<uint64_t, uint32_t>> tied_partners;
    const auto visit_tied_partners = [&] {
      std::ranges::sort(tied_partners);
      for (const auto& [sequence_number, partner] : tied_partners) visit(partner);
      tied_partners.clear();
    };
    int64_t tied_time = 0;
    list.VisitRows(min_time, max_time, [&](int64_t time, uint32_t partner) {
      if (std::exchange(tied_time, time) != time) visit_tied_partners();
      tied_partners.emplace_back(cache.GetSequenceNumber(partner), partner);
    });
    visit_tied_partners();
  }
}

void IntervalJoinCore::MatchStreamedRows(const ArrivingRow& row) {
  const auto& streamed_blocks = prepared_rows_[row.side].streamed_blocks;
  const auto first_rows = streamed_blocks.find(row.slot);
  if (first_rows == streamed_blocks.end() || !row.can_match) return;
  RowCache& cache = caches_[1 - row.side];
  for (const uint32_t first_row : first_rows->second) {
    std::vector<uint32_t> partners;
    for (const SpilledRow& partner : cache.LoadUnfoundRows(first_row)) {
      if (CanBeStreamed(partner) && partner.time > expired_times_[1 - row.side] &&
          partner.time >= row.first_match_time && partner.time <= row.last_match_time) {
        partners.push_back(first_row + partner.offset);
      }
    }
    std::vector<uint32_t> slots(partners.size());
    if (!partners.empty()) keys_.Find({cache.TakeKeys(partners), partners.size()}, slots.data());
    for (size_t index = 0; index < partners.size(); ++index) {
      if (slots[index] == row.slot) AddPair(row.side, row.row, partners[index], watermark_);
    }
  }
}

void IntervalJoinCore::MatchRow(const ArrivingRow& row) {
  if (!prepared_rows_[row.side].streamed_blocks.empty()) [[unlikely]]
    MatchStreamedRows(row);
  const RowTimeList& partners = GetPartners(row);
  if (partners.IsEmpty()) return;
  if (row.can_match) {
    VisitPartners(row, row.first_match_time, row.last_match_time,
                  [&](uint32_t partner) { AddPair(row.side, row.row, partner, watermark_); });
  }
  const int64_t expired_time = expired_times_[1 - row.side];
  if (partners.GetFirstTime() <= expired_time) EvictPartners(row, expired_time);
}

void IntervalJoinCore::EvictPartners(const ArrivingRow& row, int64_t max_time) {
  const size_t side = 1 - row.side;
  VisitPartners(row, kMinWatermark, max_time, [&](uint32_t partner) {
    caches_[side].SetFlag(partner, RowCache::kEvicted);
    if (program_.sides[side].is_outer) AddPair(side, partner, kNoRow, watermark_);
  });
  key_rows_[row.slot][side].RemoveRows(max_time, list_byte_size_);
}

std::vector<uint32_t> IntervalJoinCore::FindOrInsertKeys(const std::vector<ColumnPtr>& stored_columns, RowList rows) {
  const auto key_columns = std::span(stored_columns).first(program_.sides[kLeftSide].key_column_count);
  std::vector<uint32_t> slots(rows.size());
  keys_.FindOrInsert({{key_columns.begin(), key_columns.end()}, rows[rows.size() - 1] + 1}, rows, slots.data());
  key_rows_.resize(keys_.size());
  return slots;
}

void IntervalJoinCore::PrepareRows(size_t side, const Batch& input, uint32_t begin) {
  RowCache& cache = caches_[side];
  const uint32_t row_count =
      std::min<size_t>(std::min(kLookupRowCount, cache.GetFreeRowCount()), input.row_count - begin);
  PreparedRows& prepared = prepared_rows_[side];
  prepared.begin = begin;
  prepared.columns = SelectElements(input.columns, program_.sides[side].stored_columns);
  prepared.times = prepared.columns[program_.sides[side].time_index]->data<Timestamp>();
  if (begin == 0 || begin + row_count > prepared.loaded_end) LoadSpilledRows(side, input, begin);
  prepared.first_stored_row = cache.Append(prepared.columns, begin, row_count, options_.shares_strings);
  prepared.slots = FindOrInsertKeys(prepared.columns, RowList(begin, row_count));
  rows_until_cleanup_ -= row_count;
  rows_until_spill_ -= row_count;
}

// A loop over `slots` calls this at each `index`. It loads the lists ahead of it, and their arrays at half the
// distance.
inline void IntervalJoinCore::PrefetchKeys(std::span<const uint32_t> slots, size_t index) const {
  constexpr size_t kDistance = 32;
  if (index == 0) {
    for (const uint32_t slot : slots.first(std::min(kDistance, slots.size()))) __builtin_prefetch(&key_rows_[slot]);
  }
  if (index + kDistance < slots.size()) __builtin_prefetch(&key_rows_[slots[index + kDistance]]);
  if (index + kDistance / 2 >= slots.size()) return;
  for (const RowTimeList& list : key_rows_[slots[index + kDistance / 2]]) list.Prefetch();
}

ColumnPtr IntervalJoinCore::EncodeKeys(size_t side, std::span<const uint32_t> rows) {
  const std::vector<int64_t> zeros(rows.size());
  return EncodeSortKeys({zeros, zeros, zeros, caches_[side].TakeKeys(rows)});
}

std::string IntervalJoinCore::EncodeKey(const ArrivingRow& row) {
  return std::string(EncodeKeys(row.side, {&row.row, 1})->data<StringRef>()->view());
}

int64_t IntervalJoinCore::GetNextPaddingTime() const {
  return std::min(caches_[kLeftSide].GetNextDueTime(), caches_[kRightSide].GetNextDueTime());
}

bool IntervalJoinCore::HasDuePadding(int64_t watermark) const {
  return GetNextPaddingTime() <= std::min(watermark, kMaxWatermark - 1);
}

int64_t IntervalJoinCore::FindMarkerLimit(int64_t output_watermark) {
  int64_t limit = output_watermark;
  for (RowCache& cache : caches_) limit = cache.FindTimeBeforeUnmatchedRows(limit);
  LOCKSTEP_CHECK(limit >= marker_limit_, "an interval join has an unmatched row at {}, behind its marker limit {}",
                 limit + 1, marker_limit_);
  return marker_limit_ = limit;
}

void IntervalJoinCore::PadEvictedRows(size_t max_pair_count, std::optional<int64_t> result_watermark) {
  if (options_.keeps_order && HasDuePadding(watermark_)) return PadEvictedRowsInOrder(result_watermark.value());
  std::vector<uint32_t> rows;
  while (HasDuePadding(watermark_) && listed_pair_count() < max_pair_count) {
    const int64_t time = GetNextPaddingTime();
    const size_t side = caches_[kLeftSide].GetNextDueTime() == time ? kLeftSide : kRightSide;
    rows.clear();
    caches_[side].PopDueRows(max_pair_count - listed_pair_count(), rows);
    for (const uint32_t row : rows) AddPair(side, row, kNoRow, result_watermark.value_or(time - 1));
  }
}

// Timers fire by (time, side, key). The first timer of a key evicts all of its rows that are due.
void IntervalJoinCore::PadEvictedRowsInOrder(int64_t result_watermark) {
  struct DueRow {
    int64_t timer_time = 0;
    size_t side = 0;
    std::string_view key;
    int64_t time = 0;
    uint64_t sequence_number = 0;
    uint32_t row = 0;

    auto operator<=>(const DueRow& other) const = default;
  };
  std::vector<DueRow> due_rows;
  std::array<ColumnPtr, 2> keys;
  for (const size_t side : {kLeftSide, kRightSide}) {
    RowCache& cache = caches_[side];
    std::vector<uint32_t> rows;
    std::vector<int64_t> eviction_times;
    while (cache.HasDueRows(watermark_)) {
      const int64_t time = cache.GetNextDueTime();
      cache.PopDueRows(kNoRow, rows);
      eviction_times.resize(rows.size(), time);
    }
    if (std::ranges::all_of(rows, [&](uint32_t row) { return cache.HasFlag(row, RowCache::kMatched); })) continue;
    keys[side] = EncodeKeys(side, rows);
    const ColumnPtr times = cache.TakeRows(program_.sides[side].time_index, rows);
    absl::flat_hash_map<std::string_view, int64_t> first_timer_times;
    for (size_t index = 0; index < rows.size(); ++index) {
      const std::string_view key = keys[side]->data<StringRef>()[index].view();
      const int64_t timer_time = first_timer_times.try_emplace(key, eviction_times[index]).first->second;
      if (cache.HasFlag(rows[index], RowCache::kMatched)) continue;
      due_rows.push_back({timer_time, side, key, times->data<Timestamp>()[index].millis,
                          cache.GetSequenceNumber(rows[index]), rows[index]});
    }
  }
  std::ranges::sort(due_rows);
  for (const DueRow& due : due_rows) {
    if (options_.announce_padding) options_.announce_padding(due.timer_time, due.side, due.key, due.time);
    AddPair(due.side, due.row, kNoRow, result_watermark);
  }
}

bool IntervalJoinCore::IsResult(uint32_t left_row, uint32_t right_row, bool is_match) {
  if (left_row == kNoRow || right_row == kNoRow) {
    RowCache& cache = caches_[left_row == kNoRow ? kRightSide : kLeftSide];
    const uint32_t row = std::min(left_row, right_row);
    const bool needs_padding = !cache.HasFlag(row, RowCache::kMatched);
    cache.SetFlag(row, RowCache::kMatched);
    return needs_padding;
  }
  if (is_match && program_.sides[kLeftSide].is_outer) caches_[kLeftSide].SetFlag(left_row, RowCache::kMatched);
  if (is_match && program_.sides[kRightSide].is_outer) caches_[kRightSide].SetFlag(right_row, RowCache::kMatched);
  return is_match;
}

void IntervalJoinCore::FlushPairs() {
  const auto resize_pairs = [&](size_t count) {
    for (std::vector<uint32_t>& rows : pairs_.rows) rows.resize(count);
    pairs_.watermarks.resize(count);
    pairs_.steps.resize(count);
  };
  if (pairs_.steps.empty()) return;
  flushed_pair_count_ += pairs_.steps.size();
  if (program_.predicate.has_residual() || program_.sides[kLeftSide].is_outer || program_.sides[kRightSide].is_outer) {
    const std::vector<uint8_t> matches =
        program_.predicate.MatchPairs(pairs_.rows, [&](size_t side, int column, std::span<const uint32_t> rows) {
          return caches_[side].TakeRows(program_.sides[side].stored_indexes[column], rows);
        });
    size_t result_count = 0;
    for (size_t index = 0; index < matches.size(); ++index) {
      if (!IsResult(pairs_.rows[kLeftSide][index], pairs_.rows[kRightSide][index], matches[index] != 0)) continue;
      for (std::vector<uint32_t>& rows : pairs_.rows) rows[result_count] = rows[index];
      pairs_.steps[result_count] = pairs_.steps[index];
      pairs_.watermarks[result_count++] = pairs_.watermarks[index];
    }
    resize_pairs(result_count);
  }
  if (!pairs_.steps.empty()) consume_results_(pairs_);
  resize_pairs(0);
}

Batch IntervalJoinCore::LoadRows(const RowPairs& pairs) {
  Batch batch{.row_count = pairs[kLeftSide].size()};
  for (const size_t side : {kLeftSide, kRightSide}) {
    for (const int index : program_.sides[side].stored_indexes)
      batch.columns.push_back(caches_[side].TakeRows(index, pairs[side]));
  }
  return batch;
}

void IntervalJoinCore::FinishSteps() {
  LOCKSTEP_CHECK(pairs_.steps.empty(), "{} pairs are not flushed", pairs_.steps.size());
  version1_state_.Clear();
  for (const size_t side : {kLeftSide, kRightSide}) {
    caches_[side].FreeExpiredBlocks(watermark_);
    PreparedRows& prepared = prepared_rows_[side];
    if (!prepared.has_next_row || !caches_[side].IsStored(prepared.first_stored_row)) prepared = {};
  }
  if (rows_until_cleanup_ <= 0 || (watermark_ == kMaxWatermark && keys_.size() != 0)) RemoveUnusedKeys();
  MoveToPagesIfNeeded();
}

void IntervalJoinCore::ClearLists() {
  prepared_rows_ = {};
  keys_ = {};
  key_rows_ = std::vector<KeyRows>();
  list_byte_size_ = 0;
}

size_t IntervalJoinCore::GetListByteSize() const {
  return keys_.GetByteSize() + key_rows_.capacity() * sizeof(KeyRows) + list_byte_size_;
}

void IntervalJoinCore::MoveToPagesIfNeeded() {
  const size_t byte_size =
      GetListByteSize() + caches_[kLeftSide].movable_byte_size() + caches_[kRightSide].movable_byte_size();
  if (!ShouldMoveToPages(*options_.pages, byte_size)) return;
  const size_t capacity = options_.pages->manager()->capacity();
  if (rows_until_spill_ > 0 && byte_size < capacity / 4) return;
  const bool has_many_keys = keys_.size() * kMinIndivisibleRowsPerKey > GetMetrics().open_group_count;
  if (options_.is_divisible && has_many_keys && byte_size <= capacity &&
      std::ranges::none_of(caches_, &RowCache::HasSpilledRows))
    return;
  rows_until_spill_ = 0;
  ClearLists();
  for (RowCache& cache : caches_) cache.MoveToPages();
}

void IntervalJoinCore::LoadSpilledRows(size_t side, const Batch& input, uint32_t begin) {
  if (std::ranges::none_of(caches_, &RowCache::HasSpilledRows) || watermark_ == kMaxWatermark) return;
  PreparedRows& prepared = prepared_rows_[side];
  prepared.streamed_blocks.clear();
  prepared.loaded_end = std::min(input.row_count, begin + kMaxSearchRowCount);
  const int64_t expired_time = expired_times_[side];
  const int64_t previous_time = std::min(expired_time, std::exchange(searched_expired_times_[side], expired_time));
  prepared.horizon = expired_time + kHorizonFactor * (expired_time - previous_time + 1);
  const Batch stored_rows = TakeRows({input.row_count, prepared.columns}, MakeRowRange(begin, prepared.loaded_end));
  const IntervalJoinSide& definition = program_.sides[side];
  const std::vector<uint32_t> key_hashes = HashJoinKeys(definition, stored_rows.columns, stored_rows.row_count);
  const std::vector<uint32_t> slots = FindOrInsertKeys(stored_rows.columns, RowList(0, stored_rows.row_count));
  const auto* times = stored_rows.columns[definition.time_index]->data<Timestamp>();
  RowDemand demand(stored_rows.row_count, prepared.horizon);
  int64_t min_time = kMaxWatermark;
  for (size_t row = 0; row < stored_rows.row_count; ++row) {
    const RowTimeList& list = key_rows_[slots[row]][side];
    bool has_later_row = false;
    list.VisitRowsBackward(kMaxWatermark, [&](int64_t last_time, uint32_t /*row*/) {
      has_later_row = std::max(last_time, list.GetTimerTime()) > times[row].millis;
      return false;
    });
    demand.AddInputRow(key_hashes[row], slots[row], times[row].millis, has_later_row);
    min_time = std::min(min_time, times[row].millis);
  }
  caches_[side].MarkLaterRows(demand, min_time);
  LoadSpilledRows(side, demand);
  demand.SelectPartners(program_.sides[1 - side].reach, definition.reach);
  LoadSpilledRows(1 - side, demand);
}

void IntervalJoinCore::LoadSpilledRows(size_t side, RowDemand& demand) {
  RowCache& cache = caches_[side];
  cache.FindSpilledRows(demand, watermark_, [&](uint32_t first_row, std::vector<SpilledRow> found_rows) {
    // A key with half of the rows is likely to have one of three.
    const size_t min_hot_count = std::max(cache.GetBlockRowCount(first_row) / kHotKeyDivisor, kMinHotKeyRowCount);
    for (size_t attempt = 0; attempt < 3 && !options_.keeps_order && found_rows.size() >= min_hot_count; ++attempt) {
      const uint32_t key_hash = found_rows[found_rows.size() * attempt / 3].key_hash;
      const auto is_streamed = [&](const SpilledRow& row) { return row.key_hash == key_hash && CanBeStreamed(row); };
      const std::optional<uint32_t> slot = demand.FindSlotWithSharedPartners(key_hash);
      if (!slot || static_cast<size_t>(std::ranges::count_if(found_rows, is_streamed)) < min_hot_count) continue;
      prepared_rows_[1 - side].streamed_blocks[*slot].push_back(first_row);
      std::erase_if(found_rows, is_streamed);
    }
    if (found_rows.empty()) return;
    std::vector<uint32_t> rows(found_rows.size());
    for (size_t index = 0; index < rows.size(); ++index) rows[index] = first_row + found_rows[index].offset;
    const std::vector<uint32_t> slots = FindOrInsertKeys(cache.TakeKeys(rows), RowList(0, rows.size()));
    for (size_t index = 0; index < rows.size(); ++index) {
      const SpilledRow& found = found_rows[index];
      demand.RecordFoundRow(found, slots[index]);
      if (!cache.MarkFound(rows[index])) continue;
      ++rows_until_spill_;
      GetCurrentRows(side, slots[index]).InsertRow(found.time, rows[index], found.timer_time, list_byte_size_);
    }
  });
}

// Runs after as many rows as it has kept, so its cost per row is constant.
void IntervalJoinCore::RemoveUnusedKeys() {
  std::vector<uint32_t> kept_slots;
  std::array<size_t, 2> row_counts = {};
  for (uint32_t slot = 0; slot < key_rows_.size(); ++slot) {
    for (const RowTimeList& list : key_rows_[std::min<size_t>(slot + 16, key_rows_.size() - 1)]) list.Prefetch();
    bool has_rows = false;
    for (const size_t side : {kLeftSide, kRightSide}) {
      const size_t row_count = GetCurrentRows(side, slot).GetRowCount();
      row_counts[side] += row_count;
      has_rows |= row_count != 0;
    }
    if (has_rows) kept_slots.push_back(slot);
  }
  rows_until_cleanup_ = row_counts[kLeftSide] + row_counts[kRightSide] + kMinCleanupRowCount;
  if (!HasDuePadding(watermark_) && std::ranges::none_of(caches_, &RowCache::HasSpilledRows) &&
      (caches_[kLeftSide].IsFragmented(row_counts[kLeftSide]) ||
       caches_[kRightSide].IsFragmented(row_counts[kRightSide]))) {
    ClearLists();
    for (const size_t side : {kLeftSide, kRightSide})
      caches_[side].Compact(watermark_, [&](const auto& imported) { IndexRows(side, imported, watermark_); });
  } else if (kept_slots.size() < keys_.size() * 3 / 4) {
    const size_t old_key_count = keys_.size();
    prepared_rows_ = {};
    KeepElements(kept_slots, key_rows_);
    keys_.Compact(kept_slots);
    keys_.Reserve(std::min(old_key_count, 2 * kept_slots.size()));
  }
}

void IntervalJoinCore::IndexRows(size_t side, const RowCache::ImportedRows& imported, int64_t watermark) {
  const IntervalJoinSide& definition = program_.sides[side];
  const Batch& rows = imported.rows;
  const std::vector<uint32_t> slots = FindOrInsertKeys(rows.columns, RowList(0, rows.row_count));
  const auto* times = rows.columns[definition.time_index]->data<Timestamp>();
  const auto* eviction_times = rows.columns[definition.stored_types.size()]->data<int64_t>();
  for (uint32_t row = 0; row < rows.row_count; ++row) {
    if (eviction_times[row] <= watermark) continue;  // It only awaits its padding.
    timer_times_[side].AddTime(eviction_times[row]);
    key_rows_[slots[row]][side].InsertRow(times[row].millis, imported.first_row + row,
                                          eviction_times[row] - definition.GetExpiryTime(0), list_byte_size_);
  }
}

void IntervalJoinCore::Snapshot(const std::string& header_prefix, BlockIdSequence& block_ids, StateWriter& writer) {
  prepared_rows_ = {};  // Their block must not change while the writer reads it.
  std::string header = header_prefix + kWatermarkTag;
  ByteWriter(header).Write(watermark_);
  writer.Add(block_ids.GenerateId(), {header});
  for (const size_t side : {kLeftSide, kRightSide})
    caches_[side].Snapshot(header_prefix + kRowsTag + static_cast<char>(side), watermark_, block_ids, writer);
}

void IntervalJoinCore::Restore(char tag, ByteReader& header, const Batch& rows) {
  if (tag == kWatermarkTag) return RaiseWatermark(restored_watermark_ = header.Read<int64_t>());
  const size_t side = header.Read<uint8_t>();
  if (rows.row_count == 0) return;
  if (tag == kVersion1TimersTag) return version1_state_.AddTimers(side, rows);
  LOCKSTEP_CHECK(tag == kRowsTag || tag == kVersion1RowsTag, "a block of an interval join has the tag {}", int{tag});
  caches_.at(side).ImportRows(tag == kRowsTag ? rows : version1_state_.ConvertRows(side, program_.sides[side], rows),
                              restored_watermark_,
                              [&](const auto& imported) { IndexRows(side, imported, restored_watermark_); });
  MoveToPagesIfNeeded();
}

OperatorMetrics IntervalJoinCore::GetMetrics() const {
  OperatorMetrics metrics{.state_bytes = GetListByteSize()};
  for (const size_t side : {kLeftSide, kRightSide}) {
    metrics += caches_[side].GetMetrics();
    metrics.state_bytes += timer_times_[side].GetByteSize();
  }
  return metrics;
}

}  // namespace lockstep
