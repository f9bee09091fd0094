#pragma once

#include <vector>

#include "plan/logical_plan.h"

namespace lockstep {

// A job as fingerprint version 1 identifies it. It must not run.
struct Version1Plan {
  LogicalPlan plan;
  std::vector<uint64_t> signature_hashes;  // By query index.
};

// Compiles the SQL of `plan` again, with its table ids. Release 0.1.0 reduced no constants.
Version1Plan CompileVersion1Plan(const LogicalPlan& plan, bool reduces_constants);

}  // namespace lockstep
