#pragma once

#include <stop_token>
#include <vector>

#include "reference/driver/reference_engine.h"
#include "reference/driver/table_merger.h"

namespace lockstep {

// What all threads of a reference run read.
struct ReferenceJob {
  const LogicalPlan& plan;
  const JobConnectors& connectors;
  const ReferenceOptions& options;  // With every input.
  OverridesByPartition overrides;   // With the outliers.
  const StagedOutputConsumer& consume;
};

struct TableCounts {
  int64_t row_count = 0;
  int64_t malformed_record_count = 0;
};

struct QueryGroupResult {
  std::map<int, TableCounts> tables;
  std::map<int, ReferenceQueryResult> queries;
};

// Runs some queries on the calling thread. They share nothing but the decoded rows. Returns early on `stop_token`.
QueryGroupResult RunQueryGroup(const ReferenceJob& job, const std::vector<int>& query_indexes,
                               const std::stop_token& stop_token);

}  // namespace lockstep
