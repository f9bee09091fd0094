#pragma once

#include <map>
#include <string>
#include <string_view>

#include "expression/utf8.h"
#include "types/data_type.h"
#include "types/value.h"

// Writes JSON as Flink's SQL functions do, which differs from its JSON format: keys are sorted, and every number with a
// fraction passes through a BigDecimal.
namespace lockstep {

struct Utf16Less {
  bool operator()(std::string_view left, std::string_view right) const { return CompareAsUtf16(left, right) < 0; }
};

using SerializedMembers = std::map<std::string, std::string, Utf16Less>;  // Serialized values by unescaped key.

std::string SerializeJsonObject(const SerializedMembers& members);

// Throws PlanError unless SerializeJsonValue accepts `type`.
void RequireJsonType(const DataType& type);

// Throws JobError for a MAP with a NULL key.
std::string SerializeJsonValue(const Value& value, const DataType& type);

// Rewrites the text of one valid JSON value. Throws JobError for an unpaired surrogate.
std::string NormalizeJson(std::string_view text);

inline bool IsNumberToken(std::string_view token) { return token[0] == '-' || (token[0] >= '0' && token[0] <= '9'); }
void AppendNumberToken(std::string_view token, std::string& output);

}  // namespace lockstep
