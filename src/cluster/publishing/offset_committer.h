#pragma once

#include <map>
#include <memory>
#include <string>

#include "cluster/node_context.h"

namespace lockstep {

// Commits the offsets of saved checkpoints to the sources' servers, on the leader. A failure is reported, and never
// fails the job. A transient one is retried, since a successor starts at the last commit. Use it on the executor.
class OffsetCommitter {
 public:
  // `on_progress` runs when IsPending may have become false.
  OffsetCommitter(NodeContext& context, const PhysicalPlan& plan, const proto::JobRecord& job, Task on_progress);

  // Supersedes a manifest whose commit has not begun.
  void CommitCheckpoint(const std::shared_ptr<const proto::Manifest>& manifest);

  // Whether the end of the job should wait for a commit. It does not wait for one that the servers refuse.
  bool IsPending() const;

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
  TaskScope scope_;
};

}  // namespace lockstep
