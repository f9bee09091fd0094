#pragma once

#include <map>
#include <string_view>

namespace lockstep {

// The files of src/server/status_page by URL path. CMake generates the definition.
const std::map<std::string_view, std::string_view>& GetPageAssets();

}  // namespace lockstep
