#include "cluster/publishing/part_collector.h"

#include <spdlog/spdlog.h>

#include "checkpoint/audit_trail.h"
#include "checkpoint/garbage_collection.h"

namespace lockstep {
namespace {

// A full collection also finds what nodes of earlier attempts wrote after their shard was found empty.
constexpr uint64_t kFullCollectionPeriod = 256;
// A node with at most this many shards lists all of them every time. It has more only after the cluster has shrunk.
constexpr size_t kMaxAlwaysListedShardCount = 4;

}  // namespace

PartCollector::PartCollector(NodeContext& context, proto::JobRecord job, int node_index, int node_count)
    : context_(context), job_(std::move(job)), node_index_(node_index), scope_(context.executor) {
  for (uint32_t shard_index = 0; shard_index < job_.shard_count(); ++shard_index) {
    if (OwnsShard(shard_index, node_index, node_count)) owned_shards_.insert(static_cast<int>(shard_index));
  }
}

void PartCollector::CollectAbandonedParts(uint64_t restored_checkpoint_id) {
  scope_.RunBlocking(
      [store = context_.store, job = job_, shards = owned_shards_, restored_checkpoint_id] {
        for (const int shard : shards) {
          DeleteAbandonedParts(*store, job.job_id(), shard, job.attempt_id(), restored_checkpoint_id);
        }
      },
      [] {},
      [](const proto::Failure& failure) {
        spdlog::warn("deleting the parts of earlier attempts failed: {}", failure.message());
      });
}

void PartCollector::RetainOutput(uint64_t checkpoint_id, const proto::PartReference& reference,
                                 const proto::PartIndex& index) {
  for (const proto::StagedOutput& output : index.outputs()) {
    std::set<std::string>& keys = output_keys_[checkpoint_id];
    keys.insert(reference.index().key());
    for (const proto::Extent& segment : output.segments()) keys.insert(segment.key());
  }
}

void PartCollector::Collect(const proto::CheckpointCommit& commit, std::set<std::string> state_keys) {
  output_keys_.erase(output_keys_.begin(), output_keys_.upper_bound(commit.released_checkpoint_id()));
  if (std::exchange(is_collecting_, true)) return;
  for (const auto& [checkpoint_id, keys] : output_keys_) state_keys.insert(keys.begin(), keys.end());
  const bool is_full = collection_count_++ % kFullCollectionPeriod == 0;
  nonempty_shards_.insert(node_index_);
  scope_.RunBlocking(
      [store = context_.store, job = job_, checkpoint_id = commit.checkpoint_id(), keys = std::move(state_keys),
       is_full,
       shards = is_full || owned_shards_.size() <= kMaxAlwaysListedShardCount ? owned_shards_ : nonempty_shards_,
       wall_time_ms = context_.environment.GetWallTimeMs()] {
        std::set<int> nonempty_shards;
        for (const int shard : shards) {
          if (DeleteUnreferencedParts(*store, job.job_id(), shard, job.attempt_id(), checkpoint_id, keys) > 0) {
            nonempty_shards.insert(shard);
          }
          if (is_full) DeleteExpiredAudit(*store, job.job_id(), shard, wall_time_ms);
        }
        return nonempty_shards;
      },
      [this](std::set<int> nonempty_shards) {
        nonempty_shards_ = std::move(nonempty_shards);
        is_collecting_ = false;
      },
      [this](const proto::Failure& failure) {
        spdlog::warn("deleting old checkpoints failed: {}", failure.message());
        nonempty_shards_ = owned_shards_;
        is_collecting_ = false;
      });
}

}  // namespace lockstep
