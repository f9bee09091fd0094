#pragma once

#include "types/ttl_clock.h"
#include "types/value.h"

namespace lockstep {

// Appends `clock` to `key`, the key of the state entry that holds an operator's clocks.
inline Row AppendClockState(Row key, const TtlClock& clock) {
  for (const int64_t field : clock.GetState()) key.push_back({field});
  return key;
}

// Up to release 0.4.0, such a key has only its first `prefix_size` fields, of which the last is the clock.
inline TtlClock ReadClockState(const Row& key, size_t prefix_size, bool has_legacy_ticks) {
  if (key.size() == prefix_size)
    return has_legacy_ticks ? TtlClock::CreateFromLegacyTick(key.back().Get<int64_t>()) : TtlClock();
  TtlClock::State state;
  for (size_t index = 0; index < state.size(); ++index) state[index] = key.at(prefix_size + index).Get<int64_t>();
  return TtlClock(state);
}

}  // namespace lockstep
