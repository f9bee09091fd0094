#pragma once

#include <filesystem>
#include <map>

#include "connectors/connector_context.h"
#include "connectors/filesystem/file_content.h"
#include "expression/java_regex.h"

namespace lockstep {

// The table's path is a directory or its only file. In S3, the name of that file is its whole location.
std::filesystem::path ResolveFileName(const std::filesystem::path& root, const std::string& name);

// Returns a local path unchanged.
std::string FormatObjectPath(const std::string& location, ObjectPathStyle style);

// The files that the options 'path' and 'source.path.regex-pattern' select. Thread-safe.
class FileListing {
 public:
  explicit FileListing(const ConnectorContext& context);

  const std::filesystem::path& root() const { return root_; }
  bool MatchesPathPattern(const std::filesystem::path& path) const;  // Of an object, give FormatObjectPath.

  // Both block, and throw JobError. A name is a path below the root.
  std::map<std::string, InputFileStatus> ListFiles(ObjectPathStyle style) const;
  InputFileStatus ReadStatus(const std::string& name) const;

 private:
  bool IsHidden(const std::filesystem::path& name) const;
  bool HasHiddenComponent(const std::filesystem::path& name) const;
  bool MaySelectBelow(const std::string& directory_name, ObjectPathStyle style) const;
  std::map<std::string, InputFileStatus> ListObjects(ObjectPathStyle style) const;
  std::map<std::string, InputFileStatus> ListLocalFiles() const;

  std::string table_name_;
  std::filesystem::path root_;
  std::optional<JavaRegex> path_pattern_;
  bool pattern_has_scheme_;
  Schema key_columns_;
};

}  // namespace lockstep
