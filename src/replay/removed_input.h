#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "checkpoint/checkpoint.pb.h"
#include "connectors/connector.h"
#include "store/object_store.h"

// Decides whether a Kafka table still has the rows that a job has read. Compaction removes records without an error,
// and leaves gaps in the offsets as transactions do, so only the job's own counts can tell. All functions block.
namespace lockstep {

using RowCountsByPartition = std::map<int64_t, RowCounts>;  // By partition id.

// Adds the counts of a manifest, or of an entry of the position history.
void AddRowCounts(const proto::Manifest& manifest, RowCountsByPartition& counts);

// Returns the counts at the start of the job's Kafka partitions, at `manifest`, and at the entries of the position
// history at doubling distances before it.
RowCountsByPartition ReadRowCounts(ObjectStore& store, const proto::JobRecord& job, const proto::Manifest& manifest,
                                   const JobConnectors& connectors);

// The positions of one partition that a replay reads, as far as they are between the partition's start and stop.
struct ReplayedRange {
  RowCounts row_counts;
  int64_t begin_position = 0;
  int64_t end_position = INT64_MAX;
};

// Describes the first of `ranges`, which are by partition index, that lacks rows or cannot be shown to have them all.
// Records before the start of the log are ignored, since a reader reports those. It reads each range once without
// decoding it, and decodes it if its offsets have gaps. Returns nothing for another connector.
std::optional<std::string> FindRemovedInput(const TableDefinition& table, const Source& source,
                                            const std::vector<PartitionInfo>& partitions,
                                            std::map<int, ReplayedRange> ranges, int thread_count);

}  // namespace lockstep
