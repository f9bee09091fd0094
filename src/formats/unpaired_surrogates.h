#pragma once

#include <cstdint>
#include <string_view>

#include "types/data_type.h"
#include "types/value.h"

// A JSON string can hold half of a surrogate pair, which its parser returns in the 3-byte form of WTF-8.
namespace lockstep {

constexpr bool StartsWithSurrogate(std::string_view text) {
  return text.size() >= 3 && text[0] == '\xED' && static_cast<uint8_t>(text[1]) >= 0xA0;
}

bool ContainsSurrogate(const Value& value, const DataType& type);

// Replaces each surrogate by '?', as Java's UTF-8 encoder does.
void ReplaceSurrogates(Value& value, const DataType& type);

}  // namespace lockstep
