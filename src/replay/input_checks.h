#pragma once

#include <map>
#include <vector>

#include "checkpoint/checkpoint.pb.h"
#include "connectors/connector.h"

// Keeps a cutover, a backfill or a switch of versions from computing windows from a part of their records. A backfill
// is a job with JobConnectors::replayed_partitions. For any other job the functions do nothing. They block.
namespace lockstep {

// Throws PlanError if a table of a new job starts too late for the queries with `query_indexes`. Returns by table index
// the listings that it has checked. The job must start from those, since another listing could start later.
std::map<int, std::vector<PartitionInfo>> CheckInputStarts(const LogicalPlan& plan, const JobConnectors& connectors,
                                                           const std::vector<int>& query_indexes,
                                                           const proto::Manifest& manifest = {});

// Applies CheckInputStarts to all queries of a job without a checkpoint, and stores the listings in `manifest`.
void PinInputStarts(const LogicalPlan& plan, const JobConnectors& connectors, proto::Manifest& manifest);

// Throws PlanError if a table of a job starts too late for the windows that it emits beyond its `saved_bounds`.
void CheckMovedCutover(const LogicalPlan& plan, const JobConnectors& connectors, const proto::Manifest& manifest,
                       const WindowEndBounds& saved_bounds);

// Throws PlanError if an edit lets a query take over from an outgoing version, but one of its unread tables starts too
// late for its first windows. Stores the listings that it has checked in `manifest`, which is that of the edit.
void PinReplayStarts(const LogicalPlan& plan, const JobConnectors& connectors, proto::Manifest& manifest);

// Throws PlanError if a backfill would not find every row that the original job has read after the positions in
// `manifest`, which is the backfill's own, and empty before its start.
void CheckUnreadBackfillInput(const LogicalPlan& plan, const JobConnectors& connectors, const proto::Manifest& manifest,
                              int thread_count);

// Throws JobError unless the backfill has found every such row before those positions. Compaction can overtake it.
void CheckConsumedBackfillInput(const LogicalPlan& plan, const JobConnectors& connectors,
                                const proto::Manifest& manifest, int thread_count);

}  // namespace lockstep
