#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "checkpoint/checkpoint.pb.h"
#include "common/environment.h"
#include "store/object_store.h"

namespace lockstep {

// Asks the store whether an attempt is still its job's current one. Thread-safe. `environment` must outlive it.
class OwnershipCheck {
 public:
  OwnershipCheck(std::shared_ptr<ObjectStore> store, Environment& environment, const proto::JobRecord& job)
      : store_(std::move(store)), environment_(environment), job_name_(job.name()), attempt_id_(job.attempt_id()) {}

  // Blocks until a read of the log that began after the call has confirmed the attempt, or throws TransientError.
  // Concurrent calls share their reads, because all sinks of a node ask at once.
  void ConfirmOwnership();

 private:
  void ReadLog();

  const std::shared_ptr<ObjectStore> store_;
  Environment& environment_;
  const std::string job_name_;
  const uint64_t attempt_id_;
  std::atomic<bool> is_reading_ = false;
  std::atomic<uint64_t> started_read_count_ = 0;
  std::atomic<uint64_t> confirming_read_number_ = 0;
  uint64_t confirmed_sequence_ = 0;  // Guarded by `is_reading_`.
};

}  // namespace lockstep
