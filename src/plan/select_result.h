#pragma once

#include "plan/logical_plan.h"

namespace lockstep {

// A SELECT without INSERT writes to a print sink with this option, whose value is its LIMIT, or else INT64_MAX.
inline constexpr char kSelectLimitKey[] = "sink.select-limit";

inline bool IsBareSelect(const Query& query) { return query.sink->options.contains(kSelectLimitKey); }

}  // namespace lockstep
