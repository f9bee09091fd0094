#include <algorithm>
#include <set>

#include "sql/planner/contradiction.h"
#include "sql/planner/rewrites.h"

namespace lockstep {
namespace {

int FindIndex(const std::vector<int>& sorted_columns, int column) {
  return static_cast<int>(std::ranges::lower_bound(sorted_columns, column) - sorted_columns.begin());
}

template <typename T>
std::vector<T> TakeElements(const std::vector<T>& elements, const std::vector<int>& indexes) {
  std::vector<T> result;
  result.reserve(indexes.size());
  for (const int index : indexes) result.push_back(elements.at(index));
  return result;
}

// The number of leading output columns that repeat the input columns.
int CountForwardedColumns(const Relation& relation) {
  const RelationOperation& operation = relation.operation;
  if (std::holds_alternative<JoinRelation>(operation)) return relation.column_count();
  const bool forwards_input =
      std::holds_alternative<FilterRelation>(operation) || std::holds_alternative<WindowRelation>(operation) ||
      std::holds_alternative<UnnestRelation>(operation) || std::holds_alternative<RankRelation>(operation) ||
      std::holds_alternative<OverRelation>(operation);
  return forwards_input ? relation.inputs[0]->column_count() : 0;
}

// Returns `expression` over the output of the window that only projections separate from `input`, and that window.
// The window is nullptr if there is none.
std::pair<ExpressionPtr, const WindowRelation*> TraceToWindow(const ExpressionPtr& expression, const Relation& input) {
  const auto* project = std::get_if<ProjectRelation>(&input.operation);
  if (project == nullptr) return {expression, std::get_if<WindowRelation>(&input.operation)};
  return TraceToWindow(SubstituteColumns(expression, project->expressions, input.location), *input.inputs[0]);
}

bool ReadsWindowTime(const Expressions& keys, const Relation& input) {
  const Relation* window = &input;
  while (!std::holds_alternative<WindowRelation>(window->operation)) window = window->inputs[0].get();
  return std::ranges::any_of(keys, [&](const ExpressionPtr& key) {
    return TraceToWindow(key, input).first->column_index == window->column_count() - 1;
  });
}

// Flink removes unused terms after it has placed the projections. It then drops the projection above a window if that
// computed something for `unused_term`, or if it forwards every column: the event time and all three window columns.
bool LosesProjection(const AggregateRelation& aggregate, const AggregateTerm& unused_term, const Relation& input) {
  if (aggregate.expanded_key_count > 0 || (!unused_term.argument && !unused_term.filter)) return false;
  const auto [argument, window] =
      TraceToWindow(unused_term.argument ? unused_term.argument : unused_term.filter, input);
  if (window == nullptr || window->has_moved_filter) return false;
  if (unused_term.filter) return !IsLiteral(*unused_term.filter) && !HasContradiction({unused_term.filter});
  if (argument->kind == Expression::Kind::kCall) return true;
  return argument->column_index == window->time->column_index && ReadsWindowTime(aggregate.keys, input);
}

// Whether `term` forces Flink to rewrite the aggregate, or could share a call with the rewritten form of another term.
bool CanFavorRewrite(const AggregateRelation& aggregate, const AggregateTerm& term, const Relation& input) {
  const auto describe_count = [&](const AggregateTerm& other) {
    return !other.argument || IsNotNull(*other.argument, input.columns) ? "*" : ToString(*other.argument);
  };
  const auto is_argument = [&](const ExpressionPtr& key) {
    return term.argument && ToString(*key) == ToString(*term.argument);
  };
  return term.variance || std::ranges::count(aggregate.terms, describe_count(term), describe_count) > 1 ||
         std::ranges::any_of(aggregate.keys, is_argument);
}

PruningPhase DeriveInputPhase(const Relation& relation, PruningPhase phase) {
  const RelationOperation& operation = relation.operation;
  const bool is_modelled = std::holds_alternative<ProjectRelation>(operation) ||
                           std::holds_alternative<RankRelation>(operation) ||
                           (std::holds_alternative<FilterRelation>(operation) &&
                            std::holds_alternative<AggregateRelation>(relation.inputs[0]->operation));
  return phase == PruningPhase::kBeforeReduction && !is_modelled ? PruningPhase::kUnknown : phase;
}

// Removes from `operation` the outputs that it computes and nothing uses. Returns the computed outputs that remain.
std::vector<int> RemoveUnusedOutputs(const Relation& relation, const std::vector<int>& used, PruningPhase phase,
                                     RelationOperation& operation) {
  if (auto* scan = std::get_if<ScanRelation>(&operation)) {
    scan->stored_indexes = TakeElements(scan->stored_indexes, used);
    scan->columns = TakeElements(scan->columns, used);
    return used;
  }
  if (auto* project = std::get_if<ProjectRelation>(&operation)) {
    const int time = project->event_time_column;
    *project = {TakeElements(project->expressions, used), TakeElements(project->names, used),
                std::ranges::binary_search(used, time) ? FindIndex(used, time) : -1};
    return used;
  }
  if (auto* over = std::get_if<OverRelation>(&operation)) {
    const int input_count = CountForwardedColumns(relation);
    std::vector<int> outputs(std::ranges::lower_bound(used, input_count), used.end());
    if (outputs.empty()) {
      throw PlanError(relation.location,
                      "no output uses this aggregate with OVER, so Flink's optimizer may remove the "
                      "operator and keep its late rows; remove it");
    }
    const std::vector<AggregateTerm> terms = std::exchange(over->terms, {});
    for (const int column : outputs) over->terms.push_back(terms[column - input_count]);
    return outputs;
  }
  auto* aggregate = std::get_if<AggregateRelation>(&operation);
  const int first_term = aggregate != nullptr ? static_cast<int>(aggregate->keys.size()) : 0;
  const int term_count = aggregate != nullptr ? static_cast<int>(aggregate->terms.size()) : 0;
  std::vector<int> outputs;
  std::vector<int> used_terms;
  for (int column = CountForwardedColumns(relation); column < relation.column_count(); ++column) {
    const bool is_term = column >= first_term && column < first_term + term_count;
    if (is_term && phase != PruningPhase::kAfterReduction && !std::ranges::binary_search(used, column)) {
      aggregate->has_unused_terms = true;
      aggregate->may_keep_unused_terms |=
          phase == PruningPhase::kUnknown &&
          CanFavorRewrite(*aggregate, aggregate->terms[column - first_term], *relation.inputs[0]);
      aggregate->has_lost_projection |=
          LosesProjection(*aggregate, aggregate->terms[column - first_term], *relation.inputs[0]);
      continue;
    }
    if (is_term) used_terms.push_back(column - first_term);
    outputs.push_back(column);
  }
  if (aggregate != nullptr) aggregate->terms = TakeElements(aggregate->terms, used_terms);
  return outputs;
}

// `columns` numbers the concatenated columns of the inputs.
std::vector<RelationPtr> PruneInputs(const Relation& relation, const std::vector<int>& columns, PruningPhase phase) {
  std::vector<RelationPtr> inputs;
  int offset = 0;
  for (const RelationPtr& input : relation.inputs) {
    std::vector<int> input_columns;
    for (const int column : columns) {
      if (column >= offset && column < offset + input->column_count()) input_columns.push_back(column - offset);
    }
    inputs.push_back(PruneColumns(input, input_columns, DeriveInputPhase(relation, phase)));
    offset += input->column_count();
  }
  return inputs;
}

bool IsUnusedRank(const Relation& relation, const std::vector<int>& used) {
  const auto* rank = std::get_if<RankRelation>(&relation.operation);
  return rank != nullptr && rank->first_rank == 1 && rank->last_rank == RankRelation::kUnbounded &&
         !std::ranges::binary_search(used, relation.column_count() - 1);
}

// Flink merges a projection that only selects columns into the one that computes a ROW_NUMBER, so that it prunes
// nothing. Returns that projection above `rank`, or nullptr if the input of `rank` is no such projection.
RelationPtr LiftColumnSelection(const Relation& rank) {
  const Relation& input = *rank.inputs[0];
  const auto* selection = std::get_if<ProjectRelation>(&input.operation);
  const auto is_column = [](const ExpressionPtr& expression) { return IsColumn(*expression); };
  if (selection == nullptr || selection->event_time_column >= 0 ||
      !std::ranges::all_of(selection->expressions, is_column)) {
    return nullptr;
  }
  RelationOperation operation = rank.operation;
  for (ExpressionPtr* expression : CollectExpressions(operation)) {
    *expression = SubstituteColumns(*expression, selection->expressions, rank.location);
  }
  const RelationPtr lowered_rank = MakeRelation(std::move(operation), input.inputs, rank.location);
  ProjectRelation project = *selection;
  project.expressions.push_back(lowered_rank->MakeReference(lowered_rank->column_count() - 1));
  project.names.push_back(rank.columns.back().name);
  return MakeRelation(std::move(project), {lowered_rank}, input.location);
}

}  // namespace

RelationPtr PruneColumns(const RelationPtr& relation, const std::vector<int>& columns, PruningPhase phase) {
  if (IsUnusedRank(*relation, columns)) return PruneColumns(relation->inputs[0], columns, phase);
  const auto* rank =
      phase == PruningPhase::kBeforeReduction ? std::get_if<RankRelation>(&relation->operation) : nullptr;
  if (const RelationPtr lifted =
          rank != nullptr && !rank->selected_columns ? LiftColumnSelection(*relation) : nullptr) {
    return PruneColumns(lifted, columns, phase);
  }
  RelationOperation operation = relation->operation;
  if (std::holds_alternative<UnionRelation>(operation)) {
    std::vector<RelationPtr> inputs = relation->inputs;
    for (RelationPtr& input : inputs) input = PruneColumns(input, columns, DeriveInputPhase(*relation, phase));
    return MakeRelation(std::move(operation), std::move(inputs), relation->location);
  }

  const std::vector<int> computed_outputs = RemoveUnusedOutputs(*relation, columns, phase, operation);
  const int forwarded_count = CountForwardedColumns(*relation);
  std::set<int> read_columns(columns.begin(), std::ranges::lower_bound(columns, forwarded_count));
  for (const ExpressionPtr* expression : CollectExpressions(operation)) {
    std::ranges::copy(CollectColumns(**expression), std::inserter(read_columns, read_columns.end()));
  }
  const auto keep_column = [&](int column) {
    if (!IsProcessingTime(*relation->inputs[0], column)) read_columns.insert(column);
  };
  if (rank != nullptr && rank->selected_columns) {
    std::ranges::for_each(*rank->selected_columns, keep_column);
  } else if (rank != nullptr) {
    for (int column = 0; column < forwarded_count; ++column) keep_column(column);
  }
  const std::vector<int> input_columns(read_columns.begin(), read_columns.end());
  for (ExpressionPtr* expression : CollectExpressions(operation)) {
    *expression = RenumberColumns(*expression, [&](int column) { return FindIndex(input_columns, column); });
  }

  std::vector<int> outputs(input_columns.begin(), std::ranges::lower_bound(input_columns, forwarded_count));
  outputs.insert(outputs.end(), computed_outputs.begin(), computed_outputs.end());
  std::vector<int> selection = columns;
  for (int& column : selection) column = FindIndex(outputs, column);
  return SelectColumns(
      MakeRelation(std::move(operation), PruneInputs(*relation, input_columns, phase), relation->location), selection);
}

}  // namespace lockstep
