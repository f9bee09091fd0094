#pragma once

#include <filesystem>
#include <fstream>
#include <sstream>
#include <string>

namespace lockstep {

inline std::string ReadProjectFile(const std::filesystem::path& path) {
  return (std::ostringstream() << std::ifstream(LOCKSTEP_SOURCE_DIRECTORY / path).rdbuf()).str();
}

}  // namespace lockstep
