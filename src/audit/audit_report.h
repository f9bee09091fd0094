#pragma once

#include <nlohmann/json_fwd.hpp>

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "audit/stored_job.h"

namespace lockstep {

// What became of one partition's records up to a checkpoint. A record that holds several rows counts once for each.
struct PartitionTotals {
  std::string table_name;
  int partition_index = 0;
  std::string partition_name;
  uint64_t read_count = 0;
  uint64_t late_count = 0;  // Late for at least one query.
  uint64_t malformed_count = 0;
  uint64_t skipped_count = 0;
  uint64_t partial_count = 0;  // These and the outliers are also accepted or late.
  uint64_t outlier_count = 0;
  uint64_t nulled_value_count = 0;

  uint64_t GetAcceptedCount() const { return read_count - late_count - malformed_count - skipped_count; }
};

// Calls `consume` with each retained record of the audit trail of `job` once, by table, partition and offset,
// and then with each late result, in the form of docs/audit.md. Returns the totals in the same order. Sorts in about
// `memory_limit` bytes. Blocks.
std::vector<PartitionTotals> ReadAuditRecords(ObjectStore& store, const StoredJob& job, const PhysicalPlan& plan,
                                              const std::function<void(const nlohmann::ordered_json& record)>& consume,
                                              size_t memory_limit = size_t{128} << 20);

}  // namespace lockstep
