#pragma once

#include <map>
#include <set>
#include <string>

#include "audit/stored_job.h"

// A store has only the present definition of each table, with which a replay reads the records before an edit too.
namespace lockstep {

// Returns `plan` with 'ignore-parse-errors' for the tables with `table_indexes`, and with connectors for that.
PhysicalPlan IgnoreParseErrors(PhysicalPlan plan, const std::set<int>& table_indexes);

// Returns a table of the query whose event time or watermark the replay may compute in another way than the job did, or
// nullptr. `start_checkpoint_ids` has the checkpoint at which the replay starts a table, if any, by table index.
// Blocks.
TablePtr FindRetimedTable(ObjectStore& store, const StoredJob& job, const LogicalPlan& plan, int query_index,
                          const std::map<int, uint64_t>& start_checkpoint_ids);

}  // namespace lockstep
