#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "reference/driver/reference_engine.h"
#include "simulation/paced_source.h"

namespace lockstep {

// Payloads by the sink's table index. They are sorted, unless they are the changes of an updating query.
using SinkRows = std::map<int, std::vector<std::string>>;

// A case directory (job.sql and its input), with the reference's result.
struct Workload {
  std::filesystem::path directory;
  LogicalPlan plan;
  JobConnectors connectors;
  std::map<int, RecordedTable> tables;
  std::optional<SinkRows> expected_rows;  // Absent if the job fails at run time.
  // The sources are live topics, and `tables` is empty. `expected_rows` then hold whatever the job's overrides are,
  // except for the rows with this prefix.
  bool has_topics = false;
  std::optional<std::string> undetermined_row_prefix;
};

// Throws PlanError if the job is refused, and JobError if its input cannot be read.
Workload LoadWorkload(const std::filesystem::path& directory);

// Selects one query, and only the overrides that it could have had in a job of its own.
ReferenceOptions IsolateQuery(const LogicalPlan& plan, int query_index, ReferenceOptions options);

// Returns nothing if the job fails.
std::optional<SinkRows> ComputeReferenceRows(const LogicalPlan& plan, const JobConnectors& connectors,
                                             const ReferenceOptions& options);

}  // namespace lockstep
