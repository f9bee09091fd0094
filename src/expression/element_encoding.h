#pragma once

#include "expression/function_call.h"

// ARRAY_AGG runs as a concatenation of encoded elements.
namespace lockstep {

// Binds $ENCODE_ELEMENT(value, keeps_null).
ExpressionPtr BindElementEncoding(const FunctionCall& call);

// Binds $DECODE_ARRAY(elements).
ExpressionPtr BindArrayDecoding(const FunctionCall& call, const DataType& array_type);

}  // namespace lockstep
