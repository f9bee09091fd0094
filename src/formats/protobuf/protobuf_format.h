#pragma once

#include <filesystem>

#include "formats/format.h"

namespace lockstep {

// As CreateFormat, but it reads the descriptor file, whose relative path starts at `working_directory`.
std::shared_ptr<const Format> CreateProtobufFormat(const std::string& option_prefix, const Schema& schema,
                                                   OptionReader& options,
                                                   const std::filesystem::path& working_directory);

}  // namespace lockstep
