#include "checkpoint/table_snapshots.h"

#include "connectors/table_snapshot.h"

namespace lockstep {
namespace {

std::string GetSnapshotDirectory(std::string_view job_id) { return fmt::format("snapshots/{}/", job_id); }

}  // namespace

std::string GetSnapshotKeyPrefix(std::string_view job_id, uint64_t checkpoint_id) {
  return fmt::format("{}{:020}-", GetSnapshotDirectory(job_id), checkpoint_id);
}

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

void DeleteUnreferencedSnapshots(ObjectStore& store, const std::string& job_id, const proto::Manifest& manifest) {
  const std::set<std::string> referenced_keys = ListSnapshotObjects(manifest);
  const std::string first_later_key = GetSnapshotKeyPrefix(job_id, manifest.checkpoint_id());
  for (const ObjectInfo& object : store.List(GetSnapshotDirectory(job_id), "")) {
    if (object.key < first_later_key && !referenced_keys.contains(object.key)) store.Delete(object.key);
  }
}

}  // namespace lockstep
