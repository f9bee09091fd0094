#pragma once

#include <compare>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "native/sort_key.h"
#include "types/batch.h"
#include "types/order_key.h"

// The rank of a row in a chain, as a sort key. Checkpoints store it. It consists of
//   1. the number of the first timeline entry that follows the row, where other sort keys have their fire time;
//   2. the Cause of the row;
//   3. the index of its producer among those of the consumer, which the consumer inserts;
//   4. bytes that order the rows of that producer.
// The first two parts are the row's *step*.
namespace lockstep {

// A record, or the change of a watermark in a timeline entry.
struct Cause {
  // A job can change from watermark order to append order, whose order keys start again.
  enum Kind : char { kWatermarkOrderRecord, kAppendOrderRecord, kWatermarkChange };

  Kind kind = kWatermarkOrderRecord;
  OrderKey order_key;  // Of a record.

  auto operator<=>(const Cause& other) const = default;
};

inline Cause GetRecordCause(const RowOrder& order, size_t row) {
  return {order.step_numbers ? Cause::kAppendOrderRecord : Cause::kWatermarkOrderRecord,
          {order.GetRanks()->data<int64_t>()[row], order.partition_ids->data<int64_t>()[row],
           order.positions->data<int64_t>()[row]}};
}

// `columns` starts with the four fields.
inline Cause ReadCause(std::span<const ColumnPtr> columns, size_t row) {
  const auto get_field = [&](size_t index) { return columns[index]->data<int64_t>()[row]; };
  return {static_cast<Cause::Kind>(get_field(0)), {get_field(1), get_field(2), get_field(3)}};
}

inline void AppendCause(const Cause& cause, std::string& key) {
  key.push_back(cause.kind);
  if (cause.kind == Cause::kWatermarkChange) return;
  for (const int64_t field : {cause.order_key.rank, cause.order_key.partition_id, cause.order_key.position})
    AppendSortKeyInteger(field, key);
}

inline Cause DecodeCause(std::string_view bytes) {
  const auto kind = static_cast<Cause::Kind>(bytes.front());
  if (kind == Cause::kWatermarkChange) return {kind};
  const auto get_field = [&](size_t index) { return DecodeSortKeyInteger(bytes.substr(1 + index * sizeof(int64_t))); };
  return {kind, {get_field(0), get_field(1), get_field(2)}};
}

inline std::string_view GetRankStep(std::string_view rank) {
  return rank.substr(0,
                     sizeof(int64_t) + 1 + (rank[sizeof(int64_t)] == Cause::kWatermarkChange ? 0 : sizeof(OrderKey)));
}

inline constexpr size_t kProducerIndexSize = 2;
// An operator's own timers follow the rows of all its producers.
inline constexpr size_t kOwnTimerProducerIndex = 0xffff;

inline void AppendProducerIndex(size_t producer_index, std::string& rank) {
  rank.append({static_cast<char>(producer_index >> 8), static_cast<char>(producer_index)});
}

inline size_t DecodeProducerIndex(std::string_view rank) {
  const size_t offset = GetRankStep(rank).size();
  return size_t{static_cast<uint8_t>(rank[offset])} << 8 | static_cast<uint8_t>(rank[offset + 1]);
}

}  // namespace lockstep
