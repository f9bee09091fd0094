#pragma once

#include <nlohmann/json_fwd.hpp>

#include <filesystem>
#include <optional>
#include <vector>

#include "connectors/connector.h"
#include "types/order_key.h"

// Watermark overrides as JSON, in the form that docs/equality.md describes.
namespace lockstep {

nlohmann::json EncodeOverride(const LogicalPlan& plan, const WatermarkOverride& entry);

// Returns the names and the order of the sources, if edits may have made them differ from those of the SQL as a new
// job.
std::optional<nlohmann::json> EncodeTableNames(const LogicalPlan& plan, const JobConnectors& connectors);

nlohmann::json EncodePartitionName(const TableDefinition& table, int partition_index,
                                   const ReplayedPartition& partition);

// Reads one override or partition name from each line that is not blank, and gives the names to `connectors`. Applies
// the entry of EncodeTableNames to `plan`. Throws PlanError that names the line.
std::vector<WatermarkOverride> ReadOverrideFile(LogicalPlan& plan, const std::filesystem::path& path,
                                                JobConnectors& connectors);

}  // namespace lockstep
