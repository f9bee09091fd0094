#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "connectors/sink.h"

namespace lockstep {

// Returns the directories below which the files of `directory` are visible, innermost first. All are in the form of
// SinkProperties::directory.
std::vector<std::string> ListEnclosingDirectories(const std::string& directory);

// Returns the sinks whose files are visible below the directory of another one, by the table index of that one.
std::map<int, std::set<int>> FindNestedSinks(const std::map<int, std::shared_ptr<const Sink>>& sinks);

}  // namespace lockstep
