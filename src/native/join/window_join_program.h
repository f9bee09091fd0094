#pragma once

#include <array>

#include "native/join/join_predicate.h"
#include "native/windowed_input.h"

namespace lockstep {

// What the shards of one WindowJoinNode share. Immutable.
//
// The reference joins a key in two nested loops, of which the outer one is over the driving side. Sort keys follow that
// order, whatever the order of emission is.
struct WindowJoinProgram {
  WindowJoinProgram(const LogicalNode& node, bool has_sort_key_output)
      : WindowJoinProgram(node, std::get<WindowJoinNode>(node.operation), has_sort_key_output) {}

  WindowJoinProgram(const LogicalNode& node, const WindowJoinNode& join, bool has_sort_key_output)
      : inputs{WindowedInput(node.inputs[kLeftSide]->schema, GetJoinKeyColumns(join.condition, kLeftSide),
                             join.left_window),
               WindowedInput(node.inputs[kRightSide]->schema, GetJoinKeyColumns(join.condition, kRightSide),
                             join.right_window)},
        predicate(node, join.condition),
        type(join.condition.type),
        driving_side(type == JoinType::kRight ? kRightSide : kLeftSide),
        is_filter(type == JoinType::kSemi || type == JoinType::kAnti),
        emits_sort_keys(has_sort_key_output) {}

  // Whether rows of `side` are results by themselves, depending on whether they have matched.
  bool EmitsSingleRows(size_t side) const { return is_filter ? side == kLeftSide : IsOuterSide(type, side); }

  std::array<WindowedInput, 2> inputs;
  JoinPredicate predicate;
  JoinType type;
  size_t driving_side;
  bool is_filter;
  bool emits_sort_keys;
};

}  // namespace lockstep
