#pragma once

#include <vector>

#include "plan/logical_plan.h"

// A marked column repeats a column with the unpaired surrogates of its strings (plan/surrogate_marker.h).
namespace lockstep {

bool UsesOnlyJson(const TableDefinition& table);
bool ContainsString(const DataType& type);
bool HasQuestionMark(const ExpressionPtr& operand);  // False unless it is a literal.
bool IsEquality(const Expression& call);

// Whether the rows of `root` come from a JSON table, and Flink has not serialized them.
bool ReadsJsonObjects(const LogicalNode& root);

// Returns the marked form of `expression`. It reads an input whose marked columns follow its `column_count` own ones,
// in the order of `marked_columns`, to which the call appends.
using ExpressionMarker = ExpressionPtr (*)(const ExpressionPtr& expression, size_t column_count,
                                           std::vector<int>& marked_columns);

// Returns the index of the marked form of `column` in such an input.
int FindOrAppendMarkedColumn(int column, size_t column_count, std::vector<int>& marked_columns);

// Marks the projections of `node`, a Calc, from `begin` up to `end`.
LogicalNodePtr MarkProjections(LogicalNode node, size_t begin, size_t end, ExpressionMarker mark_expression);

// Returns `node` with one more output column for each of `columns`.
LogicalNodePtr AppendMarkedColumns(const LogicalNodePtr& node, const std::vector<int>& columns,
                                   ExpressionMarker mark_expression);

// Merges into `node` the Calc with which AppendMarkedColumns has reordered its `original_input`, if any.
void MergeColumnOrder(const LogicalNode& original_input, LogicalNode& node);

}  // namespace lockstep
