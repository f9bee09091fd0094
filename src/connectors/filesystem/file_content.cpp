#include "connectors/filesystem/file_content.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <system_error>

#include "common/error.h"
#include "common/file_descriptor.h"
#include "connectors/filesystem/compressed_content.h"
#include "connectors/filesystem/s3_input.h"
#include "store/object_store.h"

namespace lockstep {
namespace {

std::atomic<uint64_t> open_file_count = 0;

// Input files may keep half of the process's descriptors open.
uint64_t GetMaxOpenFileCount() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur / 2;
}

class PlainContent final : public FileContent {
 public:
  explicit PlainContent(std::string path) : path_(std::move(path)) {}
  PlainContent(const PlainContent&) = delete;
  PlainContent& operator=(const PlainContent&) = delete;
  ~PlainContent() override { Close(); }

  size_t Read(uint64_t position, std::span<char> output) override {
    if (!descriptor_.is_open()) {
      descriptor_ = FileDescriptor(open(path_.c_str(), O_RDONLY | O_CLOEXEC));
      if (!descriptor_.is_open()) throw JobError("cannot open the file: {}", std::system_category().message(errno));
      may_stay_open_ = ++open_file_count <= GetMaxOpenFileCount();
    }
    size_t size = 0;
    while (size < output.size()) {
      const ssize_t count =
          pread(descriptor_.get(), &output[size], output.size() - size, static_cast<off_t>(position + size));
      if (count == 0) break;
      if (count < 0 && errno != EINTR)
        throw JobError("cannot read the file: {}", std::system_category().message(errno));
      size += std::max<ssize_t>(count, 0);
    }
    if (!may_stay_open_) Close();
    return size;
  }

 private:
  void Close() {
    if (!descriptor_.is_open()) return;
    descriptor_ = FileDescriptor();
    --open_file_count;
  }

  std::string path_;
  FileDescriptor descriptor_;
  bool may_stay_open_ = false;
};

}  // namespace

std::optional<InputFileStatus> ReadFileStatus(const std::string& path) {
  if (IsS3Location(path)) return ReadS3FileStatus(path);
  struct stat status = {};
  if (stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return std::nullopt;
  return InputFileStatus{status.st_size, status.st_mtim.tv_sec * 1000 + status.st_mtim.tv_nsec / 1'000'000,
                         status.st_ctim.tv_sec * 1'000'000'000 + status.st_ctim.tv_nsec};
}

std::unique_ptr<FileContent> OpenPlainContent(const std::string& path) {
  if (IsS3Location(path)) return OpenS3Content(path);
  return std::make_unique<PlainContent>(path);
}

std::unique_ptr<FileContent> OpenFileContent(const std::filesystem::path& path) {
  const std::string extension = path.extension();
  if (extension == ".gz" || extension == ".gzip" || extension == ".zst") {
    return CreateCompressedContent(OpenPlainContent(path), extension == ".zst" ? Codec::kZstd : Codec::kGzip,
                                   DecompressorCache::GetProcessCache());
  }
  if (extension == ".bz2" || extension == ".xz" || extension == ".deflate") {
    throw JobError("{} files are not supported; use gzip (.gz) or zstd (.zst)", extension);
  }
  return OpenPlainContent(path);
}

}  // namespace lockstep
