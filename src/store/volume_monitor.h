#pragma once

#include <chrono>
#include <memory>
#include <mutex>
#include <optional>

#include "common/server_monitor.h"
#include "store/file_system.h"

namespace lockstep {

// The file system of a sink's directory. It makes UnwritableVolumeError transient, and reports the volume as a silent
// server until a write succeeds. The Address has the directory as its host, and port 0.
class VolumeMonitor final : public FileSystem, public ServerMonitor {
 public:
  explicit VolumeMonitor(Path directory) : directory_(std::move(directory)) {}

  std::optional<Address> FindSilentServer(std::chrono::milliseconds min_duration) const override;
  // Writes a temporary file, unless the directory is absent. Ignores both arguments.
  bool ProbeServer(const Address& address, std::chrono::milliseconds timeout) const override;

  bool WriteFile(const Path& path, std::span<const std::string_view> parts) override;
  LinkResult LinkFile(const Path& source, const Path& target) override;
  void RemoveFile(const Path& path) override;
  void CreateDirectory(const Path& path) override;

  std::optional<std::string> ReadFile(const Path& path, uint64_t offset, uint64_t size) override {
    return files_->ReadFile(path, offset, size);
  }
  std::optional<FileStatus> GetStatus(const Path& path) override { return files_->GetStatus(path); }
  void SyncDirectory(const Path& path) override { files_->SyncDirectory(path); }
  bool RemoveDirectory(const Path& path) override { return files_->RemoveDirectory(path); }
  std::vector<std::string> ListDirectory(const Path& path) override { return files_->ListDirectory(path); }

 private:
  template <typename Call>
  std::invoke_result_t<Call> RunWrite(const Call& call);
  void ClearFailure() const;

  const Path directory_;
  const std::shared_ptr<FileSystem> files_ = GetPosixFileSystem();
  mutable std::mutex mutex_;  // Guards the member below.
  mutable std::optional<std::chrono::steady_clock::time_point> first_failure_time_;
};

}  // namespace lockstep
