#include "common/spill_device.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>
#include <mutex>
#include <system_error>

#include "common/file_descriptor.h"
#include "common/spill_disk_error.h"

namespace lockstep {
namespace {

class FileSpillDevice final : public SpillDevice {
 public:
  explicit FileSpillDevice(std::filesystem::path directory) : directory_(std::move(directory)) {}

  void Write(uint64_t offset, std::string_view bytes) override {
    CreateFileIfAbsent();
    for (size_t size = 0; size < bytes.size();) {
      const ssize_t count = pwrite(file_.get(), &bytes[size], bytes.size() - size, static_cast<off_t>(offset + size));
      if (count <= 0) ThrowFileError("write", errno);
      size += count;
    }
  }

  void Read(uint64_t offset, std::span<char> output) override {
    for (size_t size = 0; size < output.size();) {
      const ssize_t count = pread(file_.get(), &output[size], output.size() - size, static_cast<off_t>(offset + size));
      if (count <= 0) ThrowFileError("read", count == 0 ? EIO : errno);
      size += count;
    }
  }

  void Prefetch(uint64_t offset, size_t size) override {
    posix_fadvise(file_.get(), static_cast<off_t>(offset), static_cast<off_t>(size), POSIX_FADV_WILLNEED);
  }

  std::shared_ptr<void> MapFile(size_t size) {
    CreateFileIfAbsent();
    // A full disk would otherwise raise SIGBUS at a later access.
    if (const int error = posix_fallocate(file_.get(), 0, static_cast<off_t>(size))) ThrowFileError("extend", error);
    void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0);
    if (address == MAP_FAILED) ThrowFileError("map", errno);
    return {address, [size](void* mapping) { munmap(mapping, size); }};
  }

  FileDescriptor ReleaseFile() {
    CreateFileIfAbsent();
    return std::move(file_);
  }

 private:
  void CreateFileIfAbsent() {
    const std::lock_guard lock(creation_mutex_);
    if (file_.is_open()) return;
    if (directory_.empty()) directory_ = std::filesystem::temp_directory_path();
    std::error_code error;  // mkostemp reports the other causes.
    std::filesystem::create_directories(directory_, error);
    if (error.value() == EROFS) ThrowFileError("create", EROFS);
    std::string path = directory_ / "lockstep-spill-XXXXXX";
    file_ = FileDescriptor(mkostemp(path.data(), O_CLOEXEC));
    if (!file_.is_open()) ThrowFileError("create", errno);
    unlink(path.c_str());
    posix_fadvise(file_.get(), 0, 0, POSIX_FADV_RANDOM);  // Adjacent extents belong to different fragments.
  }

  [[noreturn]] void ThrowFileError(std::string_view operation, int error_number) const {
    const std::string message = fmt::format("cannot {} the spill file in {}: {}", operation, directory_.string(),
                                            std::generic_category().message(error_number));
    // A file system becomes read-only after an I/O error.
    if (error_number == EIO || error_number == EROFS) throw SpillDiskError("{}", message);
    throw JobError("{}", message);
  }

  std::mutex creation_mutex_;  // The other members are constant once the file is open.
  std::filesystem::path directory_;
  FileDescriptor file_;
};

}  // namespace

std::unique_ptr<SpillDevice> CreateFileSpillDevice(std::filesystem::path directory) {
  return std::make_unique<FileSpillDevice>(std::move(directory));
}

FileDescriptor CreateSpillFile(std::filesystem::path directory) {
  return FileSpillDevice(std::move(directory)).ReleaseFile();
}

std::shared_ptr<void> MapSpillMemory(std::filesystem::path directory, size_t size) {
  return FileSpillDevice(std::move(directory)).MapFile(size);
}

}  // namespace lockstep
