#include "runtime/exchange/operator_ring.h"

#include <algorithm>
#include <cmath>

#include "runtime/exchange/batch_order.h"

namespace lockstep {
namespace {

// Each member adds a message's latency to every epoch.
constexpr int kMaxMemberCount = 16;
// With fewer nodes, the rows of one operator are a small part of what its owner receives.
constexpr int kMinDirectNodeCount = 9;

}  // namespace

int OperatorRing::CountMembers(const Topology& topology) {
  if (topology.group_count > 1) return std::min(topology.group_count, kMaxMemberCount);
  return topology.node_count < kMinDirectNodeCount ? 1 : static_cast<int>(std::sqrt(topology.node_count));
}

OperatorRing::OperatorRing(const Topology& topology, uint32_t owner_key_group) {
  const int owner_node = topology.key_groups.FindOwner(owner_key_group);
  const int member_count = CountMembers(topology);
  // Members are in different groups, so that different nodes relay their rows.
  const auto get_node = [&](int member) {
    return (owner_node + (member + 1) * topology.node_count / member_count) % topology.node_count;
  };
  for (int member = 0; member < member_count; ++member) {
    key_groups_.push_back(member + 1 == member_count ? owner_key_group
                                                     : topology.key_groups.ListRanges(get_node(member)).front().begin);
    if (get_node(member) != topology.node_index) continue;
    own_key_group_ = key_groups_.back();
    next_node_ = get_node((member + 1) % member_count);
  }
}

size_t OperatorRing::FindMember(const OrderKey& key, const EpochSpan& span) const {
  size_t member = 0;
  while (member + 1 < key_groups_.size() && key >= span.GetQuantile(member + 1, key_groups_.size())) ++member;
  return member;
}

bool OperatorRing::IsOwnKey(const OrderKey& key, const EpochSpan& span) const {
  return key_groups_[FindMember(key, span)] == own_key_group_;
}

std::vector<Batch> OperatorRing::SplitRows(const Batch& rows, const EpochSpan& span,
                                           std::span<const KeyGroupRange> ranges) const {
  std::vector<std::vector<BatchSlice>> slices(ranges.size());
  for (size_t begin_row = 0; begin_row < rows.row_count;) {
    const size_t member = FindMember(GetOrderKey(rows, begin_row), span);
    size_t end_row = rows.row_count;
    if (member + 1 < key_groups_.size()) {
      end_row = FindFirstRowNotBelow({&rows, begin_row, end_row}, span.GetQuantile(member + 1, key_groups_.size()));
    }
    const auto range = std::ranges::upper_bound(ranges, key_groups_[member], {}, &KeyGroupRange::end);
    slices.at(range - ranges.begin()).push_back({&rows, std::exchange(begin_row, end_row), end_row});
  }
  std::vector<Batch> parts(ranges.size());
  for (size_t index = 0; index < ranges.size(); ++index) {
    if (!slices[index].empty()) parts[index] = ConcatenateSlices(slices[index]);
  }
  return parts;
}

}  // namespace lockstep
