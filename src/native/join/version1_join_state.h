#pragma once

#include <vector>

#include "native/join/interval_join_program.h"
#include "state/key_table.h"

// Reads the interval joins of version 0.1.0, which were serial operators and stored each key's timer.
namespace lockstep {

// The first byte of a header of the serial operator.
inline constexpr char kVersion1PendingRowsTag = 'p';  // The input index follows. The rows end with their order key.
inline constexpr char kVersion1JoinTag = 'c';         // One of the next tags follows.

inline constexpr char kExpirationTag = 's';      // The watermark and each side's `expiration`, in every version.
inline constexpr char kVersion1TimersTag = 't';  // The side follows. The rows have the key and the timer.
inline constexpr char kVersion1RowsTag = 'r';    // The side follows. The rows end with the input columns and a flag.

// Gives the rows of a snapshot the eviction times that follow from its timers. Not thread-safe.
class Version1JoinState {
 public:
  // A side's timers precede its rows.
  void AddTimers(size_t side, const Batch& timers);

  // Returns a block for RowCache::ImportRows.
  Batch ConvertRows(size_t side, const IntervalJoinSide& definition, const Batch& rows) const;

  void Clear() { timers_.clear(); }

 private:
  struct Timers {
    KeyTable keys;
    std::vector<int64_t> times;  // By slot.
  };

  std::vector<Timers> timers_;  // By side.
};

}  // namespace lockstep
