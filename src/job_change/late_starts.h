#pragma once

#include <map>
#include <optional>
#include <vector>

#include "checkpoint/checkpoint.pb.h"
#include "job_change/kept_history.h"
#include "physical/physical_plan.h"
#include "replay/omitted_input.h"

namespace lockstep {

// A new query misses the records before the start offsets of its Kafka tables, just as those that the job has read.
// This bounds the windows that they belong to, for one edit.
class LateStarts {
 public:
  // `checkpoint` is the manifest before the edit. Both arguments must outlive the object.
  LateStarts(const PhysicalPlan& plan, const proto::Manifest& checkpoint) : plan_(plan), checkpoint_(checkpoint) {}

  // Returns the least window start from which the new query with `history` needs no such record. `continues_sink` says
  // that an earlier query has written its sink. With `is_switch`, it leaves the tables without ordered positions to
  // PinReplayStarts. Blocks, and throws PlanError if any window could need one.
  int64_t FindMinWindowStart(const QueryHistory& history, bool continues_sink, bool is_switch);

  // Follows AssignSourceStarts. Stores the listings that it has checked, since another one could start later.
  void PinListings(proto::Manifest& manifest) const;

 private:
  const std::optional<OmittedRows>& FindOmittedRows(const TableDefinition& table);

  std::optional<OmittedRows> SearchPartitions(const TableDefinition& table,
                                              const std::vector<PartitionInfo>& partitions) const;
  uint64_t CountReadRows(int table_index, bool is_ordered) const;
  int64_t BoundByUnorderedRows(const TableDefinition& table) const;
  int64_t BoundByOtherTables(const TableDefinition& table, const PartitionInfo& partition) const;

  const PhysicalPlan& plan_;
  const proto::Manifest& checkpoint_;
  // By table index.
  std::map<int, std::optional<OmittedRows>> omitted_rows_;
  std::map<int, std::vector<PartitionInfo>> new_listings_;
};

}  // namespace lockstep
