#pragma once

#include <string>

#include "formats/avro/avro_schema.h"

namespace lockstep {

// Returns the binary encoding of `json`, the default of a field of `type`. Throws MalformedError if it does not fit.
std::string EncodeAvroDefault(const AvroType& type, const std::string& json);

}  // namespace lockstep
