#pragma once

#include <string_view>

namespace lockstep {

// The name and key of the last metadata column of an 'upsert-kafka' table, which no query can name. It is TRUE for a
// record without a value, whose row has only its key and metadata.
inline constexpr std::string_view kTombstoneColumn = "$tombstone";

}  // namespace lockstep
