#include "audit/predecessor_trails.h"

#include <spdlog/spdlog.h>

#include <set>

#include "checkpoint/cluster_log.h"
#include "checkpoint/storage_id.h"
#include "checkpoint/store_layout.h"

namespace lockstep {

std::vector<PredecessorTrail> ListPredecessorTrails(proto::JobRecord job) {
  std::vector<PredecessorTrail> trails;
  // A job may have returned to an earlier store. The inherited manifest identifies its record in each.
  std::set<std::string> visited_keys = {job.restored_manifest_key()};
  while (job.has_predecessor() && job.restored_checkpoint_id() != 0) {
    PredecessorTrail trail;
    proto::LogEntry entry;
    try {
      trail.store = OpenObjectStore(job.predecessor().store_location());
      entry = ReadLatestEntry(*trail.store);
    } catch (const std::runtime_error& error) {
      spdlog::warn("cannot read the audit trail in '{}': {}", job.predecessor().store_location(), error.what());
      break;
    }
    const proto::JobRecord* predecessor = FindJob(entry, job.predecessor().name());
    if (predecessor == nullptr || !visited_keys.insert(predecessor->restored_manifest_key()).second) break;
    // The record of that name may be a later one, which has inherited the predecessor's trail.
    const std::vector<proto::TrailRange> ranges = ListTrailRanges(*predecessor, job.restored_checkpoint_id());
    const auto range = std::ranges::find_if(ranges, [&](const proto::TrailRange& candidate) {
      return job.restored_manifest_key().starts_with(GetManifestPrefix(candidate.storage_id()));
    });
    if (range == ranges.end()) break;
    trail.record.set_storage_id(range->storage_id());
    trail.record.mutable_inherited_trails()->Assign(ranges.begin(), range);
    trail.checkpoint.set_checkpoint_id(job.restored_checkpoint_id());
    trails.push_back(std::move(trail));
    if (range->storage_id() != GetStorageId(*predecessor)) break;
    job = *predecessor;
  }
  return trails;
}

}  // namespace lockstep
