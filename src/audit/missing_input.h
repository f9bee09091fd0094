#pragma once

#include <map>
#include <optional>
#include <string>

#include "audit/stored_job.h"
#include "reference/driver/reference_engine.h"

namespace lockstep {

// Returns by query index why a replay of `inputs` cannot decide whether the query's rows are right, with the way
// forward: the source has lost rows that the job read, or the job started too late for its cutover. Call it after the
// replay. `min_window_starts` has an entry for each query, with a value if only later windows count. Blocks.
std::map<int, std::string> FindMissingInput(ObjectStore& store, const StoredJob& job, const LogicalPlan& plan,
                                            const JobConnectors& connectors, const std::map<int, TableInput>& inputs,
                                            const std::map<int, std::optional<int64_t>>& min_window_starts,
                                            int thread_count);

}  // namespace lockstep
