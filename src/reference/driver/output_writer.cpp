#include "reference/driver/output_writer.h"

#include <absl/strings/escaping.h>

#include <fstream>
#include <mutex>
#include <random>
#include <utility>

#include "connectors/sink_committer.h"
#include "connectors/sink_reader.h"
#include "store/unique_name.h"

namespace lockstep {

struct PublishingJob::Destination {
  std::vector<const Sink*> sinks;
  size_t finished_writer_count = 0;
  uint64_t max_unit_count = 0;
  int64_t min_watermark = kMaxWatermark;
};

namespace {

constexpr size_t kUnitBytes = size_t{4} << 20;

class PublishingWriter final : public OutputWriter {
 public:
  PublishingWriter(const Sink& sink, std::string job_id, std::shared_ptr<PublishingJob::Destination> destination)
      : destination_(std::move(destination)),
        writer_index_(static_cast<int>(destination_->sinks.size())),
        job_id_(std::move(job_id)) {
    destination_->sinks.push_back(&sink);
    publisher_ = sink.GetCommitter().CreatePublisher({.job_id = job_id_, .confirm_ownership = [] {}});
  }

  void Write(std::string staged_bytes) override {
    const std::lock_guard lock(mutex_);
    pending_bytes_ += staged_bytes;
    if (pending_bytes_.size() >= kUnitBytes) PublishPendingBytes();
  }

  void Finish(int64_t watermark) override {
    const std::lock_guard lock(mutex_);
    PublishPendingBytes();
    auto& [sinks, finished_writer_count, max_unit_count, min_watermark] = *destination_;
    max_unit_count = std::max(max_unit_count, unit_count_);
    min_watermark = std::min(min_watermark, watermark);
    if (++finished_writer_count < sinks.size()) return;
    PublishedOutput output{
        .job_id = job_id_, .checkpoint_id = max_unit_count, .watermark = min_watermark, .is_last = true};
    // The sinks outlive these calls.
    for (const Sink* sink : sinks) output.committers.emplace_back(std::shared_ptr<void>(), &sink->GetCommitter());
    for (const Sink* sink : sinks) {
      sink->GetCommitter().FinalizeOutput(output);
      sink->GetCommitter().PublishCompleteness({job_id_, max_unit_count, min_watermark});
    }
  }

 private:
  void PublishPendingBytes() {
    ++unit_count_;
    if (pending_bytes_.empty()) return;
    publisher_->Publish({.checkpoint_id = unit_count_,
                         .segment_loaders = {[&] { return pending_bytes_; }},
                         .writer_index = writer_index_});
    pending_bytes_.clear();
  }

  const std::shared_ptr<PublishingJob::Destination> destination_;
  const int writer_index_;
  std::string job_id_;
  std::unique_ptr<SinkPublisher> publisher_;
  std::mutex mutex_;
  std::string pending_bytes_;
  uint64_t unit_count_ = 0;
};

class DirectoryWriter final : public OutputWriter {
 public:
  DirectoryWriter(const Sink& sink, const std::filesystem::path& directory, bool has_binary_rows)
      : sink_(sink), has_binary_rows_(has_binary_rows), path_(directory / kReferenceFileName) {
    std::filesystem::create_directories(directory);
    file_.open(path_, std::ios::binary);
    ThrowIfFailed();
  }

  void Write(std::string staged_bytes) override {
    const std::lock_guard lock(mutex_);
    sink_.GetReader().ReadStaged(staged_bytes, [&](std::string_view payload) {
      (has_binary_rows_ ? file_ << EscapeBinaryRow(payload) : file_ << payload) << '\n';
    });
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
  const bool has_binary_rows_;
  std::filesystem::path path_;
  std::mutex mutex_;
  std::ofstream file_;
};

}  // namespace

PublishingJob::PublishingJob() : job_id_("reference-" + GenerateUniqueName()) {}

std::unique_ptr<OutputWriter> PublishingJob::CreatePublishingWriter(const Sink& sink) {
  std::random_device random;
  const SinkClaim claim{.job_id = job_id_, .proposed_id = std::uniform_int_distribution<uint64_t>()(random)};
  std::shared_ptr<Destination>& destination = destinations_[sink.GetCommitter().Claim(claim).id];
  if (!destination) destination = std::make_shared<Destination>();
  return std::make_unique<PublishingWriter>(sink, job_id_, destination);
}

std::unique_ptr<OutputWriter> CreateDirectoryWriter(const Sink& sink, const std::filesystem::path& directory,
                                                    bool has_binary_rows) {
  return std::make_unique<DirectoryWriter>(sink, directory, has_binary_rows);
}

std::string EscapeBinaryRow(std::string_view payload) { return absl::CEscape({payload.data(), payload.size()}); }

}  // namespace lockstep
