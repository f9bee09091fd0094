#pragma once

#include <map>
#include <memory>
#include <string>

#include "cluster/node_context.h"

namespace lockstep {

// Commits the offsets of saved checkpoints to the sources' servers, on the leader. A failure never affects the job: it
// is reported, and the next checkpoint is committed anew. Use it on the executor.
class OffsetCommitter {
 public:
  // `on_progress` runs when IsPending may have become false.
  OffsetCommitter(NodeContext& context, const PhysicalPlan& plan, const proto::JobRecord& job, Task on_progress);

  // Supersedes a manifest whose commit has not begun.
  void CommitCheckpoint(const std::shared_ptr<const proto::Manifest>& manifest);

  // Whether the end of the job should wait for a commit. It is false a few seconds after the last CommitCheckpoint.
  bool IsPending() const;

  // By table index, for the tables whose last commit failed.
  std::map<int, std::string> GetErrors() const;

 private:
  struct Table {
    std::string name;
    std::shared_ptr<SourceOffsets> offsets;
    std::shared_ptr<const proto::Manifest> next_manifest;
    bool is_committing = false;
    std::string error;
  };

  void StartCommit(int table_index);

  std::string job_id_;
  Task on_progress_;
  std::map<int, Table> tables_;
  bool has_timed_out_ = false;
  TaskScope timeout_scope_;
  TaskScope scope_;
};

}  // namespace lockstep
