#pragma once

#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <system_error>

namespace lockstep {

// `directory` may be absent, or empty for the temporary directory.
inline bool IsOnReadOnlyFileSystem(const std::filesystem::path& directory) {
  std::error_code ignored_error;  // The creation of a file reports the cause.
  std::filesystem::path path = directory.empty() ? std::filesystem::temp_directory_path(ignored_error)
                                                 : std::filesystem::absolute(directory, ignored_error);
  while (path.has_relative_path() && !std::filesystem::exists(path, ignored_error)) path = path.parent_path();
  return access(path.c_str(), W_OK) != 0 && errno == EROFS;
}

}  // namespace lockstep
