#pragma once

#include "types/value.h"

namespace lockstep {

// Flink decodes a MAP into a java.util.HashMap, whose order shows in the output. Given STRING keys and values in
// alternation, this keeps the last value of each key and puts the entries in that order.
void ApplyHashMapOrder(Row& entries);

// That order is by this bucket in a map of `key_count` keys, and then by first insertion.
uint32_t FindHashMapBucket(std::string_view key, size_t key_count);

}  // namespace lockstep
