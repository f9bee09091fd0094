#pragma once

#include "expression/function_call.h"

namespace lockstep {

// Resolves FLOOR(time, 'UNIT') or CEIL(time, 'UNIT').
ExpressionPtr ResolveTimeRounding(FunctionCall& call, bool is_floor);

}  // namespace lockstep
