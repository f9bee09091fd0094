#pragma once

#include <absl/base/thread_annotations.h>

#include <mutex>

namespace lockstep {

// For critical sections of less than a microsecond. It spins before it sleeps, because a sleep in the kernel costs
// several. It never allocates.
class ABSL_LOCKABLE SpinningMutex {
 public:
  void Lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() {
    for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
      if (mutex_.try_lock()) return;
    }
    mutex_.lock();
  }

  void Unlock() ABSL_UNLOCK_FUNCTION() { mutex_.unlock(); }

 private:
  static constexpr int kAttemptCount = 200;

  std::mutex mutex_;
};

class ABSL_SCOPED_LOCKABLE SpinningMutexLock {
 public:
  explicit SpinningMutexLock(SpinningMutex& mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex) : mutex_(mutex) { mutex.Lock(); }
  SpinningMutexLock(const SpinningMutexLock&) = delete;
  SpinningMutexLock& operator=(const SpinningMutexLock&) = delete;
  ~SpinningMutexLock() ABSL_UNLOCK_FUNCTION() { mutex_.Unlock(); }

 private:
  SpinningMutex& mutex_;
};

}  // namespace lockstep
