#pragma once

#include <list>
#include <memory>
#include <mutex>

#include "common/environment.h"
#include "store/object_store.h"

namespace lockstep {

// Exceeds the S3 client's timeout, so that the retry of one lost request can succeed first.
inline constexpr Duration kUploadStallTimeout = std::chrono::seconds(15);

// Forwards calls to a store, and observes how long its creates take. Thread-safe.
class UploadMonitor final : public ObjectStore {
 public:
  UploadMonitor(std::shared_ptr<ObjectStore> store, const Environment& environment)
      : store_(std::move(store)), environment_(environment) {}

  // Whether a create has run for kUploadStallTimeout longer than a slow link needs for all running ones.
  bool HasStalledUpload() const;

  bool Create(const std::string& key, std::span<const std::string_view> parts) override;
  std::optional<std::string> Read(const std::string& key) override { return store_->Read(key); }
  std::optional<std::string> ReadRange(const std::string& key, uint64_t offset, uint64_t size) override {
    return store_->ReadRange(key, offset, size);
  }
  std::vector<ObjectInfo> List(const std::string& prefix, const std::string& start_after) override {
    return store_->List(prefix, start_after);
  }
  void Delete(const std::string& key) override { store_->Delete(key); }

 private:
  struct RunningUpload {
    Duration start_time;
    size_t byte_count = 0;
  };

  const std::shared_ptr<ObjectStore> store_;
  const Environment& environment_;
  mutable std::mutex mutex_;          // Guards the member below.
  std::list<RunningUpload> uploads_;  // The oldest first.
};

}  // namespace lockstep
