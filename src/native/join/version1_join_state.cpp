#include "native/join/version1_join_state.h"

#include "native/join/row_cache.h"

namespace lockstep {

void Version1JoinState::AddTimers(size_t side, const Batch& timers) {
  timers_.resize(2);
  auto& [keys, times] = timers_.at(side);
  std::vector<uint32_t> slots(timers.row_count);
  keys.FindOrInsert({{timers.columns.begin(), timers.columns.end() - 1}, timers.row_count}, slots.data());
  times.resize(keys.size());
  for (size_t row = 0; row < slots.size(); ++row) times[slots[row]] = timers.columns.back()->data<int64_t>()[row];
}

Batch Version1JoinState::ConvertRows(size_t side, const IntervalJoinSide& definition, const Batch& rows) const {
  const auto input_end = rows.columns.end() - 1;
  const std::vector input_columns(input_end - std::ssize(definition.stored_indexes), input_end);
  Batch converted{rows.row_count, SelectElements(input_columns, definition.stored_columns)};
  const auto key_columns = std::span(converted.columns).first(definition.key_column_count);
  const Timers& timers = timers_.at(side);
  std::vector<uint32_t> slots(rows.row_count);
  timers.keys.Find({{key_columns.begin(), key_columns.end()}, rows.row_count}, slots.data());

  std::vector<int64_t> eviction_times(rows.row_count);
  std::vector<int64_t> flags(rows.row_count);
  auto ids = std::make_shared<Column>(DataType{TypeKind::kBytes}, rows.row_count);
  for (size_t row = 0; row < rows.row_count; ++row) {
    const int64_t time = converted.columns[definition.time_index]->data<Timestamp>()[row].millis;
    LOCKSTEP_CHECK(slots[row] != KeyTable::kNoSlot, "the key of a cached row with time {} has no timer", time);
    eviction_times[row] = std::max(definition.GetExpiryTime(time), timers.times[slots[row]]);
    flags[row] = rows.columns.back()->data<uint8_t>()[row] != 0 ? RowCache::kMatched : 0;
    ids->SetString(row, "");
  }
  converted.columns.insert(converted.columns.end(),
                           {MakeBigIntColumn(eviction_times), MakeBigIntColumn(flags), std::move(ids)});
  return converted;
}

}  // namespace lockstep
