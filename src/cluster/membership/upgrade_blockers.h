#pragma once

#include <map>
#include <set>

#include "cluster/membership/membership.h"

namespace lockstep {

// Maintains LogEntry.upgrade_blockers, so that the cluster's version does not rise while a node of an earlier release
// is only absent: excluded, in standby, or yet to join a new leader. Not thread-safe.
class UpgradeBlockers {
 public:
  // Lists the members and joining nodes that have the least version. An absent node stays listed until it has announced
  // its exit, another node has its address, or its timeout ends.
  void UpdateEntry(const Membership& membership, Duration now, proto::LogEntry& entry);

  void RecordExit(uint64_t node_id) { exiting_ids_.insert(node_id); }

  // Returns for how long after `now` absent nodes forbid `version`, as of the last UpdateEntry.
  Duration GetRemainingTime(uint32_t version, Duration now) const;

 private:
  struct Absence {
    uint32_t max_cluster_version = 0;
    Duration deadline{};
  };

  std::map<uint64_t, Absence> absences_;  // By node id.
  std::set<uint64_t> exiting_ids_;
};

}  // namespace lockstep
