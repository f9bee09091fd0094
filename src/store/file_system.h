#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace lockstep {

struct FileStatus {
  bool is_directory = false;
  uint64_t size = 0;
  uint64_t link_count = 1;
  int64_t age_seconds = 0;  // Since the last modification.
};

enum class LinkResult { kCreated, kTargetExists, kSourceMissing };

// The file operations of a directory store. Nothing survives a power loss until it is synced: a file's content by
// WriteFile, and a name by SyncDirectory of the directory that holds it. Thread-safe. Failures that the results do not
// describe throw TransientError or JobError.
class FileSystem {
 public:
  using Path = std::filesystem::path;

  virtual ~FileSystem() = default;

  // Creates a file and syncs its content. Returns false if its directory does not exist.
  virtual bool WriteFile(const Path& path, std::span<const std::string_view> parts) = 0;
  virtual LinkResult LinkFile(const Path& source, const Path& target) = 0;
  // Succeeds if the file does not exist.
  virtual void RemoveFile(const Path& path) = 0;
  // Returns the bytes of the range that the file has, or std::nullopt if it does not exist.
  virtual std::optional<std::string> ReadFile(const Path& path, uint64_t offset, uint64_t size) = 0;
  virtual std::optional<FileStatus> GetStatus(const Path& path) = 0;

  // Has no effect if the directory exists or its parent does not.
  virtual void CreateDirectory(const Path& path) = 0;
  virtual void SyncDirectory(const Path& path) = 0;
  // Returns false unless the directory was empty and is removed.
  virtual bool RemoveDirectory(const Path& path) = 0;
  // Returns the names in any order, or none if the directory does not exist.
  virtual std::vector<std::string> ListDirectory(const Path& path) = 0;
};

std::shared_ptr<FileSystem> GetPosixFileSystem();

}  // namespace lockstep
