#pragma once

#include <map>

#include "audit/stored_job.h"
#include "reference/driver/reference_engine.h"
#include "replay/removed_input.h"

// The input of the commands that replay a stored job. A partition's identity, index and start come from the manifest:
// resolving 'scan.startup.mode' again would give the offsets that the job has committed, or that retention has left.
namespace lockstep {

// Returns the job's partitions of the table, up to where they end now. Blocks. Throws LostInputError if the source no
// longer has their first records.
TableInput ListStoredInput(const proto::Manifest& manifest, const TableDefinition& table, const Source& source);

// Throws LostInputError if `input` covers records that the job has read from a topic that was deleted since. With
// 'scan.skip.deleted-topics', a reader would find its partitions empty. Blocks.
void CheckDeletedTopics(const proto::Manifest& manifest, const TableDefinition& table, const Source& source,
                        const TableInput& input);

// Describes rows of `input` that the job has read and the source has lost since, as FindRemovedInput does. Call it
// after the replay, which compaction can overtake. `counts` are the job's. Blocks.
std::optional<std::string> FindRemovedStoredInput(const RowCountsByPartition& counts, const TableDefinition& table,
                                                  const Source& source, const TableInput& input, int thread_count);

// Throws JobError with `remedy` if that finds something in one of `options.inputs`.
void CheckRemovedInput(ObjectStore& store, const StoredJob& job, const LogicalPlan& plan,
                       const JobConnectors& connectors, const ReferenceOptions& options, std::string_view remedy);

struct RecentInput {
  std::map<int, TableInput> tables;  // By table index.
  // By partition id, where the input omits the job's first records: the offset at which it starts. For a deleted
  // topic, that is the offset up to which the job has read it.
  std::map<int64_t, int64_t> later_start_offsets;
};

// As ListStoredInput for the tables below `root`, for a command that needs only some windows and can tell whether it
// has all their records. It adds the partitions that have appeared since the checkpoint. A Kafka partition starts
// shortly before the position in the table's options, unless that depends on a consumer group or on the end of the
// topic.
RecentInput ListRecentInput(const proto::Manifest& manifest, const LogicalNode& root, const JobConnectors& connectors);

// Returns an upper bound of the event times before `offset` in the partition, from the job's recorded positions, or
// kMaxWatermark. Blocks.
int64_t FindMaxEventTimeBefore(ObjectStore& store, const StoredJob& job, int64_t partition_id, int64_t offset);

}  // namespace lockstep
