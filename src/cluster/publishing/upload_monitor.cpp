#include "cluster/publishing/upload_monitor.h"

#include <absl/cleanup/cleanup.h>

namespace lockstep {
namespace {

constexpr size_t kMinUploadBytesPerSecond = size_t{1} << 20;

}  // namespace

bool UploadMonitor::HasStalledUpload() const {
  const std::scoped_lock lock(mutex_);
  if (uploads_.empty()) return false;
  size_t byte_count = 0;
  for (const RunningUpload& upload : uploads_) byte_count += upload.byte_count;
  return environment_.GetMonotonicTime() - uploads_.front().start_time >
         kUploadStallTimeout + std::chrono::seconds(byte_count / kMinUploadBytesPerSecond);
}

bool UploadMonitor::Create(const std::string& key, std::span<const std::string_view> parts) {
  size_t byte_count = 0;
  for (const std::string_view part : parts) byte_count += part.size();
  std::unique_lock lock(mutex_);
  const auto upload = uploads_.insert(uploads_.end(), {environment_.GetMonotonicTime(), byte_count});
  lock.unlock();
  const absl::Cleanup erase_upload = [&] {
    lock.lock();
    uploads_.erase(upload);
  };
  return store_->Create(key, parts);
}

}  // namespace lockstep
