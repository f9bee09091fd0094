#include "cluster/health/upload_monitor.h"

#include <absl/cleanup/cleanup.h>

#include "checkpoint/store_layout.h"

namespace lockstep {
namespace {

constexpr size_t kMinUploadBytesPerSecond = size_t{1} << 20;

}  // namespace

std::vector<RunningUpload> UploadMonitor::ListStalledUploads(Duration min_delay) const {
  const std::scoped_lock lock(mutex_);
  size_t byte_count = 0;
  for (const RunningUpload& upload : uploads_) byte_count += upload.byte_count;
  const Duration timeout = min_delay + std::chrono::seconds(byte_count / kMinUploadBytesPerSecond);
  std::vector<RunningUpload> stalled_uploads;
  for (const RunningUpload& upload : uploads_) {
    if (environment_.GetMonotonicTime() - upload.start_time > timeout) stalled_uploads.push_back(upload);
  }
  return stalled_uploads;
}

bool UploadMonitor::Create(const std::string& key, std::span<const std::string_view> parts) {
  if (!key.starts_with(kPartDirectory) && !key.starts_with(kManifestDirectory)) return store_->Create(key, parts);
  size_t byte_count = 0;
  for (const std::string_view part : parts) byte_count += part.size();
  std::unique_lock lock(mutex_);
  const auto upload = uploads_.insert(uploads_.end(), {key, environment_.GetMonotonicTime(), byte_count});
  lock.unlock();
  const absl::Cleanup erase_upload = [&] {
    lock.lock();
    uploads_.erase(upload);
  };
  return store_->Create(key, parts);
}

}  // namespace lockstep
