#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "common/file_descriptor.h"

namespace lockstep {

// Returns a new file that vanishes with the process. An empty `directory` is the temporary one. Throws JobError.
FileDescriptor CreateUnnamedFile(const std::filesystem::path& directory);

// Throws a JobError with the cause in errno.
[[noreturn]] void ThrowSpillFileError(std::string_view operation, const std::filesystem::path& directory);

// A node's scratch space: one file without a name, which is created on first use and vanishes with the process.
// Thread-safe. Failures throw JobError.
class SpillFile : public std::enable_shared_from_this<SpillFile> {
 public:
  // Bytes in the file. Destroying it makes its space reusable.
  class Extent {
   public:
    Extent(std::shared_ptr<SpillFile> file, uint64_t offset, std::string_view bytes);
    Extent(const Extent&) = delete;
    Extent& operator=(const Extent&) = delete;
    ~Extent();

    size_t size() const { return size_; }
    std::string Read() const;

    // Fills `output` from `position` within the extent, without verifying the checksum.
    void ReadPart(size_t position, std::span<char> output) const;

   private:
    std::shared_ptr<SpillFile> file_;
    uint64_t offset_;
    size_t size_;
    uint64_t checksum_;
  };

  // The file that sources share. It is in the temporary directory unless SetSourceDirectory precedes its first use.
  static SpillFile& GetSourceFile();
  static void SetSourceDirectory(std::filesystem::path directory);

  explicit SpillFile(std::filesystem::path directory) : directory_(std::move(directory)) {}
  SpillFile(const SpillFile&) = delete;
  SpillFile& operator=(const SpillFile&) = delete;

  std::shared_ptr<const Extent> Write(std::string_view bytes);

 private:
  uint64_t Allocate(size_t size);

  const std::filesystem::path directory_;
  std::mutex mutex_;
  FileDescriptor descriptor_;
  uint64_t file_size_ = 0;
  std::map<size_t, std::vector<uint64_t>> free_offsets_;  // By capacity.
};

}  // namespace lockstep
