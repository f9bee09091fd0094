#include "runtime/exchange/operator_ring.h"

#include <absl/numeric/int128.h>

#include <algorithm>

namespace lockstep {
namespace {

// Each member adds a message's latency to every epoch.
constexpr int kMaxMemberCount = 16;

}  // namespace

void WatermarkSpan::Advance(int64_t watermark) {
  if (watermark <= end) return;
  if (end == kMinWatermark) {
    begin = end = watermark;
    return;
  }
  // The last epoch's cut says nothing about its rows, so it is assumed to be as long as the one before.
  const absl::int128 extrapolated_end = std::min(absl::int128(end) * 2 - begin, absl::int128(kMaxWatermark));
  begin = std::exchange(end, watermark == kMaxWatermark ? static_cast<int64_t>(extrapolated_end) : watermark);
}

OperatorRing::OperatorRing(const Topology& topology, uint32_t owner_key_group) {
  const int owner_node = topology.key_groups.FindOwner(owner_key_group);
  const int member_count = std::min(topology.group_count, kMaxMemberCount);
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

std::vector<Batch> OperatorRing::SplitRows(const Batch& rows, WatermarkSpan span,
                                           std::span<const KeyGroupRange> ranges) const {
  const std::span watermarks(rows.order.watermarks->data<int64_t>(), rows.row_count);
  std::vector<std::vector<BatchSlice>> slices(ranges.size());
  size_t begin_row = 0;
  for (size_t member = 0; member < key_groups_.size(); ++member) {
    const auto end_watermark = static_cast<int64_t>(span.begin + (absl::int128(span.end) - span.begin) * (member + 1) /
                                                                     absl::int128(key_groups_.size()));
    const size_t end_row = member + 1 == key_groups_.size()
                               ? rows.row_count
                               : std::ranges::lower_bound(watermarks, end_watermark) - watermarks.begin();
    if (end_row == begin_row) continue;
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
