#include "store/volume_monitor.h"

#include "common/read_only_file_system.h"
#include "store/fenced_create.h"
#include "store/store_error.h"
#include "store/unique_name.h"

namespace lockstep {

template <typename Call>
std::invoke_result_t<Call> VolumeMonitor::RunWrite(const Call& call) {
  try {
    return call();
  } catch (const UnwritableVolumeError& error) {
    const std::scoped_lock lock(mutex_);
    if (!first_failure_time_) first_failure_time_ = std::chrono::steady_clock::now();
    throw TransientError("{}", error.what());
  }
}

void VolumeMonitor::ClearFailure() const {
  const std::scoped_lock lock(mutex_);
  first_failure_time_.reset();
}

std::optional<ServerMonitor::Address> VolumeMonitor::FindSilentServer(std::chrono::milliseconds min_duration) const {
  const std::scoped_lock lock(mutex_);
  if (!first_failure_time_ || std::chrono::steady_clock::now() - *first_failure_time_ < min_duration)
    return std::nullopt;
  return Address{.host = directory_.string()};
}

bool VolumeMonitor::ProbeServer(const Address& /*address*/, std::chrono::milliseconds /*timeout*/) const {
  if (IsOnReadOnlyFileSystem(directory_)) return false;
  // A listing removes the file if this process does not.
  const Path path = directory_ / (std::string(kTemporaryPrefix) + GenerateUniqueName());
  const std::string_view content = "\n";
  bool is_writable = true;
  try {
    files_->WriteFile(path, {&content, 1});
    ClearFailure();
  } catch (const UnwritableVolumeError&) {
    is_writable = false;
  }
  std::error_code ignored_error;
  std::filesystem::remove(path, ignored_error);
  return is_writable;
}

bool VolumeMonitor::WriteFile(const Path& path, std::span<const std::string_view> parts) {
  const bool is_written = RunWrite([&] { return files_->WriteFile(path, parts); });
  if (is_written) ClearFailure();
  return is_written;
}

LinkResult VolumeMonitor::LinkFile(const Path& source, const Path& target) {
  return RunWrite([&] { return files_->LinkFile(source, target); });
}

void VolumeMonitor::RemoveFile(const Path& path) {
  RunWrite([&] { files_->RemoveFile(path); });
}

void VolumeMonitor::CreateDirectory(const Path& path) {
  RunWrite([&] { files_->CreateDirectory(path); });
}

}  // namespace lockstep
