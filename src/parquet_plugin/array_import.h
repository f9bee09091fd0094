#pragma once

#include <arrow/type_fwd.h>

#include "types/column.h"

namespace lockstep {

// As FloorModulo, whose product overflows for the least values that a file can hold.
constexpr int64_t GetMilliFraction(int64_t value, int64_t units_per_milli) {
  const int64_t remainder = value % units_per_milli;
  return remainder < 0 ? remainder + units_per_milli : remainder;
}

// Throws JobError, with the column's `name`, for an invalid string.
void CheckUtf8(std::span<const StringRef> values, const std::string& name);

// Whether ImportScalars converts arrays of `array_type` to `type`.
bool CanImportScalars(const arrow::DataType& array_type, const DataType& type);

// Fills the rows of `column` that are not NULL from `array`, which has the same size. `name` is for the JobError about
// a value outside the column's type.
void ImportScalars(const arrow::Array& array, const std::string& name, Column& column);

}  // namespace lockstep
