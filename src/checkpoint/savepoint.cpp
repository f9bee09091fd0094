#include "checkpoint/savepoint.h"

#include <set>

#include "checkpoint/cluster_log.h"
#include "checkpoint/manifest.h"
#include "checkpoint/part_copier.h"
#include "checkpoint/query_records.h"
#include "checkpoint/store_layout.h"
#include "checkpoint/stored_message.h"
#include "checkpoint/table_snapshots.h"
#include "common/error.h"
#include "connectors/table_snapshot.h"

namespace lockstep {
namespace {

constexpr const char* kSavepointKey = "savepoint";
constexpr const char* kReplacedSuffix = "-replaced";  // Of an empty object that is deleted with its manifest.
constexpr int kMaxCopyAttemptCount = 8;
constexpr size_t kCopyBufferBytes = size_t{512} << 20;

void CopySnapshotObjects(ObjectStore& source, ObjectStore& destination, const proto::Manifest& manifest) {
  for (const std::string& key : ListSnapshotObjects(manifest))
    CreateObject(destination, key, ReadSnapshotObject(source, key));
}

void CopyOverrides(ObjectStore& source, ObjectStore& destination, proto::Savepoint& savepoint) {
  const std::string& job_id = savepoint.record().job_id();
  savepoint.clear_overrides();
  std::vector<ObjectInfo> objects = source.List(GetReconciliationPrefix(job_id), "");
  for (const ObjectInfo& object : source.List(GetTrailPrefix(job_id, kOverrideDestination), "")) {
    const uint64_t checkpoint_id = std::stoull(object.key.substr(object.key.rfind('/') + 1));
    if (checkpoint_id <= savepoint.manifest().checkpoint_id()) objects.push_back(object);
  }
  for (const ObjectInfo& object : objects) {
    const std::string bytes = source.Read(object.key).value();
    CreateObject(destination, object.key, bytes);
    proto::Extent& extent = *savepoint.add_overrides();
    extent.set_key(object.key);
    extent.set_size(bytes.size());
    extent.set_checksum(ComputeChecksum(bytes));
  }
}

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
  PartCopier copier(store, destination, record.job_id(), IsJobActive(record) ? kCopyBufferBytes : 0);
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      proto::Manifest& manifest = *savepoint.mutable_manifest();
      manifest = ReadManifest(store, record.manifest_key());
      if (manifest.checkpoint_id() == 0) throw JobError("job '{}' has no checkpoint yet", job_name);
      if (manifest.is_final()) throw JobError("job '{}' has finished, so it has no state to save", job_name);
      if (record.is_drained()) {
        for (proto::PendingCheckpoint& pending : *manifest.mutable_pending()) pending.clear_parts();
      }
      copier.CopyParts(manifest);
      CopySnapshotObjects(store, destination, manifest);
      CopyOverrides(store, destination, savepoint);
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
  PartCopier(savepoint_store, store, job_id, /*buffer_bytes=*/0).CopyParts(*savepoint.mutable_manifest());
  CopySnapshotObjects(savepoint_store, store, savepoint.manifest());
  // The overrides of another savepoint of the job, whose restore has failed or is being replaced. The log is read
  // after the listing, which therefore has none of a job that another process has restored meanwhile.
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
  CopyOverrides(savepoint_store, store, savepoint);
}

bool HasReplacedOverrides(ObjectStore& store, const std::string& manifest_key) {
  return store.Read(manifest_key + kReplacedSuffix).has_value();
}

}  // namespace lockstep
