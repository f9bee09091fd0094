#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "types/data_type.h"
#include "types/value.h"

// The conversions from text that Flink's JSON and CSV formats have in common.
namespace lockstep {

// Returns the greatest value of an integer or interval type.
int64_t GetMaxInteger(TypeKind kind);

// Parses a BOOLEAN, a number, an interval or Base64 BYTES. A DECIMAL that overflows is NULL, and only a DECIMAL is not
// trimmed. Returns std::nullopt where Java throws.
std::optional<Value> ParseScalarText(std::string_view text, const DataType& type);

}  // namespace lockstep
