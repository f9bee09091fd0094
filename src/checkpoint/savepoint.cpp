#include "checkpoint/savepoint.h"

#include <functional>
#include <set>

#include "checkpoint/cluster_log.h"
#include "checkpoint/manifest.h"
#include "checkpoint/query_records.h"
#include "checkpoint/store_layout.h"
#include "checkpoint/stored_message.h"
#include "common/error.h"
#include "connectors/table_snapshot.h"

namespace lockstep {
namespace {

constexpr const char* kSavepointKey = "savepoint";
constexpr const char* kReplacedSuffix = "-replaced";  // Of an empty object that is deleted with its manifest.
constexpr int kMaxCopyAttemptCount = 8;

std::set<std::string> ListSnapshotObjects(const proto::Manifest& manifest) {
  std::set<std::string> keys;
  if (manifest.has_before_change()) keys = ListSnapshotObjects(manifest.before_change());
  for (const proto::TablePartitions& table : manifest.tables()) {
    for (const PartitionInfo& partition : GetPartitions(manifest, table.table_index())) {
      std::ranges::copy(ListSnapshotKeys(partition.descriptor), std::inserter(keys, keys.end()));
    }
  }
  return keys;
}

// Gives each extent of a checkpoint an object of its own, named after its content. So a copy that starts again with a
// later checkpoint keeps the blocks that have not changed. Attempt 0 in the names lets a job delete them in due course.
class CheckpointCopier {
 public:
  CheckpointCopier(ObjectStore& source, ObjectStore& destination, std::string job_id)
      : source_(source), destination_(destination), job_id_(std::move(job_id)) {}

  void CopyCheckpoint(proto::Manifest& manifest) {
    referenced_keys_.clear();
    for (proto::PartReference& part : *manifest.mutable_parts()) CopyPart(part, true);
    for (proto::PendingCheckpoint& pending : *manifest.mutable_pending()) {
      for (proto::PartReference& part : *pending.mutable_parts()) CopyPart(part, false);
    }
    for (const std::string& key : ListSnapshotObjects(manifest)) {
      CreateObject(destination_, key, ReadSnapshotObject(source_, key));
    }
  }

  void CopyOverrides(proto::Savepoint& savepoint) {
    savepoint.clear_overrides();
    std::vector<ObjectInfo> objects = source_.List(GetReconciliationPrefix(job_id_), "");
    for (const ObjectInfo& object : source_.List(GetTrailPrefix(job_id_, kOverrideDestination), "")) {
      const uint64_t checkpoint_id = std::stoull(object.key.substr(object.key.rfind('/') + 1));
      if (checkpoint_id <= savepoint.manifest().checkpoint_id()) objects.push_back(object);
    }
    for (const ObjectInfo& object : objects) {
      const std::string bytes = source_.Read(object.key).value();
      CreateObject(destination_, object.key, bytes);
      proto::Extent& extent = *savepoint.add_overrides();
      extent.set_key(object.key);
      extent.set_size(bytes.size());
      extent.set_checksum(ComputeChecksum(bytes));
    }
  }

  void DeleteUnreferencedCopies() {
    for (const std::string& key : copied_keys_) {
      if (!referenced_keys_.contains(key)) destination_.Delete(key);
    }
  }

 private:
  // A manifest refers to a part once for its state, and again while its output is pending.
  void CopyPart(proto::PartReference& part, bool is_state) {
    proto::PartIndex index = ReadPartIndex(source_, part);
    is_state ? index.clear_outputs() : index.clear_shards();
    index.clear_object_shares();
    const auto copy_extent = [&](proto::Extent& extent) {
      StoreExtent(part.shard_index(), extent, [&] { return ReadExtent(source_, extent); });
    };
    const auto copy_extents = [&](auto& extents) {
      for (proto::Extent& extent : extents) {
        copy_extent(extent);
        if (extent.has_object()) copy_extent(*extent.mutable_object());
      }
    };
    for (proto::Shard& shard : *index.mutable_shards()) copy_extents(*shard.mutable_blocks());
    for (proto::StagedOutput& output : *index.mutable_outputs()) copy_extents(*output.mutable_segments());
    std::string bytes = index.SerializeAsString();
    part.mutable_index()->set_size(bytes.size());
    part.mutable_index()->set_checksum(ComputeChecksum(bytes));
    StoreExtent(part.shard_index(), *part.mutable_index(), [&] { return bytes; });
  }

  void StoreExtent(uint32_t shard_index, proto::Extent& extent, const std::function<std::string()>& read_bytes) {
    const std::string key = GetPartKey(job_id_, static_cast<int>(shard_index), 0, extent.size(), extent.checksum());
    if (!copied_keys_.contains(key)) CreateObject(destination_, key, read_bytes());
    copied_keys_.insert(key);
    referenced_keys_.insert(key);
    extent.set_key(key);
    extent.set_offset(0);
  }

