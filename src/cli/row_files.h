#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "plan/table_definition.h"
#include "reference/driver/row_comparison.h"

// Reads the rows of a sink's files, and of the file that `reference --output-directory` writes for it, in one form.
namespace lockstep {

struct RowFileFormat {
  std::string name;                            // Such as "csv".
  std::map<std::string, std::string> options;  // Without the prefix that has the name.
  Schema columns;                              // Those that the files have.
  int partition_key_count = 0;
};

// Records the format of `sink` in a hidden file of `directory`, unless its rows are plain lines.
void WriteRowFileFormat(const TableDefinition& sink, const std::filesystem::path& directory);

// Returns the recorded format, if any. Throws JobError for a damaged record.
std::optional<RowFileFormat> ReadRowFileFormat(const std::filesystem::path& directory);

// Returns the format with default options that the extension of a path shows, or one of plain lines.
RowFileFormat InferRowFileFormat(std::span<const std::vector<std::filesystem::path>> path_lists);

// The scanner gives the rows of the files below `directory`, each after its partition's path.
RowScanner CreateRowScanner(const RowFileFormat& format, const std::filesystem::path& directory,
                            std::vector<std::filesystem::path> paths);

}  // namespace lockstep
