#include "store/store_clock.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <memory>
#include <mutex>
#include <system_error>

#include "common/error.h"
#include "store/s3_store.h"

namespace lockstep {
namespace {

using std::chrono::milliseconds;

constexpr Duration kSampleInterval = std::chrono::minutes(1);
constexpr Duration kRetryInterval = std::chrono::seconds(1);
constexpr Duration kMaxRequestDuration = std::chrono::seconds(2);
constexpr int64_t kHttpDateResolutionMs = 1000;
constexpr int64_t kFileTimeResolutionMs = 10;  // The longest tick of Linux.

// Returns the bounds of the server's time at some point of the call. Blocks.
StoreTime RequestStoreTime(const std::string& location) {
  const std::optional<std::filesystem::path> directory = ParseDirectoryLocation(location);
  if (!directory) {
    const int64_t time_ms = RequestS3TimeMs(location.substr(location.find("://") + 3), ReadS3Environment());
    return {time_ms, time_ms + kHttpDateResolutionMs};
  }
  // Without explicit times, an NFS server sets its own.
  struct stat status{};
  if (::utimensat(AT_FDCWD, directory->c_str(), nullptr, 0) != 0 || ::stat(directory->c_str(), &status) != 0)
    throw TransientError("cannot touch {}: {}", directory->string(), std::generic_category().message(errno));
  const int64_t time_ms = status.st_mtim.tv_sec * 1000 + status.st_mtim.tv_nsec / 1'000'000;
  return {time_ms, time_ms + kFileTimeResolutionMs};
}

class StoreClock : public std::enable_shared_from_this<StoreClock> {
 public:
  StoreClock(std::string location, Environment& environment)
      : location_(std::move(location)), environment_(environment) {}

  void StartSample() {
    environment_.PostBlocking([self = shared_from_this()] {
      const Duration delay = self->TakeSample() ? kSampleInterval : kRetryInterval;
      self->environment_.PostDelayed(delay, [self] { self->StartSample(); });
    });
  }

  std::optional<StoreTime> GetTime() const {
    const std::scoped_lock lock(mutex_);
    if (!offset_) return std::nullopt;
    const int64_t now_ms = environment_.GetMonotonicTime() / milliseconds(1);
    return StoreTime{offset_->min_ms + now_ms, offset_->max_ms + now_ms};
  }

 private:
  // Returns whether it has succeeded. Blocks.
  bool TakeSample() try {
    const Duration start_time = environment_.GetMonotonicTime();
    const StoreTime time = RequestStoreTime(location_);
    const Duration end_time = environment_.GetMonotonicTime();
    if (end_time - start_time > kMaxRequestDuration) return false;
    const std::scoped_lock lock(mutex_);
    offset_ = {time.min_ms - end_time / milliseconds(1), time.max_ms - start_time / milliseconds(1)};
    return true;
  } catch (const std::exception& error) {
    spdlog::debug("reading the store's clock: {}", error.what());
    return false;
  }

  const std::string location_;
  Environment& environment_;
  mutable std::mutex mutex_;
  std::optional<StoreTime> offset_;  // Relative to the monotonic time. Guarded by `mutex_`.
};

}  // namespace

StoreTimeGetter StartStoreClock(const std::string& location, Environment& environment) {
  const auto clock = std::make_shared<StoreClock>(location, environment);
  clock->StartSample();
  return [clock] { return clock->GetTime(); };
}

}  // namespace lockstep
