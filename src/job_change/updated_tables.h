#pragma once

#include <string_view>

#include "checkpoint/manifest.h"
#include "plan/logical_plan.h"

namespace lockstep {

// An updating query writes a key only when that changes, so its table needs one query from the first record on. Throws
// PlanError, which names `edit`, if `query` updates, and the job has read one of its tables or has written its sink
// with an earlier query.
void CheckUpdatedTableIsComplete(const Query& query, const proto::Manifest& manifest, std::string_view edit,
                                 bool has_predecessor = false);

// Throws PlanError if an edit of the sink of `query`, from `saved` to `current`, would leave rows in it that no later
// row replaces: under their former message key, or with the former columns of a key that does not change again. The
// columns of a job that `has_failed` may be repaired.
void CheckUpsertedRowsStayCurrent(const Query& query, const proto::PlanIdentity::Table& saved,
                                  const proto::PlanIdentity::Table& current, const proto::Manifest& manifest,
                                  bool has_failed);

}  // namespace lockstep
