#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>

namespace lockstep {

// The text that 'source.path.regex-pattern' and 'file.path' have for an S3 object. A job keeps that of its first
// listing, in the descriptors of its partitions.
enum class ObjectPathStyle {
  kLocation,  // s3://BUCKET/KEY, up to release 0.4.0.
  kKey,       // /KEY, as in Flink.
};

// The bytes of an input file, decompressed if its extension names a codec. It holds a file descriptor between calls
// only while the process has enough of them. Not thread-safe.
class FileContent {
 public:
  virtual ~FileContent() = default;

  // Fills `output` from `position`, and returns fewer bytes only at the end of the content. `position` must not be
  // below that of the previous call. Throws JobError.
  virtual size_t Read(uint64_t position, std::span<char> output) = 0;

  // Whether the content ends within a compressed member or frame. It is known once Read has reached the end.
  virtual bool IsTruncated() const { return false; }

  // Returns the size that the file had when Read found the end of the content at `content_size`.
  virtual uint64_t GetStoredSize(uint64_t content_size) const { return content_size; }

  // Promises that no later Read starts before `position`.
  virtual void DiscardBefore(uint64_t /*position*/) {}
};

struct InputFileStatus {
  int64_t size = 0;
  int64_t modification_time_ms = 0;
  int64_t change_time_ns = 0;  // Of the file's inode, which no writer can set back.
};

// Returns std::nullopt unless `path` is a regular file.
std::optional<InputFileStatus> ReadFileStatus(const std::string& path);

// Returns the bytes as they are stored. They may be read in any order. Performs no I/O.
std::unique_ptr<FileContent> OpenPlainContent(const std::string& path);

// Performs no I/O. Throws JobError for a codec that is not supported.
std::unique_ptr<FileContent> OpenFileContent(const std::filesystem::path& path);

}  // namespace lockstep
