#pragma once

#include <memory>
#include <mutex>
#include <string>

namespace lockstep {

class ObjectStore;

// Tells a job's sources where they keep their snapshots (table_snapshot.h). Thread-safe.
class SnapshotStore {
 public:
  // Must precede every listing that a checkpoint stores, and every read of a stored one.
  void AttachJobStore(std::shared_ptr<ObjectStore> store);

  // Later snapshots get keys that start with the greatest `key_prefix` so far.
  void RaiseKeyPrefix(const std::string& key_prefix);
  std::string GetKeyPrefix();

  // Without a job's store, returns a temporary directory, which is deleted with the last reference to it.
  std::shared_ptr<ObjectStore> GetStore();

 private:
  std::mutex mutex_;
  std::shared_ptr<ObjectStore> store_;     // Guarded by `mutex_`.
  std::string key_prefix_ = "snapshots/";  // Likewise.
};

}  // namespace lockstep
