#include "cluster/jobs/key_group_placement.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <tuple>

namespace lockstep {
namespace {

constexpr int64_t kPiecesPerShare = 16;
constexpr size_t kMaxKeptRangesPerNode = 3;

// The shares sum to kKeyGroupCount, and none is 0.
std::vector<int64_t> ComputeShares(std::span<const double> node_weights) {
  const double total_weight = std::accumulate(node_weights.begin(), node_weights.end(), 0.0);
  const auto divisible_count = static_cast<double>(kKeyGroupCount - node_weights.size());
  std::vector<int64_t> shares;
  double weight_sum = 0;
  for (const double weight : node_weights) {
    weight_sum += weight;
    shares.push_back(std::ssize(shares) + 1 + static_cast<int64_t>(divisible_count * weight_sum / total_weight));
  }
  shares.back() = kKeyGroupCount;
  std::adjacent_difference(shares.begin(), shares.end(), shares.begin());
  return shares;
}

class RangeMover {
 public:
  RangeMover(std::span<const KeyGroupMap::Entry> previous, std::span<const double> node_weights)
      : entries_(previous.begin(), previous.end()), shares_(ComputeShares(node_weights)), deficits_(shares_) {
    if (entries_.empty()) entries_.push_back({{}, kLostNode});
    for (const auto& [key_groups, node_index] : entries_) {
      if (node_index != kLostNode) deficits_.at(node_index) -= key_groups.size();
    }
    MergeAdjacentEntries();
  }

  bool HasLostRanges() const { return std::ranges::count(entries_, kLostNode, &KeyGroupMap::Entry::node_index) != 0; }

  bool IsLevel() const {
    const auto [donor, receiver] = FindExtremeNodes();
    return -deficits_[donor] <= GetMinPieceSize(donor) && deficits_[receiver] <= GetMinPieceSize(receiver);
  }

  void AssignLostRanges() {
    while (HasLostRanges()) {
      const int receiver = FindExtremeNodes().max;
      MoveKeyGroups(kLostNode, receiver, std::max(deficits_[receiver], GetMinPieceSize(receiver)));
    }
  }

  // Each of the smallest ranges goes to the owner of an adjacent one.
  void LimitRangeCount() {
    while (entries_.size() > kMaxKeptRangesPerNode * shares_.size()) {
      const auto entry =
          std::ranges::min_element(entries_, {}, [](const auto& item) { return item.key_groups.size(); });
      const int left_node = entry[entry == entries_.begin() ? 1 : -1].node_index;
      const int right_node = entry[entry + 1 == entries_.end() ? -1 : 1].node_index;
      SetOwner(*entry, GetRelativeDeficit(left_node) > GetRelativeDeficit(right_node) ? left_node : right_node);
    }
  }

  void LevelShares() {
    while (!IsLevel()) {
      const auto [donor, receiver] = FindExtremeNodes();
      // The size is less than the difference of the deficits, so the sum of their squares decreases.
      MoveKeyGroups(donor, receiver,
                    std::max(std::min(-deficits_[donor], deficits_[receiver]),
                             std::min(GetMinPieceSize(donor), GetMinPieceSize(receiver))));
    }
  }

  KeyGroupMap BuildMap() const { return KeyGroupMap(entries_); }

 private:
  int64_t GetMinPieceSize(int node_index) const { return shares_[node_index] / kPiecesPerShare; }

  double GetRelativeDeficit(int node_index) const {
    return static_cast<double>(deficits_[node_index]) / static_cast<double>(shares_[node_index]);
  }

  std::ranges::minmax_result<int> FindExtremeNodes() const {
    return std::ranges::minmax(std::views::iota(0, static_cast<int>(shares_.size())), {}, [this](int node_index) {
      return std::pair(GetRelativeDeficit(node_index), -node_index);
    });
  }

  bool IsOwner(int node_index, size_t entry_index) const {
    return entry_index < entries_.size() && entries_[entry_index].node_index == node_index;
  }

  // Moves one piece of at most about `size` key groups. It prefers a piece that adds no range.
  void MoveKeyGroups(int donor, int receiver, int64_t size) {
    // Shares are rounded, which must not leave a remainder of a few key groups.
    const int64_t max_size =
        size + std::min(GetMinPieceSize(receiver) / 4,
                        donor == kLostNode ? size : (deficits_[receiver] - deficits_[donor] - size) / 2);
    const auto get_cost = [&](size_t index) {
      const int64_t range_size = entries_[index].key_groups.size();
      const bool is_adjacent = IsOwner(receiver, index - 1) || IsOwner(receiver, index + 1);
      return std::tuple(!IsOwner(donor, index), int{range_size > max_size} - int{is_adjacent},
                        std::abs(range_size - size));
    };
    const size_t index = std::ranges::min(std::views::iota(size_t{0}, entries_.size()), {}, get_cost);
    LOCKSTEP_CHECK(IsOwner(donor, index) && size > 0, "node {} cannot give {} key groups", donor, size);
    const KeyGroupRange range = entries_[index].key_groups;
    if (range.size() <= max_size) return SetOwner(entries_[index], receiver);
    const bool takes_suffix = !IsOwner(receiver, index - 1) && (IsOwner(receiver, index + 1) || donor != kLostNode);
    const auto middle = static_cast<uint32_t>(takes_suffix ? range.end - size : range.begin + size);
    entries_[index].key_groups.begin = middle;
    entries_.insert(entries_.begin() + static_cast<ptrdiff_t>(index), {{range.begin, middle}, donor});
    SetOwner(entries_[index + takes_suffix], receiver);
  }

  void SetOwner(KeyGroupMap::Entry& entry, int node_index) {
    if (entry.node_index != kLostNode) deficits_[entry.node_index] += entry.key_groups.size();
    deficits_[node_index] -= entry.key_groups.size();
    entry.node_index = node_index;
    MergeAdjacentEntries();
  }

  void MergeAdjacentEntries() {
    entries_.erase(std::ranges::unique(entries_, {}, &KeyGroupMap::Entry::node_index).begin(), entries_.end());
    uint32_t end = kKeyGroupCount;
    for (auto& [key_groups, node_index] : std::views::reverse(entries_))
      key_groups.end = std::exchange(end, key_groups.begin);
  }

  std::vector<KeyGroupMap::Entry> entries_;
  const std::vector<int64_t> shares_;  // In key groups, by node index.
  std::vector<int64_t> deficits_;      // Negative for a node that owns more than its share.
};

}  // namespace

KeyGroupMap PlaceKeyGroups(std::span<const KeyGroupMap::Entry> previous, std::span<const double> node_weights) {
  RangeMover mover(previous, node_weights);
  if (!mover.HasLostRanges() && mover.IsLevel()) return mover.BuildMap();
  mover.AssignLostRanges();
  mover.LimitRangeCount();
  mover.LevelShares();
  return mover.BuildMap();
}

}  // namespace lockstep
