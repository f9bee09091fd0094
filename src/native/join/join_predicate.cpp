#include "native/join/join_predicate.h"

#include <algorithm>

#include "native/row_store.h"
#include "types/failing_results.h"

namespace lockstep {

std::vector<int> GetJoinKeyColumns(const JoinCondition& condition, size_t side) {
  std::vector<int> columns;
  columns.reserve(condition.keys.size());
  for (const JoinKey& key : condition.keys) columns.push_back(side == kLeftSide ? key.left_column : key.right_column);
  return columns;
}

bool IsOuterSide(JoinType type, size_t side) {
  return type == JoinType::kFull || type == (side == kLeftSide ? JoinType::kLeft : JoinType::kRight);
}

JoinPredicate::JoinPredicate(const LogicalNode& node, const JoinCondition& condition)
    : left_column_count_(static_cast<int>(node.inputs[kLeftSide]->schema.size())),
      right_column_count_(static_cast<int>(node.inputs[kRightSide]->schema.size())) {
  for (int index = 0; index < std::ssize(condition.keys); ++index) {
    if (!condition.keys[index].matches_null) null_rejecting_keys_.push_back(index);
  }
  if (!condition.residual) return;
  residual_columns_ = CollectColumns(*condition.residual);
  residual_ = CompileColumnEvaluator(ReplaceColumns(condition.residual, [&](const Expression& column) {
    const auto position = std::ranges::find(residual_columns_, column.column_index);
    return MakeColumnReference(static_cast<int>(position - residual_columns_.begin()), column.type);
  }));
}

// Evaluates each pair alone. One that is skipped does not match, and is reported with all its columns.
ColumnPtr JoinPredicate::EvaluateOrSkipPairs(const RowPairs& pairs, const ColumnLoader& load_column) const {
  Batch joined{.row_count = pairs[kLeftSide].size()};
  for (const size_t side : {kLeftSide, kRightSide}) {
    const int column_count = side == kLeftSide ? left_column_count_ : right_column_count_;
    for (int column = 0; column < column_count; ++column)
      joined.columns.push_back(load_column(side, column, pairs[side]));
  }
  const auto evaluate = [&](const Batch& rows) {
    return residual_({rows.row_count, SelectElements(rows.columns, residual_columns_)});
  };
  auto results = std::make_shared<Column>(DataType{TypeKind::kBoolean});
  for (size_t row = 0; row < joined.row_count; ++row) results->AppendValue({false});
  for (const uint32_t row : FailingResultScope::SkipFailingRows(joined, evaluate))
    results->SetValue(row, evaluate(TakeRows(joined, {&row, 1}))->GetValue(0));
  return results;
}

std::vector<uint8_t> JoinPredicate::MatchPairs(const RowPairs& pairs, const ColumnLoader& load_column) const {
  std::vector<uint8_t> matches(pairs[kLeftSide].size());
  for (size_t index = 0; index < matches.size(); ++index) {
    matches[index] = pairs[kLeftSide][index] != kNoRow && pairs[kRightSide][index] != kNoRow;
  }
  if (!residual_) return matches;

  RowPairs complete_pairs;
  for (const size_t side : {kLeftSide, kRightSide}) {
    complete_pairs[side].reserve(matches.size());
    for (size_t index = 0; index < matches.size(); ++index) {
      if (matches[index] != 0) complete_pairs[side].push_back(pairs[side][index]);
    }
  }
  Batch input{.row_count = complete_pairs[kLeftSide].size()};
  if (input.row_count == 0) return matches;
  for (const int column : residual_columns_) {
    const size_t side = column < left_column_count_ ? kLeftSide : kRightSide;
    input.columns.push_back(
        load_column(side, side == kLeftSide ? column : column - left_column_count_, complete_pairs[side]));
  }
  ColumnPtr results;
  try {
    results = residual_(input);
  } catch (const JobError&) {
    results = EvaluateOrSkipPairs(complete_pairs, load_column);
  }
  const auto* result = results->data<uint8_t>();  // The element of a NULL is 0.
  for (uint8_t& is_match : matches) {
    if (is_match != 0) is_match = *result++;
  }
  return matches;
}

}  // namespace lockstep
