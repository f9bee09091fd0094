#pragma once

#include "formats/json/json_format.h"
#include "formats/record_decoder.h"

namespace lockstep {

// The fast path predicts each record's layout from earlier ones, and parses those that differ one at a time
// (journal/json-decoding.md). If `is_scan`, it may also accept malformed records.
std::unique_ptr<FastPath> CreateJsonFastPath(const Schema& schema, const std::vector<FieldPath>& fields,
                                             const Subfields& subfields, const JsonOptions& options, bool is_scan);

}  // namespace lockstep
