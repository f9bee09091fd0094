#pragma once

#include <string_view>

#include "plan/logical_plan.h"

namespace lockstep {

// Parses and binds a job's SQL text. Throws PlanError, with a location, for anything unsupported.
// Connector and format options are validated later, by connectors/connector.h.
LogicalPlan CompileJob(std::string_view sql);

}  // namespace lockstep
