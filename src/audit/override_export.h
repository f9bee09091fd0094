#pragma once

#include <nlohmann/json_fwd.hpp>

#include <vector>

#include "audit/stored_job.h"

namespace lockstep {

// Appends overrides with which a replay ends the unbounded tables in append order only after all records and watermarks
// of all tables. A table that ended at its own last record would stop holding the watermark that the others' rows meet.
void DeferTableEnds(const JobConnectors& connectors, std::vector<WatermarkOverride>& overrides);

// Returns the lines of a file with which a run without the store, bounded or not, gives the job's rows. Blocks.
std::vector<nlohmann::json> ExportOverrides(ObjectStore& store, const StoredJob& job, const PhysicalPlan& plan);

}  // namespace lockstep
