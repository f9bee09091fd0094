#include "reference/driver/output_writer.h"

#include <fstream>
#include <mutex>
#include <utility>

#include "store/unique_name.h"

namespace lockstep {
namespace {

constexpr size_t kUnitBytes = size_t{4} << 20;

class PublishingWriter final : public OutputWriter {
 public:
  explicit PublishingWriter(const Sink& sink) : sink_(sink), job_id_("reference-" + GenerateUniqueName()) {
    sink.Claim({.job_id = job_id_});
    publisher_ = sink.CreatePublisher({.job_id = job_id_, .confirm_ownership = [] {}});
  }

  void Write(std::string staged_bytes) override {
    const std::lock_guard lock(mutex_);
    pending_bytes_ += staged_bytes;
    if (pending_bytes_.size() >= kUnitBytes) PublishPendingBytes();
  }

  void Finish(int64_t watermark) override {
    const std::lock_guard lock(mutex_);
    PublishPendingBytes();
    sink_.FinalizeOutput({.job_id = job_id_, .checkpoint_id = unit_count_, .watermark = watermark, .is_last = true});
    sink_.PublishCompleteness({job_id_, unit_count_, watermark});
  }

 private:
  void PublishPendingBytes() {
    ++unit_count_;
    if (pending_bytes_.empty()) return;
    publisher_->Publish({.checkpoint_id = unit_count_, .segment_loaders = {[&] { return pending_bytes_; }}});
    pending_bytes_.clear();
  }

  const Sink& sink_;
  std::string job_id_;
  std::unique_ptr<SinkPublisher> publisher_;
  std::mutex mutex_;
  std::string pending_bytes_;
  uint64_t unit_count_ = 0;
};

class DirectoryWriter final : public OutputWriter {
 public:
  DirectoryWriter(const Sink& sink, const std::filesystem::path& directory)
      : sink_(sink), path_(directory / "part-reference") {
    std::filesystem::create_directories(directory);
    file_.open(path_, std::ios::binary);
    ThrowIfFailed();
  }

  void Write(std::string staged_bytes) override {
    const std::lock_guard lock(mutex_);
    sink_.ReadStaged(staged_bytes, [&](std::string_view payload) { file_ << payload << '\n'; });
    ThrowIfFailed();
  }

  void Finish(int64_t /*watermark*/) override {
    const std::lock_guard lock(mutex_);
    file_.close();
    ThrowIfFailed();
  }

 private:
  void ThrowIfFailed() const {
    if (!file_) throw JobError("cannot write '{}': {}", path_.string(), std::generic_category().message(errno));
  }

  const Sink& sink_;
  std::filesystem::path path_;
  std::mutex mutex_;
  std::ofstream file_;
};

}  // namespace

std::unique_ptr<OutputWriter> CreatePublishingWriter(const Sink& sink) {
  return std::make_unique<PublishingWriter>(sink);
}

std::unique_ptr<OutputWriter> CreateDirectoryWriter(const Sink& sink, const std::filesystem::path& directory) {
  return std::make_unique<DirectoryWriter>(sink, directory);
}

}  // namespace lockstep
