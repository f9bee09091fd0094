#include "cluster/membership/upgrade_blockers.h"

#include <algorithm>

namespace lockstep {
namespace {

constexpr Duration kAbsenceTimeout = std::chrono::minutes(10);  // Twice the longest exclusion.
// Bounds the size of a log entry. One listed node is enough to block an upgrade.
constexpr int kMaxListedMemberCount = 8;

}  // namespace

void UpgradeBlockers::UpdateEntry(const Membership& membership, Duration now, proto::LogEntry& entry) {
  std::vector<const proto::Member*> nodes;
  for (const proto::Member& member : membership.members()) nodes.push_back(&member);
  for (const auto& [node_id, member] : membership.joining_members()) nodes.push_back(&member);

  std::map<uint64_t, Absence> old_absences = std::exchange(absences_, {});
  for (const proto::Member& blocker : std::exchange(*entry.mutable_upgrade_blockers(), {})) {
    const auto has_address = [&](const proto::Member* node) { return node->address() == blocker.address(); };
    if (exiting_ids_.contains(blocker.node_id()) || std::ranges::any_of(nodes, has_address)) continue;
    const Absence new_absence{blocker.max_cluster_version(), now + kAbsenceTimeout};
    const Absence& absence = old_absences.try_emplace(blocker.node_id(), new_absence).first->second;
    if (absence.deadline <= now) continue;
    absences_[blocker.node_id()] = absence;
    *entry.add_upgrade_blockers() = blocker;
  }
  std::erase_if(exiting_ids_, [&](uint64_t node_id) { return !membership.Contains(node_id); });

  const uint32_t version = membership.GetMaxCommonVersion();
  int listed_count = 0;
  for (const proto::Member* node : nodes) {
    if (node->max_cluster_version() != version || exiting_ids_.contains(node->node_id())) continue;
    proto::Member& blocker = *entry.add_upgrade_blockers();
    blocker.set_node_id(node->node_id());
    blocker.set_address(node->address());
    blocker.set_max_cluster_version(version);
    if (++listed_count == kMaxListedMemberCount) break;
  }
}

Duration UpgradeBlockers::GetRemainingTime(uint32_t version, Duration now) const {
  Duration remaining_time{};
  for (const auto& [node_id, absence] : absences_) {
    if (absence.max_cluster_version < version) remaining_time = std::max(remaining_time, absence.deadline - now);
  }
  return remaining_time;
}

}  // namespace lockstep
