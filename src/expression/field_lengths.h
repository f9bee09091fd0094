#pragma once

#include "expression/function_call.h"

namespace lockstep {

// Binds $FIT_LENGTHS(value, description), which applies FunctionCall::field_expressions, casts to a declared length, to
// the fields of a nested value.
ExpressionPtr BindFieldLengths(const FunctionCall& call);

}  // namespace lockstep
