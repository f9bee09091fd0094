#pragma once

#include <string>

#include "common/error.h"

namespace lockstep {

// Why a query that can be planned must not start. Unlike a PlanError, it leaves a stored query its state, and a way to
// continue (job_change/refused_queries.h). The message ends with a rewrite.
struct Refusal {
  SqlLocation location;
  std::string message;
};

}  // namespace lockstep
