#pragma once

#include <cstdint>
#include <span>

#include "types/column.h"

// Converts columns of ROW, ARRAY and MAP values between their packed form and their child columns.
namespace lockstep {

// Reads each value of `containers` once. Callers share the result through Column::GetChildren.
ChildColumns UnpackColumn(const Column& containers);

// Returns a column of `type` whose row i holds, for each index from offsets[i] up to offsets[i + 1], that row of each
// of `columns`. A column of one row applies to every index. The rows that `nulls` flags are NULL; it may be nullptr.
std::shared_ptr<Column> PackColumns(const DataType& type, std::span<const ColumnPtr> columns,
                                    std::span<const uint32_t> offsets, const uint8_t* nulls);

// The inverse of UnpackColumn for an ARRAY or a MAP. The result keeps `children`.
ColumnPtr PackCollections(const DataType& type, ChildColumns children, const uint8_t* nulls);

// Returns the field or element at `index`, from 0, of each ROW or ARRAY, or NULL where there is none. It reads only the
// values up to that one.
ColumnPtr SelectChild(const Column& containers, size_t index);

inline constexpr uint32_t kMissingRow = ~uint32_t{0};

// TakeRows, except that kMissingRow selects NULL.
ColumnPtr TakeOptionalRows(const Column& source, std::span<const uint32_t> rows);

}  // namespace lockstep
