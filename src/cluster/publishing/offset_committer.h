#pragma once

#include <map>
#include <memory>
#include <string>

#include "cluster/node_context.h"

namespace lockstep {

// Commits the offsets of saved checkpoints to the sources' servers, on the leader. The commits are advisory: no job
// starts at them. A failure is reported and never fails the job, and a transient one is retried. Use it on the
// executor.
class OffsetCommitter {
 public:
  // `on_progress` runs when Drain may return true.
  OffsetCommitter(NodeContext& context, const PhysicalPlan& plan, const proto::JobRecord& job, Task on_progress);

  // Supersedes a manifest whose commit has not begun.
  void CommitCheckpoint(const std::shared_ptr<const proto::Manifest>& manifest);

  // Whether a commit is in progress or awaits a retry.
  bool IsPending() const;

  // Returns whether the job may end: no commit is pending, or a timeout has passed since the first call.
  bool Drain();

  // Returns an empty string if the last checkpoint's offsets are committed.
  std::string DescribeUncommittedOffsets() const;

  // By table index, for the tables whose last commit failed.
  std::map<int, std::string> GetErrors() const;

 private:
  struct Table {
    std::string name;
    std::shared_ptr<SourceOffsets> offsets;
    std::shared_ptr<const proto::Manifest> next_manifest;
    bool is_committing = false;  // Or awaiting a retry.
    std::string error;
  };

  void StartCommit(int table_index);

  std::string job_id_;
  Task confirm_ownership_;
  Task on_progress_;
  std::map<int, Table> tables_;
  bool is_draining_ = false;
  bool has_drain_timed_out_ = false;
  TaskScope scope_;
};

}  // namespace lockstep
