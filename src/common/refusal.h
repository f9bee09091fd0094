#pragma once

#include <string>

#include "common/error.h"

namespace lockstep {

// Why a query that can be planned must not start. Unlike a PlanError, it does not stop a stored query, which keeps its
// state. The message ends with a rewrite.
struct Refusal {
  SqlLocation location;
  std::string message;
};

}  // namespace lockstep
