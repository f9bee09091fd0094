#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "simulation/scheduler.h"
#include "store/object_store.h"

namespace lockstep {

// Records a violation if a node deletes a part that a job's saved checkpoint needs, or that a later one refers to. It
// counts a deletion from its request, since that can take effect at any later time.
class DeletionChecker {
 public:
  DeletionChecker(Scheduler& scheduler, ObjectStore& observed_store) : scheduler_(scheduler), store_(observed_store) {}

  // Returns a store that reports its deletions to this checker.
  std::shared_ptr<ObjectStore> WrapStore(std::shared_ptr<ObjectStore> store);

  void RecordDeletion(const std::string& key);

 private:
  void ReadNeededKeys();

  Scheduler& scheduler_;
  ObjectStore& store_;
  std::map<std::string, std::set<std::string>> needed_keys_;  // By the manifest keys of the last log entry.
  std::set<std::string> deleted_keys_;
};

}  // namespace lockstep
