#pragma once

#include "checkpoint/checkpoint.pb.h"
#include "cluster/balancing/share_planner.h"

namespace lockstep {

inline NodeShare GetFactors(const proto::Member& member) {
  return {member.has_key_group_factor() ? member.key_group_factor() : 1,
          member.has_partition_factor() ? member.partition_factor() : 1};
}

inline void SetFactors(const NodeShare& factors, proto::Member& member) {
  member.set_key_group_factor(factors.key_groups);
  member.set_partition_factor(factors.partitions);
}

}  // namespace lockstep
