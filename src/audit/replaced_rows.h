#pragma once

#include <functional>
#include <string>
#include <vector>

#include "audit/record_spool.h"

namespace lockstep {

// For a sink that keeps the last row of each key: returns, for each of `expected_rows`, whether a later one with its
// key is among `committed_rows`.
std::vector<bool> FindReplacedRows(RecordSpool& expected_rows, RecordSpool& committed_rows,
                                   const std::function<std::string(std::string_view row)>& extract_key);

}  // namespace lockstep