  ObjectStore& source_;
  ObjectStore& destination_;
  const std::string job_id_;
  std::set<std::string> copied_keys_;
  std::set<std::string> referenced_keys_;
};

proto::JobRecord ReadJobRecord(ObjectStore& store, const std::string& job_name) {
  const proto::LogEntry entry = ReadLatestEntry(store);
  const proto::JobRecord* record = FindJob(entry, job_name);
  if (record == nullptr) throw JobError("the store has no job named '{}'", job_name);
  return *record;
}

bool HasSavepoint(ObjectStore& store) { return store.Read(kSavepointKey).has_value(); }

void VerifyOverrides(ObjectStore& savepoint_store, const proto::Savepoint& savepoint) {
  for (const proto::Extent& extent : savepoint.overrides()) ReadExtent(savepoint_store, extent);
}

}  // namespace

proto::Savepoint CreateSavepoint(ObjectStore& store, const std::string& job_name, ObjectStore& destination) {
  if (HasSavepoint(destination) || !destination.List(std::string(kLogPrefix), "").empty()) {
    throw JobError("the destination already holds a savepoint or a job");
  }
  proto::Savepoint savepoint;
  proto::JobRecord& record = *savepoint.mutable_record();
  record = ReadJobRecord(store, job_name);
  CheckpointCopier copier(store, destination, record.job_id());
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      proto::Manifest& manifest = *savepoint.mutable_manifest();
      manifest = ReadManifest(store, record.manifest_key());
      if (manifest.checkpoint_id() == 0) throw JobError("job '{}' has no checkpoint yet", job_name);
      if (manifest.is_final()) throw JobError("job '{}' has finished, so it has no state to save", job_name);
      if (record.is_drained()) {
        for (proto::PendingCheckpoint& pending : *manifest.mutable_pending()) pending.clear_parts();
      }
      copier.CopyCheckpoint(manifest);
      copier.CopyOverrides(savepoint);
      break;
    } catch (const JobError&) {
      // A running job deletes a checkpoint's objects once it has a later one.
      const std::string manifest_key = record.manifest_key();
      record = ReadJobRecord(store, job_name);
      if (record.manifest_key() == manifest_key) throw;
      if (attempt_count == kMaxCopyAttemptCount) {
        throw JobError("job '{}' replaces its checkpoints faster than they can be copied; stop it first", job_name);
      }
    }
  }
  // Concurrent commands share the copies of equal blocks, so only the one whose savepoint stands may delete any.
  WriteStoredMessage(destination, kSavepointKey, savepoint);
  if (destination.Read(kSavepointKey) != EncodeStoredMessage(savepoint)) {
    throw JobError("another command has created a savepoint in the destination meanwhile; choose another destination");
  }
  copier.DeleteUnreferencedCopies();
  return savepoint;
}

proto::Savepoint ReadSavepoint(ObjectStore& savepoint_store) {
  proto::Savepoint savepoint;
  if (!ReadStoredMessage(savepoint_store, kSavepointKey, savepoint)) {
    throw JobError("the location holds no complete savepoint: the object '{}' is missing", kSavepointKey);
  }
  ConvertQueryArrays(*savepoint.mutable_manifest());
  return savepoint;
}

void RefuseSavepointAsStore(ObjectStore& store) {
  if (HasSavepoint(store) && ReadLatestEntry(store).sequence() == 0) {
    throw PlanError("the store is a savepoint; give it as --from-savepoint, and choose another --store");
  }
}

uint64_t VerifySavepoint(ObjectStore& savepoint_store, const proto::Savepoint& savepoint) {
  uint64_t state_bytes = 0;
  for (const proto::PartReference& part : savepoint.manifest().parts()) {
    const proto::PartIndex index = ReadPartIndex(savepoint_store, part);
    for (const proto::Shard& shard : index.shards()) {
      for (const proto::Extent& block : shard.blocks()) {
        state_bytes += ReadExtent(savepoint_store, block).size() + ReadExtent(savepoint_store, block.object()).size();
      }
    }
  }
  for (const proto::PendingCheckpoint& pending : savepoint.manifest().pending()) {
    for (const proto::PartReference& part : pending.parts()) {
      const proto::PartIndex index = ReadPartIndex(savepoint_store, part);
      for (const proto::StagedOutput& output : index.outputs()) {
        for (const proto::Extent& segment : output.segments()) ReadExtent(savepoint_store, segment);
      }
    }
  }
  VerifyOverrides(savepoint_store, savepoint);
  for (const std::string& key : ListSnapshotObjects(savepoint.manifest())) ReadSnapshotObject(savepoint_store, key);
  return state_bytes;
}

void ImportSavepoint(ObjectStore& savepoint_store, ObjectStore& store, const std::string& replaced_manifest_key,
                     proto::Savepoint& savepoint) {
  VerifyOverrides(savepoint_store, savepoint);
  const std::string& job_id = savepoint.record().job_id();
  CheckpointCopier copier(savepoint_store, store, job_id);
  copier.CopyCheckpoint(*savepoint.mutable_manifest());
  // The overrides of another savepoint of the job, whose restore has failed or is being replaced. The log is read after
  // the listing, which therefore has none of a job that another process has restored meanwhile.
  const std::vector<ObjectInfo> overrides = store.List(GetTrailPrefix(job_id, kOverrideDestination), "");
  const proto::LogEntry entry = ReadLatestEntry(store);
  for (const proto::JobRecord& record : entry.jobs()) {
    if (record.job_id() == job_id && record.manifest_key() != replaced_manifest_key) {
      throw JobError("another process has restored job '{}' meanwhile", record.name());
    }
  }
  std::vector<std::string> foreign_keys;
  for (const ObjectInfo& object : overrides) {
    if (store.Read(object.key) != savepoint_store.Read(object.key)) foreign_keys.push_back(object.key);
  }
  const bool changes_overrides = !foreign_keys.empty() || std::ssize(overrides) != savepoint.overrides_size();
  if (changes_overrides && replaced_manifest_key.starts_with(GetManifestPrefix(job_id))) {
    CreateObject(store, replaced_manifest_key + kReplacedSuffix, "");
  }
  for (const std::string& key : foreign_keys) store.Delete(key);
  copier.CopyOverrides(savepoint);
}

bool HasReplacedOverrides(ObjectStore& store, const std::string& manifest_key) {
  return store.Read(manifest_key + kReplacedSuffix).has_value();
}

}  // namespace lockstep
