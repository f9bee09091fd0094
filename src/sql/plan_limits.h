#pragma once

#include <cstddef>
#include <cstdint>

#include "common/error.h"

// Limits that bound the time, memory and stack of compilation. docs/sql.md lists them.
namespace lockstep {

inline constexpr size_t kMaxSqlSize = size_t{4} << 20;

// The depth of the parser's recursion. A subquery or a nested type takes one level, and an expression in parentheses
// two.
inline constexpr int kMaxNestingDepth = 128;

// One expression, after views and computed columns are inlined.
inline constexpr int kMaxExpressionDepth = 200;
inline constexpr int64_t kMaxExpressionSize = 50'000;

// One query and one job, after views are inlined. The size counts operators, their columns and expression nodes.
inline constexpr int kMaxPlanDepth = 300;
inline constexpr int64_t kMaxQuerySize = 200'000;
inline constexpr int64_t kMaxJobSize = 5'000'000;

// Beyond it, the leader's work for each sink can outlast its lease.
inline constexpr size_t kMaxSinkCount = 5000;

inline constexpr int64_t kMaxTypeSize = 10'000;  // The fields of one type, at all levels.
inline constexpr size_t kMaxColumnCount = 4096;
inline constexpr size_t kMaxGroupingSetCount = 256;
inline constexpr int64_t kMaxSlicesPerWindow = 1'000'000;

inline void CheckExpressionLimits(int64_t size, int depth, SqlLocation location) {
  if (depth > kMaxExpressionDepth) {
    throw PlanError(location, "the expression exceeds the limit of {} nested operations", kMaxExpressionDepth);
  }
  if (size > kMaxExpressionSize) {
    throw PlanError(location, "the expanded expression exceeds the limit of {} terms", kMaxExpressionSize);
  }
}

}  // namespace lockstep
