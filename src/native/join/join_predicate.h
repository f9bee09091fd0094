#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "native/expression/column_evaluator.h"
#include "plan/logical_plan.h"

namespace lockstep {

// A side of a join is an input index.
inline constexpr size_t kLeftSide = 0;
inline constexpr size_t kRightSide = 1;

std::vector<int> GetJoinKeyColumns(const JoinCondition& condition, size_t side);

// Whether the unmatched rows of `side` are emitted with padding.
bool IsOuterSide(JoinType type, size_t side);

// Pairs of rows by side. A row without a partner has kNoRow on the other side.
using RowPairs = std::array<std::vector<uint32_t>, 2>;

// The part of a join's condition that equal keys do not settle. Immutable.
class JoinPredicate {
 public:
  // Returns the given rows of one column of a side's input.
  using ColumnLoader = std::function<ColumnPtr(size_t side, int column, std::span<const uint32_t> rows)>;

  JoinPredicate(const LogicalNode& node, const JoinCondition& condition);

  // Whether the key in `row` has a NULL that matches nothing. `columns` starts with the key columns.
  bool HasUnmatchableKey(std::span<const ColumnPtr> columns, uint32_t row) const {
    for (const int index : null_rejecting_keys_) {
      if (columns[index]->IsNull(row)) return true;
    }
    return false;
  }

  bool has_residual() const { return residual_ != nullptr; }

  // Returns for each pair whether it has both rows and they satisfy the residual condition.
  std::vector<uint8_t> MatchPairs(const RowPairs& pairs, const ColumnLoader& load_column) const;

 private:
  ColumnPtr EvaluateOrSkipPairs(const RowPairs& pairs, const ColumnLoader& load_column) const;

  std::vector<int> null_rejecting_keys_;
  int left_column_count_;
  int right_column_count_;
  std::vector<int> residual_columns_;
  ColumnEvaluator residual_;  // Over `residual_columns_`.
};

}  // namespace lockstep
