#include "connectors/filesystem/file_content.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <system_error>

#include "common/error.h"
#include "common/file_descriptor.h"
#include "formats/compression.h"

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
  explicit PlainContent(std::filesystem::path path) : path_(std::move(path)) {}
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

  std::filesystem::path path_;
  FileDescriptor descriptor_;
  bool may_stay_open_ = false;
};

class CompressedContent final : public FileContent {
 public:
  CompressedContent(const std::filesystem::path& path, Codec codec) : file_(path), codec_(codec) {}

  size_t Read(uint64_t position, std::span<char> output) override {
    DiscardBefore(position);
    while (content_position_ + content_.size() < position + output.size() && DecompressMore()) DiscardBefore(position);
    return content_.copy(output.data(), output.size());
  }

 private:
  static constexpr size_t kStepSize = 32 << 10;

  void DiscardBefore(uint64_t position) {
    const size_t count = std::min<uint64_t>(position - content_position_, content_.size());
    content_.erase(0, count);
    content_position_ += count;
  }

  // Returns false at the end of the file.
  bool DecompressMore() {
    if (!decompressor_) decompressor_ = CreateStreamDecompressor(codec_);
    if (pending_input_.empty()) {
      input_.resize(kStepSize);
      pending_input_ = {input_.data(), file_.Read(file_position_, input_)};
      file_position_ += pending_input_.size();
    }
    const bool is_input_end = pending_input_.empty();
    if (is_input_end && file_position_ == 0) return false;
    const size_t size = content_.size();
    content_.resize(size + kStepSize);
    content_.resize(size + decompressor_->Decompress(pending_input_, std::span(content_).subspan(size)));
    if (!is_input_end || content_.size() > size) return true;
    if (!decompressor_->IsAtFrameEnd()) throw JobError("the compressed file is truncated at {} bytes", file_position_);
    return false;
  }

  PlainContent file_;
  Codec codec_;
  std::unique_ptr<StreamDecompressor> decompressor_;
  uint64_t file_position_ = 0;
  std::string input_;
  std::string_view pending_input_;
  uint64_t content_position_ = 0;
  std::string content_;
};

}  // namespace

std::unique_ptr<FileContent> OpenFileContent(const std::filesystem::path& path) {
  const std::string extension = path.extension();
  if (extension == ".gz" || extension == ".gzip") return std::make_unique<CompressedContent>(path, Codec::kGzip);
  if (extension == ".zst") return std::make_unique<CompressedContent>(path, Codec::kZstd);
  if (extension == ".bz2" || extension == ".xz" || extension == ".deflate") {
    throw JobError("{} files are not supported; use gzip (.gz) or zstd (.zst)", extension);
  }
  return std::make_unique<PlainContent>(path);
}

}  // namespace lockstep
