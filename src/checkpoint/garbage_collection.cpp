#include "checkpoint/garbage_collection.h"

#include "checkpoint/store_layout.h"

namespace lockstep {

size_t DeleteUnreferencedParts(ObjectStore& store, const std::string& job_id, int shard_index, uint64_t attempt_id,
                               uint64_t checkpoint_id, const std::set<std::string>& referenced_keys) {
  const std::string first_later_key = GetPartKey(job_id, shard_index, attempt_id, checkpoint_id + 1, 0);
  size_t remaining_count = 0;
  for (const ObjectInfo& object : store.List(GetPartPrefix(job_id, shard_index), "")) {
    if (object.key < first_later_key && !referenced_keys.contains(object.key)) {
      store.Delete(object.key);
    } else {
      ++remaining_count;
    }
  }
  return remaining_count;
}

void DeleteAllParts(ObjectStore& store, const std::string& job_id) {
  for (const ObjectInfo& object : store.List(GetPartPrefix(job_id), "")) store.Delete(object.key);
}

void DeleteManifestsBefore(ObjectStore& store, const std::string& job_id, const std::string& manifest_key) {
  for (const ObjectInfo& object : store.List(GetManifestPrefix(job_id), "")) {
    if (object.key < manifest_key) store.Delete(object.key);
  }
}

}  // namespace lockstep
