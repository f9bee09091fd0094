#pragma once

#include <array>
#include <optional>
#include <vector>

#include "expression/row_evaluator.h"
#include "plan/logical_plan.h"

namespace lockstep {

// What the joins have in common. A side is an input index. The node must outlive it.
class JoinMatcher {
 public:
  static constexpr int kLeft = 0;
  static constexpr int kRight = 1;

  JoinMatcher(const LogicalNode& node, const JoinCondition& condition);

  Row GetKey(int side, const Row& row) const;

  // Returns the joined row if `row`, of `side`, matches `other_row`, which has the same key.
  std::optional<Row> JoinRows(int side, const Row& row, const Row& other_row) const;

  // Whether the unmatched rows of `side` are emitted with padding.
  bool IsOuterSide(int side) const;

  // Returns `row` joined with NULLs.
  Row PadRow(int side, const Row& row) const;

 private:
  const LogicalNode& node_;
  const JoinCondition& condition_;
  std::array<std::vector<int>, 2> key_columns_;
  RowEvaluator residual_;
};

}  // namespace lockstep
