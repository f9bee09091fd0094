#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "checkpoint/checkpoint.pb.h"
#include "store/object_store.h"

namespace lockstep {

// What `lockstep reconcile` has seen and published in one sink. It is in the job's store, so it outlasts the sink's
// rows. The methods block. Not thread-safe.
class ReconciliationLog {
 public:
  // `store` must outlive the object.
  ReconciliationLog(ObjectStore& store, const proto::JobRecord& job, int sink_index);

  const proto::Reconciliation& last_entry() const { return last_entry_; }

  // Calls `consume` with every stored entry, from the oldest on.
  void ScanEntries(const std::function<void(const proto::Reconciliation&)>& consume) const;

  // Does nothing if `entry` equals the last one. Throws JobError if another process has appended one since.
  void AppendEntry(const proto::Reconciliation& entry);

 private:
  ObjectStore& store_;
  std::string key_prefix_;
  uint64_t next_sequence_ = 0;
  proto::Reconciliation last_entry_;
};

}  // namespace lockstep
