#pragma once

#include <span>

#include "runtime/exchange/key_group_map.h"

namespace lockstep {

// Stands for an earlier owner that is no longer a member.
inline constexpr int kLostNode = -1;

// Gives each node a share of the key groups in proportion to its weight, and moves few from their `previous` owners,
// which cover all key groups in order, or are empty.
//
// Each range costs a shard of every operator, and a new owner reads all blocks of the range from which it gets a piece.
// So a piece is at least 1/16 of a node's share, which is also the tolerance for the shares, and nodes have at most
// about four ranges on average (journal/sticky-placement.md).
KeyGroupMap PlaceKeyGroups(std::span<const KeyGroupMap::Entry> previous, std::span<const double> node_weights);

}  // namespace lockstep
