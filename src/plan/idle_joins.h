#pragma once

#include <vector>

#include "plan/logical_plan.h"

// As in Flink, a window join need not wait for the windows of an idle table (docs/equality.md, "Watermark overrides").
namespace lockstep {

// An input of such a join that consists of the results of window operators.
struct SkippableJoinInput {
  const LogicalNode* input = nullptr;
  size_t scan_begin = 0;  // Its scans among those of the root, which count from left to right.
  size_t scan_end = 0;
  std::vector<int> table_indexes;  // Of both inputs, ascending. There are at least two.
};

// Returns those at and below `root`. Each follows the ones below it.
std::vector<SkippableJoinInput> ListSkippableJoinInputs(const LogicalNode& root);

}  // namespace lockstep
