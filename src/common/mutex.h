#pragma once

#include <absl/base/thread_annotations.h>

#include <mutex>

// std::mutex with the annotations that -Wthread-safety needs. ThreadSanitizer does not see a prebuilt absl::Mutex.
namespace lockstep {

class ABSL_LOCKABLE Mutex {
 private:
  friend class MutexLock;

  std::mutex mutex_;
};

class ABSL_SCOPED_LOCKABLE MutexLock {
 public:
  explicit MutexLock(Mutex& mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex) : lock_(mutex.mutex_) {}
  ~MutexLock() ABSL_UNLOCK_FUNCTION() = default;

 private:
  std::lock_guard<std::mutex> lock_;
};

}  // namespace lockstep
