#pragma once

#include <stop_token>
#include <vector>

#include "reference/driver/reference_engine.h"
#include "types/override_groups.h"

namespace lockstep {

// What all threads of a reference run read.
struct ReferenceJob {
  const LogicalPlan& plan;
  const JobConnectors& connectors;
  const ReferenceOptions& options;          // With every input.
  std::vector<WatermarkOverride> outliers;  // For the queries with HasOutlierRule.
  const StagedOutputConsumer& consume;
};

struct TableResult {
  int64_t row_count = 0;
  int64_t malformed_record_count = 0;
  std::vector<WatermarkOverride> outliers;  // Those of append order.
};

struct QueryGroupResult {
  std::map<int, TableResult> tables;
  std::map<int, ReferenceQueryResult> queries;
};

// Whether the query reads two or more partitions in watermark order.
bool HasOutlierRule(const ReferenceJob& job, int query_index);

// Runs some queries on the calling thread. Those that read the same set of tables share the decoded rows, and others
// share nothing. Returns early on `stop_token`.
QueryGroupResult RunQueryGroup(const ReferenceJob& job, const std::vector<int>& query_indexes,
                               const std::stop_token& stop_token);

}  // namespace lockstep
