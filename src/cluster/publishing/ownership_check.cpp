#include "cluster/publishing/ownership_check.h"

#include <absl/cleanup/cleanup.h>

#include "checkpoint/cluster_log.h"
#include "common/error.h"

namespace lockstep {
namespace {

// The simulator cannot suspend a task on a mutex, so waiting tasks sleep.
constexpr Duration kPollInterval = std::chrono::milliseconds(5);

}  // namespace

void OwnershipCheck::ConfirmOwnership() {
  const uint64_t earlier_read_count = started_read_count_;
  while (confirming_read_number_ <= earlier_read_count) {
    if (is_reading_.exchange(true)) {
      environment_.Sleep(kPollInterval);
      continue;
    }
    const absl::Cleanup finish_read = [this] { is_reading_ = false; };
    const uint64_t read_number = ++started_read_count_;
    ReadLog();
    confirming_read_number_ = read_number;
  }
}

void OwnershipCheck::ReadLog() {
  const std::optional<proto::LogEntry> entry = ReadEntryAfter(*store_, confirmed_sequence_);
  if (!entry && confirmed_sequence_ > 0) return;
  const proto::JobRecord* current = entry ? FindJob(*entry, job_name_) : nullptr;
  if (current == nullptr || current->attempt_id() != attempt_id_) {
    throw TransientError("attempt {} of job '{}' is no longer current", attempt_id_, job_name_);
  }
  confirmed_sequence_ = entry->sequence();
}

}  // namespace lockstep
