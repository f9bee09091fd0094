#pragma once

#include <deque>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "cluster/node_context.h"
#include "connectors/sink_committer.h"

namespace lockstep {

// The destinations of a job's staged output: the overrides, the audit trail and the sinks' table indexes, ascending.
std::vector<int> GetDestinations(const PhysicalPlan& plan);

using PartIndexes = std::map<uint32_t, proto::PartIndex>;  // By the index of the node that wrote the part.

// Publishes the committed output of the shards that one node owns in one attempt: each destination in checkpoint order,
// and different destinations concurrently. It retries transient failures until it is destroyed. Use it on the executor.
class OutputPublisher {
 public:
  struct Callbacks {
    Task on_progress;                                                 // After each published unit.
    std::function<void(proto::SinkCommits request)> request_commits;  // From the leader's CommitRecorder.
    FailureHandler on_failure;                                        // After an error that ends the attempt.
  };

  OutputPublisher(NodeContext& context, std::shared_ptr<const PhysicalPlan> plan, const proto::JobRecord& job,
                  const proto::Manifest& manifest, int node_index, int node_count, Callbacks callbacks);
  ~OutputPublisher() { stop_source_.request_stop(); }

  // The checkpoint must be saved. Call it by ascending id. `indexes` are those at hand; it reads the others that it
  // needs.
  void AddCheckpoint(proto::PendingCheckpoint checkpoint, PartIndexes indexes);

  // A sink's receipts arrive by ascending checkpoint id, and may precede the checkpoint.
  void HandleReceipts(const proto::SinkCommits& receipts);

  // Takes over this node's shard of each sink that has nothing to publish, so that its first output does not wait for
  // that.
  void PrepareSinks();

  // All checkpoints up to `committed_checkpoint_id` must have been added.
  proto::PublishProgress GetProgress(uint64_t committed_checkpoint_id) const;

  bool IsIdle() const { return unit_count_ == 0 && unread_checkpoints_.empty(); }
  uint64_t GetUnpublishedBytes() const;

  // Sets the unpublished bytes and the delayed sinks.
  void AddMetrics(proto::AttemptMetrics& metrics) const;

  // Whether a sink is so far behind `committed_checkpoint_id` that the node should produce no more output.
  bool IsBacklogged(uint64_t committed_checkpoint_id) const;

 private:
  struct QueuedUnit {
    int shard_index = 0;
    uint64_t byte_count = 0;
    OutputUnit unit;
    Duration enqueue_time{};
  };

  struct Destination {
    int shard_count = std::numeric_limits<int>::max();
    bool is_ordered = false;                                   // One node publishes all its shards.
    std::deque<QueuedUnit> units;                              // The first is being published.
    std::map<int, std::shared_ptr<SinkPublisher>> publishers;  // By shard index.
    std::set<int> shared_table_indexes;                        // The sinks with the same directory or topic.
    int failure_count = 0;
    std::string last_error;  // Valid while `failure_count` is positive.
    bool is_preparing = false;
    uint64_t recorded_checkpoint_id = UINT64_MAX;  // Later units wait for a receipt.
    std::optional<CommitReceipt> receipt;
    bool awaits_receipt = false;
  };

  // Returns the destination's shard for the output of a part, if this node publishes it.
  std::optional<int> FindOwnShard(int destination_id, uint32_t part_index) const;
  void ReadIndexes();
  void AddUnits(const proto::PendingCheckpoint& checkpoint, PartIndexes indexes);
  std::shared_ptr<SinkPublisher> GetPublisher(int destination_id, int shard_index);
  void EnqueueDestination(int destination_id);
  void StartWaitingDestinations();
  void PublishFirstUnits(int destination_id, size_t count, const Task& release_bytes);
  void HandleFailure(int destination_id, const proto::Failure& failure);

  NodeContext& context_;
  std::shared_ptr<const PhysicalPlan> plan_;
  proto::JobRecord job_;
  CheckpointHistory history_;
  std::map<int, MarkerBaseline> baselines_;  // By table index.
  int node_index_;
  int node_count_;
  Task confirm_ownership_;
  std::stop_source stop_source_;
  Callbacks callbacks_;
  std::map<int, Destination> destinations_;
  std::deque<std::pair<proto::PendingCheckpoint, PartIndexes>> unread_checkpoints_;  // The first is being read.
  size_t unit_count_ = 0;
  std::deque<int> waiting_destination_ids_;  // Their first units wait for memory.
  uint64_t reserved_bytes_ = 0;
  TaskScope scope_;
};

}  // namespace lockstep
