#include "reference/join_matcher.h"

#include "reference/stateful_operator.h"
#include "types/failing_results.h"

namespace lockstep {
namespace {

Row ConcatenateSides(int side, const Row& row, const Row& other_row) {
  Row joined = side == JoinMatcher::kLeft ? row : other_row;
  const Row& right = side == JoinMatcher::kLeft ? other_row : row;
  joined.insert(joined.end(), right.begin(), right.end());
  return joined;
}

}  // namespace

JoinMatcher::JoinMatcher(const LogicalNode& node, const JoinCondition& condition) : node_(node), condition_(condition) {
  for (const JoinKey& key : condition.keys) {
    key_columns_[kLeft].push_back(key.left_column);
    key_columns_[kRight].push_back(key.right_column);
  }
  if (condition.residual) residual_ = CompileRowEvaluator(condition.residual);
}

Row JoinMatcher::GetKey(int side, const Row& row) const { return SelectColumns(row, key_columns_[side]); }

std::optional<Row> JoinMatcher::JoinRows(int side, const Row& row, const Row& other_row) const {
  for (size_t index = 0; index < condition_.keys.size(); ++index) {
    if (row[key_columns_[side][index]].IsNull() && !condition_.keys[index].matches_null) return std::nullopt;
  }
  Row joined = ConcatenateSides(side, row, other_row);
  if (!residual_) return joined;
  try {
    if (const Value result = residual_(joined); !result.IsNull() && result.Get<bool>()) return joined;
  } catch (const JobError& error) {
    Schema schema = node_.inputs[kLeft]->schema;
    std::ranges::copy(node_.inputs[kRight]->schema, std::back_inserter(schema));
    FailingResultScope::SkipOrThrow(std::move(joined), std::move(schema), error);
  }
  return std::nullopt;
}

bool JoinMatcher::IsOuterSide(int side) const {
  return condition_.type == JoinType::kFull || condition_.type == (side == kLeft ? JoinType::kLeft : JoinType::kRight);
}

Row JoinMatcher::PadRow(int side, const Row& row) const {
  return ConcatenateSides(side, row, Row(node_.inputs[1 - side]->schema.size()));
}

}  // namespace lockstep
