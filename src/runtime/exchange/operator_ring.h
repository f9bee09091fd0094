#pragma once

#include <optional>
#include <span>
#include <vector>

#include "runtime/exchange/epoch_span.h"
#include "runtime/exchange/topology.h"
#include "types/batch.h"
#include "types/order_key.h"

namespace lockstep {

// The nodes that take turns to run an operator that has one instance and needs every row in order, such as a global sum
// of DOUBLE. One node could not receive and merge the rows of a large cluster. So each member gets one range of an
// epoch's order keys, and the operator's state passes from member to member. The last member is the operator's owner:
// it alone fires windows and takes snapshots, and it passes the state to the first member for the next epoch.
class OperatorRing {
 public:
  // Returns 1 if the cluster is too small for a ring.
  static int CountMembers(const Topology& topology);

  OperatorRing(const Topology& topology, uint32_t owner_key_group);

  // The key group by which rows reach this node; empty if it is not a member.
  std::optional<uint32_t> own_key_group() const { return own_key_group_; }
  bool is_owner() const { return own_key_group_ == key_groups_.back(); }
  int next_node() const { return next_node_; }

  // Returns for each of `ranges` the `rows` of the members in it. `rows` ascend by order key.
  std::vector<Batch> SplitRows(const Batch& rows, const EpochSpan& span, std::span<const KeyGroupRange> ranges) const;

  // Whether SplitRows gives a row with `key` to this node.
  bool IsOwnKey(const OrderKey& key, const EpochSpan& span) const;

 private:
  size_t FindMember(const OrderKey& key, const EpochSpan& span) const;

  std::vector<uint32_t> key_groups_;  // One of each member, in the order of their turns.
  std::optional<uint32_t> own_key_group_;
  int next_node_ = -1;
};

}  // namespace lockstep
