#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "cluster/jobs/attempt_runner.h"

namespace lockstep {

// The attempts that run on one node, at most one for each job. Use it on the executor.
class AttemptTable {
 public:
  // `on_failure` gets the first failure that an attempt has on this node.
  AttemptTable(NodeContext& context, FailureHandler on_failure)
      : context_(context), on_failure_(std::move(on_failure)), scope_(context.executor) {}
  ~AttemptTable() { StopAll(); }

  // StopAll must be called before `channel` is destroyed.
  void HandleCommand(ViewChannel& channel, const proto::Command& command);

  // Keeps the frames of an attempt that has not started yet. `channel` is nullptr if the node has no view.
  void HandleFrame(const ViewChannel* channel, uint64_t sender_id, uint64_t attempt_id, std::string frame);

  // Drops the kept frames of attempts up to `id`, a view or attempt id. Ids start in ascending order.
  void DiscardFramesThrough(uint64_t id);

  // As LeaderHost::FindPlan, for an attempt that has stopped.
  std::shared_ptr<const PhysicalPlan> FindPlan(const proto::JobRecord& record) const;

  // By job name.
  std::map<std::string, std::shared_ptr<const PhysicalPlan>> GetRunningPlans() const;
  // Also of the attempts that have no plan yet.
  std::set<std::string> ListJobNames() const;
  // Whether the job's current submission had its first attempt without this node.
  bool HasJoinedRunningJob(const proto::JobRecord& record) const;
  // Likewise, but false unless this node runs an attempt of the job.
  bool HasJoinedRunningJob(const std::string& job_name) const;

  // The cache is kept while the job has an attempt on this node, and for a few minutes without one.
  std::shared_ptr<StateCache> OpenStateCache(const std::string& job_name);

  void HandleTick();
  proto::SubtreeMetrics GetMetrics() const;
  void SetInputPaused(bool is_paused);  // Of the attempts that are running.
  void StopAll();

 private:
  struct Job {
    std::shared_ptr<AttemptRunner> runner;
    std::shared_ptr<StateCache> state_cache;
    int idle_tick_count = 0;  // Since `state_cache` was last used.
    CompiledPlan compiled_plan;
    uint64_t admission_id = 0;           // Of `compiled_plan`.
    int stopping_count = 0;              // The runner starts when earlier ones have freed their memory.
    bool has_run_first_attempt = false;  // Of `admission_id`.
  };

  struct EarlyFrame {
    uint64_t sender_id = 0;
    std::string bytes;
  };

  void StartAttempt(ViewChannel& channel, const proto::StartAttempt& start);
  void DivideMemory(uint32_t job_count);
  void StopRunner(Job& job);
  Job* FindJob(uint64_t attempt_id);

  NodeContext& context_;
  FailureHandler on_failure_;
  std::map<std::string, Job> jobs_;                           // By name.
  std::map<uint64_t, std::vector<EarlyFrame>> early_frames_;  // By attempt id.
  uint64_t last_started_id_ = 0;
  TaskScope scope_;
};

}  // namespace lockstep
