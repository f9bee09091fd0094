#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string_view>

#include "common/file_descriptor.h"

namespace lockstep {

// A node's scratch disk, which the simulator replaces. Thread-safe for disjoint ranges. Write and Read block. They
// throw TransientError for an I/O error, and JobError if the disk is full or cannot be used.
class SpillDevice {
 public:
  virtual ~SpillDevice() = default;

  virtual void Write(uint64_t offset, std::string_view bytes) = 0;

  // The range must have been written.
  virtual void Read(uint64_t offset, std::span<char> output) = 0;

  // A hint that the range is about to be read. It neither waits for the disk nor fails.
  virtual void Prefetch(uint64_t /*offset*/, size_t /*size*/) {}
};

// Returns a file without a name, which is created by the first write and vanishes with the process. An empty
// `directory` is the temporary one.
std::unique_ptr<SpillDevice> CreateFileSpillDevice(std::filesystem::path directory);

// Creates another such file at once. Throws as SpillDevice does.
FileDescriptor CreateSpillFile(std::filesystem::path directory);

// Maps another such file of `size` bytes. MADV_DONTNEED keeps their content. Throws as SpillDevice does.
std::shared_ptr<void> MapSpillMemory(std::filesystem::path directory, size_t size);

}  // namespace lockstep
