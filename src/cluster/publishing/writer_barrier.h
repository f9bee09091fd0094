#pragma once

#include <set>
#include <utility>

#include "cluster/publishing/completeness_tracker.h"

namespace lockstep {

// Tells writers, from the leader, when the former owners of their partitions have published. Not thread-safe.
class WriterBarrier {
 public:
  void HandleRequest(const proto::SinkCommits& request) {
    for (const proto::SinkCommits::Entry& entry : request.barriers())
      requests_.emplace(entry.table_index(), entry.checkpoint_id());
  }

  // Returns the requested checkpoints that all shards of their sink have published since the last call.
  proto::SinkCommits TakeReceipts(const CompletenessTracker& tracker) {
    proto::SinkCommits receipts;
    std::erase_if(requests_, [&](const auto& request) {
      const auto [table_index, checkpoint_id] = request;
      if (tracker.GetPublishedCheckpointId(table_index) < checkpoint_id) return false;
      proto::SinkCommits::Entry& entry = *receipts.add_barriers();
      entry.set_table_index(table_index);
      entry.set_checkpoint_id(checkpoint_id);
      return true;
    });
    return receipts;
  }

 private:
  std::set<std::pair<int, uint64_t>> requests_;  // Table indexes and checkpoint ids.
};

}  // namespace lockstep
