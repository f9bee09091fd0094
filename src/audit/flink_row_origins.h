#pragma once

#include <string>
#include <vector>

#include "checkpoint/checkpoint.pb.h"
#include "reference/driver/row_comparison.h"

// A logged row that is not in Flink's present output has expired, or is from a location that was never Flink's.
// Only the operator can tell which, so the reconciliation log records the location of each row.
namespace lockstep {

// What the operator has stated about locations that earlier commands have read.
struct FlinkOutputDecisions {
  std::vector<std::string> kept_locations;
  std::vector<std::string> discarded_locations;
};

// Returns `entry` without what it has only from the discarded locations. `scan_visible` gives the rows in the job's
// sink and at `location`. Throws PlanError if another location, which has no decision, had further rows. Blocks.
proto::Reconciliation ResolveFlinkOutputs(proto::Reconciliation entry, const std::string& location,
                                          const RowScanner& scan_visible, const FlinkOutputDecisions& decisions);

// Records that `location` has the boundary rows `rows`, and whether the cutover of `entry` is reconciled with it.
void RecordFlinkRows(const std::string& location, const std::vector<std::string>& rows, proto::Reconciliation& entry);

}  // namespace lockstep
