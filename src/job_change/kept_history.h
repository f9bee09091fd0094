#pragma once

#include "checkpoint/checkpoint.pb.h"
#include "physical/physical_plan.h"

// Any result of a *history operator*, which is a deduplication, an OVER aggregate or a join without a window, can
// depend on earlier rows. A new query with windows over such operators takes their saved state if the job has it.
// Otherwise it starts them empty, and waits until the rows that they have missed no longer matter.
namespace lockstep {

struct QueryHistory {
  // For FindFirstCompleteWindowStart: the query with a union for each history operator, unless they need its whole
  // input.
  Query new_part;
  std::optional<uint64_t> kept_start_id;  // Of the saved query whose state they take.
  std::vector<std::string> shared_keys;   // Of that state, unless the query repairs a failed one.
  int64_t duration_ms = 0;                // See QueryRecord.history_duration_ms.
};

// Returns the most by which the event times of an input row and of a history operator's row that depends on it differ,
// or std::nullopt if neither the operators nor a declared horizon bound that.
std::optional<int64_t> FindHistoryDuration(const LogicalNode& root);

// Returns the query with a union for each history operator.
LogicalNodePtr RemoveHistory(const LogicalNodePtr& root);

// Decides how the history operators of the new query with `index` start. `current` is the identity of `plan`, and
// `saved_indexes` are those of its StateAdoption.
QueryHistory FindQueryHistory(const PhysicalPlan& plan, const proto::PlanIdentity& current, int index,
                              const proto::Manifest& manifest, const std::vector<int>& saved_indexes, bool has_failed);

// Throws PlanError unless the query has the shared states in `plan`, which has the starts and names of the edited job.
void CheckHistoryIsShared(const PhysicalPlan& plan, int index, const QueryHistory& history);

}  // namespace lockstep
