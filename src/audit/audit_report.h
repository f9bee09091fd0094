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

struct AuditTotals {
  std::vector<PartitionTotals> partitions;  // By table and partition.
  // Late rows that the job has counted and the store has no entry for. If there are any, `late_count` is a lower bound.
  uint64_t unlisted_late_row_count = 0;
};

// Calls `consume` with each retained record of the audit trail of `job` once, by table, partition and offset,
// and then with each late or skipped result, in the form of docs/audit.md. Sorts in about
// `memory_limit` bytes. Blocks.
AuditTotals ReadAuditRecords(ObjectStore& store, const StoredJob& job, const PhysicalPlan& plan,
                             const std::function<void(const nlohmann::ordered_json& record)>& consume,
                             size_t memory_limit = size_t{128} << 20);

}  // namespace lockstep
