#pragma once

#include <random>
#include <vector>

#include "physical/aggregate_planner.h"

namespace lockstep {

// The columns of the test stream.
enum StreamColumn {
  kTimeColumn,
  kWindowStartColumn,
  kWindowEndColumn,
  kFirstFlagColumn,
  kSecondFlagColumn,
  kBigIntColumn,
  kStringColumn,
  kIntColumn,
  kDoubleColumn,
  kFloatColumn,
  kNarrowDecimalColumn,
  kExactDecimalColumn,
  kWideDecimalColumn,
  kOtherStringColumn,
  kTimestampColumn,
  kStreamColumnCount,
};

struct WorkloadShape {
  size_t row_count = 0;
  int64_t key_count = 1;
  int64_t start_time = 0;
  int64_t time_unit = 1;  // Windows, delays and the stream's duration are multiples of it.
  int64_t unit_count = 1;
  TimeZone time_zone;
};

struct Stream {
  std::vector<Row> rows;
  std::vector<int64_t> watermarks;  // Before each row, and one more after the last.

  // The position of a row is its index.
  Batch MakeRowBatch(size_t begin, size_t end) const;
};

// Disordered rows with NULLs, extreme values, signed zeros and NaN.
Stream DrawStream(const WorkloadShape& shape, std::mt19937_64& random);

AggregateCall MakeAggregateCall(AggregateFunction function, int argument_column);

// `filter_column` may be -1.
AggregateRequest MakeRequest(WindowAggregateNode aggregate, int filter_column, int query_index);

AggregateRequest DrawRequest(const WorkloadShape& shape, int query_index, std::mt19937_64& random);

}  // namespace lockstep
