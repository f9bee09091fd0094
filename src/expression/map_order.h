#pragma once

#include "types/value.h"

namespace lockstep {

// The Java class of the keys, which determines their hash codes.
enum class JavaKeyClass { kStringData, kAvroUtf8, kString };

// Flink passes a MAP through a java.util.HashMap, whose order shows in the output. Given STRING keys and values in
// alternation, this keeps the last value of each key and puts the entries in that order.
void ApplyHashMapOrder(Row& entries, JavaKeyClass key_class = JavaKeyClass::kStringData, size_t initial_capacity = 16);

// The initial capacity with which Flink creates a table for `entry_count` entries.
constexpr size_t GetHashMapCapacity(size_t entry_count) { return (entry_count * 4 + 2) / 3; }

// That order is by this bucket in a map of `key_count` keys, and then by first insertion,
// unless more than 8 keys share one of the first 16 buckets.
uint32_t FindHashMapBucket(std::string_view key, size_t key_count, JavaKeyClass key_class, size_t initial_capacity);

}  // namespace lockstep
