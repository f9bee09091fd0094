#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "native/join/time_set.h"
#include "types/batch.h"
#include "types/order_key.h"

// What the shards of an interval join send to its ExpirationResolver. A row has the join's output columns, the input
// watermark at which it takes effect, and an encoded message.
namespace lockstep {

// The first row of `side` that a shard has received at `watermark` and that evicts whatever `expiration` is.
struct EvictingRow {
  int64_t watermark = 0;
  uint64_t side = 0;
  OrderKey order_key;
};

struct ExpirationMessage {
  // The values are stored. The messages of one input row take effect in this order.
  enum class Kind : uint8_t {
    // A padded row, which is a result unless a kPair with its id was one.
    kPadding,
    // The same for an expired partner of the input row. It is due once a kProbe of `key` evicts it, or else at
    // `eviction_time`.
    kDeferredPadding,
    // The input row and a partner. It is a result if `expiration` lets the row match, no kProbe has evicted the
    // partner, and the residual condition holds.
    kPair,
    // If `expiration` lets the input row match, it evicts the expired partners of `key`. That is empty if there are
    // none. All of them are gone by `eviction_time`.
    kProbe,
    // `evicting_rows` and `fired_timers`.
    kEvictions,
  };

  Kind kind = Kind::kPadding;
  std::array<std::string, 2> row_ids;  // By side, for the rows of outer sides.

  // Of the input row.
  uint8_t side = 0;
  OrderKey order_key;
  int64_t last_match_time = 0;
  std::string key;

  // Of its partner.
  int64_t expiry_time = 0;
  int64_t eviction_time = 0;

  std::vector<EvictingRow> evicting_rows;
  std::array<std::vector<TimeWord>, 2> fired_timers;  // By side.
};

// Empty bytes also stand for a kPadding without an id.
std::string EncodeExpirationMessage(const ExpirationMessage& message);
ExpirationMessage DecodeExpirationMessage(std::string_view bytes);

// Appends the last two columns to output rows.
Batch AttachMessages(Batch rows, std::span<const int64_t> watermarks, std::span<const std::string> messages);

// Returns an id that is unique in the job, given a `number` that is unique among the ids for one input row.
std::string MakeRowId(int64_t eviction_time, const OrderKey& input_order_key, uint64_t number);
int64_t GetRowIdEvictionTime(std::string_view row_id);

// In a chain, these sort keys order the results of one input row, whether a shard or the resolver emits them.
enum class ResultPhase : char { kDeferredPair, kPair, kDeferredPadding, kPadding };

// The same for the padded rows of one watermark.
std::string EncodePaddingSortKey(int64_t timer_time, size_t side, std::string_view key, int64_t expiry_time);

// Gives results the order columns of a serial operator's output. Only the watermarks have a meaning; they must ascend.
void StampUnorderedResults(Batch& rows, ColumnPtr output_watermarks, int64_t position = 0);

}  // namespace lockstep
