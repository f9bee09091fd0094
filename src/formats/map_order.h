#pragma once

#include "types/value.h"

namespace lockstep {

// Flink decodes a MAP into a java.util.HashMap, whose order shows in the output. Given STRING keys and values in
// alternation, this keeps the last value of each key and puts the entries in that order.
void ApplyHashMapOrder(Row& entries);

}  // namespace lockstep
