#pragma once

#include <filesystem>
#include <vector>

#include "reference/driver/row_comparison.h"

namespace lockstep {

// Returns the files under `root` that have no path component below it that starts with '.' or '_'.
std::vector<std::filesystem::path> ListCommittedFiles(const std::filesystem::path& root);

// The scanner gives each line of the files as a row.
RowScanner CreateLineScanner(std::vector<std::filesystem::path> paths);

}  // namespace lockstep
