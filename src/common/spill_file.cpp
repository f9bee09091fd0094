#include "common/spill_file.h"

#include <unistd.h>
#include <xxhash.h>

#include <bit>
#include <cstdlib>
#include <system_error>

#include "common/error.h"

namespace lockstep {
namespace {

// Lets a reader append padding without a copy.
constexpr size_t kSpareCapacity = 64;

// Few distinct capacities make freed space likely to fit. The unused part of an extent is a hole in the file.
size_t GetCapacity(size_t size) { return std::bit_ceil(std::max<size_t>(size, 4096)); }

std::shared_ptr<SpillFile>& GetSourceFilePointer() {
  static auto* const file = new std::shared_ptr(std::make_shared<SpillFile>(""));  // Used until the process exits.
  return *file;
}

}  // namespace

SpillFile& SpillFile::GetSourceFile() { return *GetSourceFilePointer(); }

void SpillFile::SetSourceDirectory(std::filesystem::path directory) {
  GetSourceFilePointer() = std::make_shared<SpillFile>(std::move(directory));
}

FileDescriptor CreateUnnamedFile(const std::filesystem::path& directory) {
  const std::filesystem::path parent = directory.empty() ? std::filesystem::temp_directory_path() : directory;
  std::error_code ignored_error;  // mkstemp reports the cause.
  std::filesystem::create_directories(parent, ignored_error);
  std::string path = parent / "lockstep-spill-XXXXXX";
  FileDescriptor file(mkstemp(path.data()));
  if (!file.is_open()) ThrowSpillFileError("create", parent);
  unlink(path.c_str());
  return file;
}

void ThrowSpillFileError(std::string_view operation, const std::filesystem::path& directory) {
  const std::string cause = std::generic_category().message(errno);
  throw JobError("cannot {} the spill file in {}: {}", operation, directory.string(), cause);
}

SpillFile::Extent::Extent(std::shared_ptr<SpillFile> file, uint64_t offset, std::string_view bytes)
    : file_(std::move(file)),
      offset_(offset),
      size_(bytes.size()),
      checksum_(XXH3_64bits(bytes.data(), bytes.size())) {}

SpillFile::Extent::~Extent() {
  const std::lock_guard lock(file_->mutex_);
  file_->free_offsets_[GetCapacity(size_)].push_back(offset_);
}

void SpillFile::Extent::ReadPart(size_t position, std::span<char> output) const {
  LOCKSTEP_CHECK(position + output.size() <= size_, "{} bytes at {} of {}", output.size(), position, size_);
  for (size_t done = 0; done < output.size();) {
    const ssize_t count = pread(file_->descriptor_.get(), &output[done], output.size() - done,
                                static_cast<off_t>(offset_ + position + done));
    if (count <= 0) ThrowSpillFileError("read", file_->directory_);
    done += count;
  }
}

std::string SpillFile::Extent::Read() const {
  std::string bytes;
  bytes.reserve(size_ + kSpareCapacity);
  bytes.resize(size_);
  ReadPart(0, bytes);
  if (XXH3_64bits(bytes.data(), size_) != checksum_) {
    throw TransientError("the spill file in {} is corrupt at offset {}", file_->directory_.string(), offset_);
  }
  return bytes;
}

std::shared_ptr<const SpillFile::Extent> SpillFile::Write(std::string_view bytes) {
  const uint64_t offset = Allocate(bytes.size());
  auto extent = std::make_shared<const Extent>(shared_from_this(), offset, bytes);
  for (size_t done = 0; done < bytes.size();) {
    const ssize_t count =
        pwrite(descriptor_.get(), bytes.data() + done, bytes.size() - done, static_cast<off_t>(offset + done));
    if (count <= 0) ThrowSpillFileError("write", directory_);
    done += count;
  }
  return extent;
}

uint64_t SpillFile::Allocate(size_t size) {
  const std::lock_guard lock(mutex_);
  if (!descriptor_.is_open()) descriptor_ = CreateUnnamedFile(directory_);
  std::vector<uint64_t>& offsets = free_offsets_[GetCapacity(size)];
  if (offsets.empty()) return std::exchange(file_size_, file_size_ + GetCapacity(size));
  const uint64_t offset = offsets.back();
  offsets.pop_back();
  return offset;
}

}  // namespace lockstep
