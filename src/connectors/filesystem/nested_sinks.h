#pragma once

#include <map>
#include <memory>
#include <set>

#include "connectors/sink.h"

namespace lockstep {

// Returns the sinks whose files are visible below the directory of another one, by the table index of that one.
std::map<int, std::set<int>> FindNestedSinks(const std::map<int, std::shared_ptr<const Sink>>& sinks);

}  // namespace lockstep
