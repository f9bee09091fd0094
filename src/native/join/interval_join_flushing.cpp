#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "native/join/interval_join_core.h"
#include "native/table_flush.h"

// The methods of IntervalJoinCore that move rows between its caches and its runs, and that consult the runs.
namespace lockstep {
namespace {

constexpr size_t kMaxPairedEntryBytes = size_t{512} << 10;

}  // namespace

void IntervalJoinCore::FlushRowsIfNeeded() {
  const size_t byte_size = GetTableByteSize();
  if (rows_until_flush_ >= 0 || !ShouldFlushTable(*options_.pages, byte_size, byte_size)) return;
  rows_until_flush_ = 0;
  ClearLists();
  for (const size_t side : {kLeftSide, kRightSide}) {
    caches_[side].ReleaseBlocks(watermark_, [&](const Batch& rows) {
      const Batch kept_rows = flushed_rows_[side].AddBlock(rows, expired_times_[side]);
      rows_until_flush_ += static_cast<int64_t>(kept_rows.row_count);
      ImportRows(side, kept_rows, watermark_);
    });
    flushed_rows_[side].FinishFlush();
  }
  UpdateNextReturnTime();
}

void IntervalJoinCore::LookUpFlushedPartners(size_t side) {
  PreparedRows& prepared = prepared_rows_[side];
  KeyedRuns& runs = flushed_rows_[1 - side].runs();
  prepared.flushed_partners = {};
  if (runs.IsEmpty()) return;
  const IntervalJoinSide& definition = program_.sides[side];
  std::vector<RowLookup> lookups;
  for (uint32_t index = 0; index < prepared.slots.size(); ++index) {
    const int64_t time = prepared.times[prepared.begin + index].millis;
    const RowLookup lookup{index, time - program_.sides[1 - side].reach, time + definition.reach};
    if (lookup.min_time <= runs.max_time() &&
        !program_.predicate.HasUnmatchableKey(prepared.columns, prepared.begin + index))
      lookups.push_back(lookup);
  }
  prepared.flushed_partners = {{&runs, prepared.key_columns, prepared.begin}, lookups, expired_times_[1 - side]};
}

void IntervalJoinCore::LookUpFlushedTimers(size_t side) {
  PreparedRows& prepared = prepared_rows_[side];
  KeyedRuns& runs = flushed_rows_[side].runs();
  prepared.flushed_timers = {};
  if (runs.IsEmpty()) return;
  for (const uint32_t slot : prepared.slots) __builtin_prefetch(&key_rows_[slot]);
  // By slot: the key's timer, and its greatest timer time, if the preceding rows are cached and none expires.
  absl::flat_hash_map<uint32_t, std::pair<int64_t, int64_t>> timer_ranges;
  const bool is_in_order =
      std::ranges::is_sorted(std::span(prepared.times + prepared.begin, prepared.slots.size()), {}, &Timestamp::millis);
  if (!is_in_order) timer_ranges.reserve(prepared.slots.size());
  std::vector<RowLookup> lookups;
  std::vector<uint32_t> deferred_indexes;
  for (uint32_t index = 0; index < prepared.slots.size(); ++index) {
    const int64_t time = prepared.times[prepared.begin + index].millis;
    if (time <= expired_times_[side]) continue;
    const RowTimeList& list = GetCurrentRows(side, prepared.slots[index]);
    std::pair range(time, time);
    if (!list.IsEmpty()) range = {list.GetTimerTime(), std::max(list.GetTimerTime(), list.GetLastTime())};
    // Preceding rows matter only if they are later, or follow a later one.
    auto& [timer_time, max_time] = is_in_order && range.second <= time
                                       ? range
                                       : timer_ranges.try_emplace(prepared.slots[index], range).first->second;
    if (timer_time > time) {
      lookups.push_back({index});
    } else if (max_time > time) {
      deferred_indexes.push_back(index);
    } else if (time < runs.max_time()) {
      lookups.push_back({index, time + 1});
    }
    max_time = std::max(max_time, time);
  }
  prepared.flushed_timers = {
      {&runs, prepared.key_columns, prepared.begin}, prepared.slots.size(), std::move(lookups), expired_times_[side]};
  for (const uint32_t index : deferred_indexes) prepared.flushed_timers.DeferLookup(index);
}

// Merges both by time, and then in order of arrival.
void IntervalJoinCore::MatchFlushedAndListedRows(const ArrivingRow& row) {
  const size_t side = 1 - row.side;
  std::vector<std::pair<int64_t, uint32_t>> listed_partners;
  GetPartners(row).VisitRows(row.first_match_time, row.last_match_time,
                             [&](int64_t time, uint32_t partner) { listed_partners.emplace_back(time, partner); });
  auto listed = listed_partners.begin();
  const auto is_listed_earlier = [&](const RunEntry& entry) {
    if (listed->first != entry.time) return listed->first < entry.time;
    return caches_[side].GetSequenceNumber(listed->second) < FlushedJoinRows::GetSequenceNumber(entry);
  };
  const PreparedRows& prepared = prepared_rows_[row.side];
  prepared.flushed_partners.VisitPartners(
      row.row - prepared.first_stored_row, expired_times_[side], [&](const RunEntry& entry) {
        for (; listed != listed_partners.end() && is_listed_earlier(entry); ++listed)
          AddPair(row.side, row.row, listed->second, watermark_);
        if (paired_entries_[side].GetByteSize() > kMaxPairedEntryBytes) FlushPairs();
        paired_entries_[side].AddEntry(entry);
        min_paired_times_[side] = std::min(min_paired_times_[side], entry.time);
        AddPair(row.side, row.row, paired_entries_[side].size() - 1, watermark_);
      });
  for (; listed != listed_partners.end(); ++listed) AddPair(row.side, row.row, listed->second, watermark_);
}

int64_t IntervalJoinCore::GetNextReturnTime(size_t side) const {
  const int64_t time = flushed_rows_[side].GetNextReturnTime();
  return time == kMaxWatermark ? time : program_.sides[side].GetExpiryTime(time);
}

void IntervalJoinCore::UpdateNextReturnTime() {
  next_return_time_ = std::min(GetNextReturnTime(kLeftSide), GetNextReturnTime(kRightSide));
}

void IntervalJoinCore::ReturnFlushedRows() {
  const size_t side = GetNextReturnTime(kLeftSide) == next_return_time_ ? kLeftSide : kRightSide;
  if (min_paired_times_[side] <= expired_times_[side]) FlushPairs();  // Settles which of the rows have matched.
  const Batch rows = flushed_rows_[side].ReturnRows(expired_times_[side], flushed_pair_count_);
  // PadEvictedRowsInOrder also needs the rows that have matched.
  caches_[side].ImportRows(rows, kMinWatermark, [&](const auto& imported) { IndexRows(side, imported, watermark_); });
  UpdateNextReturnTime();
}

}  // namespace lockstep
