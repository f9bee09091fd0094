#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "reference/driver/reference_engine.h"

namespace lockstep {

struct TimedPayload {
  int64_t event_time = 0;  // As docs/completeness.md defines it.
  std::string payload;
};

// What a query gives for the records that are not late.
struct PunctualResults {
  std::vector<TimedPayload> rows;
  bool has_omitted_records = false;  // They are late, or the query does not read their event time.
};

// Evaluates the only query of `options` as a batch, so the result does not rest on any operator's output watermark.
// Throws JobError.
PunctualResults ComputePunctualResults(const LogicalPlan& plan, const JobConnectors& connectors,
                                       ReferenceOptions options);

}  // namespace lockstep
