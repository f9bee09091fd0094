#pragma once

#include <map>
#include <string>

#include "common/error.h"
#include "common/mutex.h"

namespace lockstep {

// The job ids of the savepoints that a leader is restoring, until its log has them. Two jobs with one id would fence
// each other's Kafka producers. Thread-safe.
class JobIdReservations {
 public:
  // Throws PlanError if a job of another name has reserved `job_id`.
  void ReserveJobId(const std::string& job_id, const std::string& job_name) {
    const MutexLock lock(mutex_);
    const std::string& owner_name = names_by_id_.try_emplace(job_id, job_name).first->second;
    if (owner_name != job_name) {
      throw PlanError("the savepoint's job is being restored as job '{}' of this store; restore it into another store",
                      owner_name);
    }
  }

  void ReleaseJobIds(const std::string& job_name) {
    const MutexLock lock(mutex_);
    std::erase_if(names_by_id_, [&](const auto& item) { return item.second == job_name; });
  }

 private:
  Mutex mutex_;
  std::map<std::string, std::string> names_by_id_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep
