#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "audit/stored_job.h"
#include "reference/driver/row_comparison.h"

namespace lockstep {

struct VerificationOptions {
  std::string job_name;
  std::vector<int> query_indexes;  // With every query of their sinks.
  int thread_count = 1;
  size_t max_example_count = 10;
  // By a sink's table index, where not nullptr: whether a committed row is another job's, and so is ignored.
  std::map<int, std::function<bool(std::string_view payload)>> foreign_row_tests;
};

struct SinkVerification {
  std::string sink_name;
  // False for a sink that keeps no rows, or has rows of a query that has changed. The other members are then unset.
  bool is_readable = true;
  int64_t complete_watermark = kMinWatermark;
  int64_t committed_row_count = 0;
  int64_t required_row_count = 0;    // The reference's rows that must be visible.
  int64_t missing_row_count = 0;     // Required and not committed.
  int64_t unexpected_row_count = 0;  // Committed and not among the reference's rows.
  std::vector<DifferingRow> missing_examples;
  std::vector<DifferingRow> unexpected_examples;
  std::vector<OutputGap> gaps;  // Their rows are not required.

  bool IsCorrect() const { return missing_row_count == 0 && unexpected_row_count == 0; }
};

struct Verification {
  uint64_t checkpoint_id = 0;
  size_t override_count = 0;
  std::vector<SinkVerification> sinks;
};

// Runs the reference on the input and the overrides up to the job's last checkpoint, and compares its rows with those
// in the sinks. The job may be running. Rows of both sides wait in temporary files. Blocks, and writes to no sink or
// store.
Verification VerifyJob(ObjectStore& store, const PhysicalPlan& plan, const VerificationOptions& options);

}  // namespace lockstep
