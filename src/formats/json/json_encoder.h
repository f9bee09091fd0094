#pragma once

#include "formats/json/json_format.h"

namespace lockstep {

// The encoder writes Flink's text byte for byte (docs/flink-semantics.md, section 13). It throws JobError for a NULL
// key of a MAP, unless the options say otherwise.
std::unique_ptr<Encoder> CreateJsonEncoder(const Schema& schema, const JsonOptions& options);

}  // namespace lockstep
