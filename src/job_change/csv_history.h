#pragma once

#include <vector>

#include "checkpoint/manifest.h"
#include "checkpoint/plan_identity.h"

// A user may add a suggested entry of 'scan.skip.records' any number of runs later, and files that no checkpoint has
// read are numbered anew by each run. So a job remembers the rules that an entry does not name (file_skips.h).
namespace lockstep {

bool IsCsvFileTable(const TableDefinition& table);

// Precedes a change and the migration of the manifest's identity. Sets the `csv_histories` of the new `spec`. Throws
// PlanError if an entry would count blank lines, although a run may have suggested it without them.
void RecordCsvHistories(const PhysicalPlan& plan, const proto::Manifest& manifest, proto::JobSpec& spec);

// Gives a table's first listing the record boundaries of release 0.2.0, if it may get entries from that release.
void ApplyCsvHistory(const proto::Manifest& manifest, const TableDefinition& table,
                     std::vector<PartitionInfo>& partitions);

}  // namespace lockstep
