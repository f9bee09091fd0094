#include "checkpoint/audit_trail.h"

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

#include "checkpoint/expired_audit.h"
#include "checkpoint/manifest.h"
#include "checkpoint/position_history.h"
#include "checkpoint/scope_history.h"
#include "checkpoint/store_layout.h"
#include "checkpoint/stored_message.h"
#include "common/error.h"

namespace lockstep {
namespace {

class TrailPublisher final : public SinkPublisher {
 public:
  TrailPublisher(std::shared_ptr<ObjectStore> store, Environment& environment, std::string job_id, int destination,
                 int shard_index)
      : store_(std::move(store)),
        environment_(environment),
        job_id_(std::move(job_id)),
        destination_(destination),
        shard_index_(shard_index) {}

  void Publish(const OutputUnit& unit) override {
    for (size_t index = 0; index < unit.segment_loaders.size(); ++index) {
      proto::TrailSegment segment;
      segment.set_wall_time_ms(environment_.GetWallTimeMs());
      segment.set_content(unit.segment_loaders[index]());
      WriteStoredMessage(*store_, GetTrailKey(job_id_, destination_, shard_index_, unit.checkpoint_id, index), segment);
    }
  }

 private:
  std::shared_ptr<ObjectStore> store_;
  Environment& environment_;
  std::string job_id_;
  int destination_;
  int shard_index_;
};

// Returns the staged segments that `manifest` still lists, by the key that they get when they are published.
std::map<std::string, proto::Extent> FindStagedSegments(ObjectStore& store, const std::string& job_id,
                                                        const proto::Manifest& manifest, int destination) {
  std::map<std::string, proto::Extent> segments;
  for (const proto::PendingCheckpoint& pending : manifest.pending()) {
    for (const proto::PartReference& part : pending.parts()) {
      proto::PartIndex index;
      try {
        index = ReadPartIndex(store, part);
      } catch (const JobError&) {
        // A part is deleted only after it is published.
        if (store.ReadRange(part.index().key(), 0, 1)) throw;
      }
      for (const proto::StagedOutput& output : index.outputs()) {
        if (output.destination() != destination) continue;
        for (int segment = 0; segment < output.segments_size(); ++segment) {
          const auto shard_index = static_cast<int>(part.shard_index());
          segments[GetTrailKey(job_id, destination, shard_index, pending.checkpoint_id(), segment)] =
              output.segments(segment);
        }
      }
    }
  }
  return segments;
}

// A running job may publish the segment under `key` and delete `extent` at any moment.
std::string ReadStagedSegment(ObjectStore& store, const std::string& key, const proto::Extent& extent) {
  try {
    return ReadExtent(store, extent);
  } catch (const JobError&) {
    proto::TrailSegment segment;
    if (!ReadStoredMessage(store, key, segment)) throw;
    return segment.content();
  }
}

uint64_t ParseCheckpointId(const std::string& trail_key) {
  return std::stoull(trail_key.substr(trail_key.rfind('/') + 1));
}

void ReadTrail(ObjectStore& store, const std::string& job_id, const proto::Manifest& manifest, int destination,
               const std::function<void(std::string_view content)>& consume) {
  std::map<std::string, proto::Extent> staged = FindStagedSegments(store, job_id, manifest, destination);
  for (const ObjectInfo& object : store.List(GetTrailPrefix(job_id, destination), "")) {
    const uint64_t checkpoint_id = ParseCheckpointId(object.key);
    proto::TrailSegment segment;
    if (checkpoint_id > manifest.checkpoint_id() || !ReadStoredMessage(store, object.key, segment)) continue;
    staged.erase(object.key);
    consume(segment.content());
  }
  for (const auto& [key, extent] : staged) consume(ReadStagedSegment(store, key, extent));
}

// These overrides are in the manifest instead of the trail, so that a store which no newer release has written has
// them.
void AddLegacyClockEnds(const proto::Manifest& manifest, std::vector<WatermarkOverride>& overrides) {
  std::vector<PartitionState> states;
  for (const proto::PartitionProgress& progress : manifest.progress()) {
    if (progress.has_append()) states.push_back(DecodePartitionState(progress));
  }
  for (const PartitionState& state : states) {
    if (!state.append->table) continue;
    if (const LegacyClock clock = FindLegacyClock(states, state.table_index); clock.end_step != kMinWatermark) {
      overrides.push_back({.kind = WatermarkOverride::Kind::kEndLegacyClock,
                           .partition_id = MakePartitionId(state.table_index, 0),
                           .watermark = clock.max_time_ms,
                           .step = clock.end_step});
    }
  }
}

}  // namespace

std::string EncodeOverrides(const std::vector<WatermarkOverride>& overrides, uint64_t checkpoint_id) {
  proto::OverrideList list;
  for (const WatermarkOverride& decision : overrides) {
    proto::Override& entry = *list.add_overrides();
    entry.set_kind(static_cast<uint32_t>(decision.kind));
    entry.set_partition_id(decision.partition_id);
    entry.set_position(decision.position);
    entry.set_watermark(decision.watermark);
    entry.set_step(decision.step);
    entry.set_delayed_step(decision.delayed_step);
    entry.set_offset_count(decision.offset_count);
    entry.set_shift_ms(decision.shift_ms);
    entry.set_scope(decision.scope);
    entry.set_checkpoint_id(checkpoint_id);
  }
  return list.SerializeAsString();
}

std::unique_ptr<SinkPublisher> CreateTrailPublisher(std::shared_ptr<ObjectStore> store, Environment& environment,
                                                    std::string job_id, int destination, int shard_index) {
  return std::make_unique<TrailPublisher>(std::move(store), environment, std::move(job_id), destination, shard_index);
}

std::vector<WatermarkOverride> ReadOverrides(ObjectStore& store, const std::string& job_id,
                                             const proto::Manifest& manifest) {
  using Kind = WatermarkOverride::Kind;
  const ScopeHistory history(manifest);
  std::vector<WatermarkOverride> overrides = history.ListScopeMarkers();
  AddLegacyClockEnds(manifest, overrides);
  ReadTrail(store, job_id, manifest, kOverrideDestination, [&](std::string_view content) {
    proto::OverrideList list;
    if (!list.ParseFromArray(content.data(), static_cast<int>(content.size()))) {
      throw JobError("the overrides of job {} are corrupt", job_id);
    }
    for (const proto::Override& entry : list.overrides()) {
      if (entry.kind() > static_cast<uint32_t>(Kind::kResetPasses)) {
        throw JobError("job {} has an override of the unknown kind {}", job_id, entry.kind());
      }
      for (const uint32_t scope : history.FindCurrentScopes(entry)) {
        overrides.push_back({static_cast<Kind>(entry.kind()), entry.partition_id(), entry.position(), entry.watermark(),
                             entry.step(), entry.delayed_step(), entry.offset_count(), entry.shift_ms(), scope});
      }
    }
  });
  std::ranges::sort(overrides, {}, [](const WatermarkOverride& decision) {
    return std::tuple(decision.partition_id, decision.position, decision.kind, decision.watermark);
  });
  return overrides;
}

void ReadAuditTrail(ObjectStore& store, const std::string& job_id, const proto::Manifest& manifest,
                    const std::function<void(std::string_view lines)>& consume) {
  ReadTrail(store, job_id, manifest, kAuditDestination, consume);
}

void DeleteExpiredAudit(ObjectStore& store, const std::string& job_id, int shard_index, int64_t wall_time_ms) {
  const int64_t expiry_time_ms = wall_time_ms - std::chrono::milliseconds(kAuditRetention).count();
  std::optional<uint64_t> expired_checkpoint_id;  // Finding it takes a long listing.
  constexpr size_t kMaxBatchSize = 4 << 20;
  std::vector<std::string> keys;
  std::string lines;
  const auto delete_batch = [&] {
    WriteExpiredPositions(store, job_id, shard_index, std::exchange(lines, {}));
    for (const std::string& key : std::exchange(keys, {})) store.Delete(key);
  };
  for (const ObjectInfo& object : store.List(GetTrailPrefix(job_id, kAuditDestination, shard_index), "")) {
    proto::TrailSegment segment;
    if (ReadStoredMessage(store, object.key, segment) && segment.wall_time_ms() > expiry_time_ms) break;
    if (!expired_checkpoint_id) expired_checkpoint_id = FindExpiredCheckpointId(store, job_id);
    if (ParseCheckpointId(object.key) > *expired_checkpoint_id) break;
    keys.push_back(object.key);
    lines += segment.content();
    if (lines.size() >= kMaxBatchSize) delete_batch();
  }
  delete_batch();
}

}  // namespace lockstep
