#pragma once

#include <string_view>

#include "formats/json/json_value_reader.h"

namespace lockstep {

// Reads one top-level `field` of the valid records among `rows`, without parsing their other fields. It appends to
// `failed_rows` those in which a text search is not conclusive, such as records with escapes or nesting.
void FindJsonField(JsonValueReader& reader, JsonField& field, std::span<const Record> records,
                   std::span<const uint32_t> rows, std::vector<uint32_t>& failed_rows);

// Whether FindJsonField can search for `name`.
bool IsSearchableName(std::string_view name);

}  // namespace lockstep
