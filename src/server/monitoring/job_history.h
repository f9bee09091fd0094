#pragma once

#include <nlohmann/json.hpp>

#include <deque>
#include <map>
#include <mutex>
#include <string>

#include "cluster/cluster_status.h"

namespace lockstep {

// The latest samples of each job, for the status page's charts. It lives in the leader's memory. Thread-safe.
class JobHistory {
 public:
  static constexpr size_t kMaxSampleCount = 600;
  static constexpr size_t kMaxCheckpointCount = 60;
  static constexpr size_t kMaxEndedJobCount = 8;  // Those with the latest samples keep them.

  // Adds a sample of every job that has an attempt, and forgets the jobs that `status` lacks.
  void AddSamples(const ClusterStatus& status, int64_t wall_time_ms);

  // The document of GET /api/v1/jobs/NAME/history, without its `time`.
  nlohmann::json FormatHistory(const std::string& storage_id) const;

 private:
  struct Series {
    std::deque<nlohmann::json> samples;
    std::deque<nlohmann::json> checkpoints;
  };

  mutable std::mutex mutex_;
  std::map<std::string, Series> series_;  // By job id.
};

}  // namespace lockstep
