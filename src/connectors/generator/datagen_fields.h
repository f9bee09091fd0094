#pragma once

#include <functional>

#include "plan/option_reader.h"

namespace lockstep {

// The state from which one column of one row is generated.
struct GeneratedRow {
  uint64_t DrawBits();

  int64_t offset = 0;
  int64_t time_ms = 0;
  uint64_t random_state = 0;
};

using FieldGenerator = std::function<Value(GeneratedRow& row)>;

// Reads the options that start with `prefix`, such as "fields.id". A sequence lowers `row_count` to its length. Throws
// PlanError.
FieldGenerator CreateFieldGenerator(const std::string& prefix, const DataType& type, OptionReader& options,
                                    int64_t& row_count);

}  // namespace lockstep
