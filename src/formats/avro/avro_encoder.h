#pragma once

#include <functional>
#include <memory>

#include "formats/avro/avro_schema.h"
#include "formats/format.h"

namespace lockstep {

// Whether `avro` has exactly the structure and the nullability of `field`. Enums and fixed types count as text.
bool MatchesAvroType(const Field& field, const AvroType& avro);

// The encoder writes rows of `schema` as `avro`, which matches it. `get_prefix` returns what precedes each value, and
// is called only when there are rows.
std::unique_ptr<Encoder> CreateAvroEncoder(const Schema& schema, std::shared_ptr<const AvroSchema> avro,
                                           std::function<std::string()> get_prefix);

}  // namespace lockstep
