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

}  // namespace lockstep
