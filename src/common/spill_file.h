#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "common/mutex.h"
#include "common/spill_device.h"

namespace lockstep {

// Divides a SpillDevice into checksummed extents. Thread-safe. Failures throw as the device does, and a wrong checksum
// throws TransientError.
class SpillFile {
 public:
  // Immutable bytes in the file, which must outlive them. Destroying the extent makes its space reusable.
  class Extent {
   public:
    Extent(SpillFile& file, std::string_view bytes);
    Extent(const Extent&) = delete;
    Extent& operator=(const Extent&) = delete;
    ~Extent();

    // Fills `output` from `position` within the extent.
    void Read(size_t position, std::span<char> output) const;
    void Prefetch(size_t position, size_t size) const { file_.device_->Prefetch(offset_ + position, size); }

   private:
    Extent(SpillFile& file, size_t size) : file_(file), offset_(file.AllocateSpace(size)), size_(size) {}

    // The range starts at a checksum block, and ends with one or with the extent.
    void ReadBlocks(size_t position, std::span<char> output) const;

    SpillFile& file_;
    const uint64_t offset_;
    const size_t size_;
    std::vector<uint32_t> checksums_;
  };

  explicit SpillFile(std::unique_ptr<SpillDevice> device) : device_(std::move(device)) {}

 private:
  uint64_t AllocateSpace(size_t size);
  void FreeSpace(uint64_t offset, size_t size);

  const std::unique_ptr<SpillDevice> device_;
  Mutex mutex_;
  uint64_t file_size_ ABSL_GUARDED_BY(mutex_) = 0;
  std::map<size_t, std::vector<uint64_t>> free_offsets_ ABSL_GUARDED_BY(mutex_);  // By capacity.
};

}  // namespace lockstep
