#pragma once

#include "plan/logical_plan.h"
#include "sql/binder/insert_binder.h"

namespace lockstep {

// A DECIMAL overflow or LAG can be NULL although Flink declares it NOT NULL. Its generated code passes that NULL on,
// and writes a placeholder such as -1 if the whole column is NOT NULL. Where it writes depends on which projections it
// merges, so the job fails at such a NULL.
//
// That is certain for an item of the outermost SELECT of `input`. This gives Flink's value to each such item of `root`
// that only applies strict functions to the NULL. It changes only the last Calc, and so renames no state.
LogicalNodePtr ResolveSelectedNulls(const LogicalNodePtr& root, const SinkInput& input);

}  // namespace lockstep
