#pragma once

#include <string>
#include <string_view>

#include "common/error.h"

namespace lockstep {

// Returns "file:line:column: message", the line of `sql`, and a caret below the column. The quoted line hides the value
// of every option whose key suggests a secret, and the credentials of a URL.
std::string FormatPlanError(const PlanError& error, std::string_view file_name, std::string_view sql);

}  // namespace lockstep
