#pragma once

#include <deque>

#include "cluster/node_context.h"

namespace lockstep {

// Repeats the deletions that follow the end of a job, which a crash or an outage of the store may have interrupted. It
// takes one job at a time, and retries after transient failures. Use it on the executor.
class EndedJobCollector {
 public:
  explicit EndedJobCollector(NodeContext& context) : context_(context), scope_(context.executor) {}

  // The parameters are those of CollectEndedJob.
  void AddJob(proto::JobRecord job, uint64_t next_id);

 private:
  void CollectNextJob();
  void FinishCollection();

  NodeContext& context_;
  std::deque<std::pair<proto::JobRecord, uint64_t>> jobs_;  // The first is in progress.
  TaskScope scope_;
};

}  // namespace lockstep
