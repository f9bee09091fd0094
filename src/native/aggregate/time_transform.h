#pragma once

#include <memory>
#include <vector>

#include "expression/expression.h"
#include "native/expression/column_evaluator.h"

namespace lockstep {

// A timestamp as the BIGINT milliseconds that aggregate operators read.
struct TimeColumn {
  enum class Kind {
    kEventTime,        // The local time in `time_zone`. NULL stays NULL.
    kLegacyEventTime,  // The same, except that NULL is the instant 0, as in Flink.
    kWindowStart,      // NULL is 0, as in Flink.
    kWindowEnd,        // The window's last millisecond. A NULL end is 0.
  };

  Kind kind = Kind::kEventTime;
  ExpressionPtr timestamp;
  TimeZone time_zone;
  std::vector<int64_t> unordered_clock_changes;  // Ascending. A row near one fails the job (plan/fire_time_order.h).
};

// Outputs `time_columns`, then `conditions` over the input, then the input's columns.
//
// If the rows are results of an operator, `result_filter` selects those that an aggregate takes. One whose event times
// are all NULL is then dropped, provided that the filter rejects it or the FailingResultScope skips it.
std::shared_ptr<const Transform> CreateTimeTransform(std::vector<TimeColumn> time_columns,
                                                     const std::vector<ExpressionPtr>& conditions,
                                                     const ExpressionPtr& result_filter);

// Makes `transform`, which outputs the input of an aggregate, throw as the aggregate does for a NULL event time.
std::shared_ptr<const ExpressionTransform> AddTimeValidation(std::shared_ptr<const ExpressionTransform> transform);

}  // namespace lockstep
