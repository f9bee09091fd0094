#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <set>

#include "sql/planner/aggregate_forms.h"
#include "sql/planner/rewrites.h"
#include "sql/planner/selectivity.h"
#include "sql/relation/predicate_simplification.h"

// Flink keeps the form of an aggregate that its cost model rates cheapest. This file makes the same choice where the
// costs are known, and otherwise computes every form that can be the cheapest. See journal/planner-model.md.
namespace lockstep {
namespace {

// Flink casts every column of a query if any has another type than the sink's.
enum class SinkCast { kAbsent, kPresent, kUnknown };

// What the projections and filters directly above a relation do with it.
struct Consumer {
  std::vector<int> forward_counts;  // For each column: the number of outputs that are that column, unchanged.
  double selectivity = 1;
  std::set<int> operand_columns;   // Those that a filter or a computed output reads.
  std::set<int> filtered_columns;  // Those that a filter reads.

  SinkCast sink_cast = SinkCast::kAbsent;  // Also kAbsent if another operator precedes the sink.
  bool precedes_sink = false;
  bool has_known_selectivity = true;

  void AddOperands(const Expression& expression) {
    for (const int column : CollectColumns(expression)) operand_columns.insert(column);
  }

  void AddFilteredColumns(const Expression& expression) {
    for (const int column : CollectColumns(expression)) filtered_columns.insert(column);
  }
};

// Flink's estimate of the rows that an aggregate without statistics outputs per input row.
double EstimateOutputRatio(const AggregateRelation& aggregate) {
  // Grouping sets share one aggregate, with the index of the set as a further key.
  const auto key_count =
      aggregate.expanded_key_count > 0 ? aggregate.expanded_key_count + 1 : std::ssize(aggregate.keys);
  const double ratio = 1 - std::exp(-0.1 * static_cast<double>(key_count));
  if (!aggregate.legacy_time) return ratio;
  const WindowSpec& window = aggregate.legacy_window;
  return window.kind == WindowKind::kHop && window.size > window.step ? 4 * ratio : std::min(2 * ratio, 1.0);
}

bool HasVariance(const std::vector<AggregateTerm>& terms) {
  return std::ranges::any_of(terms, [](const AggregateTerm& term) { return term.variance.has_value(); });
}

// Flink's CPU cost per input row: one unit per call, and one per output row for each expression other than a cast.
double ComputeCost(const AggregateForm& form, const Consumer& consumer, double expression_weight) {
  double cost = static_cast<double>(form.terms.size());
  for (size_t i = 0; i < form.outputs.size(); ++i) {
    const Expression& output = *form.outputs[i];
    if (!IsColumn(output) && output.function_name != "CAST") {
      cost += consumer.forward_counts[i] * expression_weight;
    }
  }
  return cost;
}

// Declares the NULL in the divisor of the sample variance `value` NOT NULL, by which GuardResultOverflows finds it.
// Rewrites keep a literal, and its constraints are no part of the plan's identity.
ExpressionPtr MarkNotNullVariance(const ExpressionPtr& value) {
  auto copy = std::make_shared<Expression>(*value);
  copy->constraints.is_not_null |=
      IsLiteral(*value) && value->literal.IsNull() && value->type.kind == TypeKind::kBigInt;
  for (ExpressionPtr& argument : copy->arguments) argument = MarkNotNullVariance(argument);
  return copy;
}

// Flink types the sample variance of a NOT NULL argument as NOT NULL, and so outputs -1 instead of NULL for one row,
// unless it casts the value for the sink first. What another expression makes of it depends on the generated code.
void ReplaceNullVariances(const AggregateRelation& aggregate, const Relation& input, const Consumer& consumer,
                          Expressions& outputs) {
  int column = static_cast<int>(aggregate.keys.size()) - 1;
  for (const AggregateTerm& term : aggregate.terms) {
    ExpressionPtr& output = outputs[++column];
    if (!term.variance || !term.variance->is_sample || term.filter || !HasNotNullArgument(term, input.columns))
      continue;
    if (output->type.kind == TypeKind::kDecimal) {
      output = MarkNotNullVariance(output);
      continue;
    }
    if (consumer.operand_columns.contains(column) || consumer.sink_cast == SinkCast::kUnknown) {
      throw PlanError(term.location,
                      "Flink computes wrong values from the sample variance of a NOT NULL argument for a group of one "
                      "row; use a nullable argument, such as TRY_CAST(argument AS {})",
                      term.argument->type.ToString());
    }
    if (consumer.sink_cast == SinkCast::kAbsent)
      output = MakeCall("COALESCE", {output, MakeCast(MakeLiteral({int64_t{-1}}, {TypeKind::kBigInt}), output->type)});
  }
}

bool IsStateless(const RelationPtr& relation) {
  const RelationOperation& operation = relation->operation;
  return !std::holds_alternative<AggregateRelation>(operation) && !std::holds_alternative<RankRelation>(operation) &&
         !std::holds_alternative<JoinRelation>(operation) && !std::holds_alternative<OverRelation>(operation) &&
         std::ranges::all_of(relation->inputs, IsStateless);
}

// Otherwise the order of Flink's rules decides between equal costs, and its row estimates are unknown.
bool IsPlain(const AggregateRelation& aggregate, const RelationPtr& input) {
  return aggregate.expanded_key_count == 0 && !aggregate.has_unused_terms && IsStateless(input);
}

bool ReadsKey(const AggregateTerm& term, const AggregateRelation& aggregate) {
  return term.argument && std::ranges::any_of(aggregate.keys, [&](const ExpressionPtr& key) {
           return ToString(*key) == ToString(*term.argument);
         });
}

// Above such a filter, Flink can estimate fewer input rows for the earliest form than for the others.
bool EndsWithUnstableFilter(const Relation& relation) {
  const RelationOperation& operation = relation.operation;
  const auto* filter = std::get_if<FilterRelation>(&operation);
  if (filter != nullptr && std::ranges::any_of(filter->conjuncts, HasUnstableSelectivity)) return true;
  return (filter != nullptr || std::holds_alternative<ProjectRelation>(operation) ||
          std::holds_alternative<WindowRelation>(operation)) &&
         EndsWithUnstableFilter(*relation.inputs[0]);
}

// Once the rewrite has replaced a call by a key, a filter on it moves below the aggregate and changes all estimates.
// Without `needs_filtered_call` any filter counts, on which the accumulators of saved plans depend.
bool MayMoveFilter(const AggregateRelation& aggregate, const Consumer& consumer, bool needs_filtered_call) {
  auto column = static_cast<int>(aggregate.keys.size());
  for (const AggregateTerm& term : aggregate.terms) {
    const bool is_filtered =
        needs_filtered_call ? consumer.filtered_columns.contains(column) : consumer.selectivity < 1;
    if (is_filtered && ReadsKey(term, aggregate)) return true;
    ++column;
  }
  return false;
}

// Returns the forms that can be the cheapest, by their index among those without a variance.
std::map<size_t, AggregateForm> FindCheapestForms(const Relation& relation, const Consumer& consumer,
                                                  bool needs_filtered_call, WideSumNullability wide_sums) {
  const auto& aggregate = std::get<AggregateRelation>(relation.operation);
  const auto list_forms = [&](FormPurpose purpose) {
    std::vector<AggregateForm> forms = ListAggregateForms(relation, purpose, wide_sums);
    std::erase_if(forms, [](const AggregateForm& form) { return HasVariance(form.terms); });
    return forms;
  };
  const std::vector<AggregateForm> forms = list_forms(FormPurpose::kCostEstimate);
  std::vector<AggregateForm> executed_forms = list_forms(FormPurpose::kExecution);
  LOCKSTEP_CHECK(forms.size() == executed_forms.size(), "{} forms have a cost, but {} can be executed", forms.size(),
                 executed_forms.size());
  const bool has_unknown_cost =
      aggregate.may_keep_unused_terms || MayMoveFilter(aggregate, consumer, needs_filtered_call);

  const bool is_plain = IsPlain(aggregate, relation.inputs[0]);
  const double weight = EstimateOutputRatio(aggregate) * consumer.selectivity;
  const bool is_weight_known = is_plain && consumer.precedes_sink && consumer.has_known_selectivity &&
                               std::ranges::none_of(consumer.forward_counts, [](int count) { return count > 1; });
  const std::array weight_range = {is_weight_known ? weight : 1e-6, is_weight_known ? weight : 1};
  // Of equally cheap forms of a plain aggregate, Flink keeps the earliest.
  const auto is_preferred = [&](const AggregateForm& form, const AggregateForm& other) {
    return std::ranges::all_of(weight_range, [&](double bound) {
      const double saving = ComputeCost(other, consumer, bound) - ComputeCost(form, consumer, bound);
      return saving > 0 || (saving == 0 && is_plain && &form < &other);
    });
  };
  std::map<size_t, AggregateForm> candidates;
  for (size_t index = 0; index < forms.size(); ++index) {
    if (has_unknown_cost || (index == 0 && EndsWithUnstableFilter(*relation.inputs[0])) ||
        std::ranges::none_of(forms, [&](const AggregateForm& other) { return is_preferred(other, forms[index]); }))
      candidates.emplace(index, std::move(executed_forms[index]));
  }
  return candidates;
}

// Returns the forms that Flink may choose, or those of saved plans if they include these and the first form.
std::vector<AggregateForm> ListCandidateForms(const Relation& relation, const Consumer& consumer,
                                              bool needs_filtered_call, WideSumNullability saved_nullability) {
  const auto exact_forms = FindCheapestForms(relation, consumer, needs_filtered_call, WideSumNullability::kExact);
  const auto saved_forms = FindCheapestForms(relation, consumer, needs_filtered_call, saved_nullability);
  const bool keeps_saved_forms = saved_forms.contains(0) && std::ranges::all_of(exact_forms, [&](const auto& entry) {
                                   return saved_forms.contains(entry.first);
                                 });
  std::vector<AggregateForm> candidates;
  for (const auto& [index, form] : keeps_saved_forms ? saved_forms : exact_forms) candidates.push_back(form);
  return candidates;
}

// The rewrites add and remove projections between a window and its aggregate, and reads of window columns.
bool HasUncertainSlicing(const AggregateRelation& aggregate, const RelationPtr& input, size_t candidate_count) {
  const auto reads_key = [&](const AggregateTerm& term) { return ReadsKey(term, aggregate); };
  const auto reads_time_key = [&](const AggregateTerm& term) {
    return reads_key(term) && term.argument->type.IsTimestamp();
  };
  if (aggregate.expanded_key_count == 0) {
    return (aggregate.has_unused_terms || candidate_count > 1) && std::ranges::any_of(aggregate.terms, reads_time_key);
  }
  return aggregate.has_unused_terms || HasVariance(aggregate.terms) ||
         std::ranges::any_of(aggregate.terms, reads_key) || !IsStateless(input);
}

// Sets AggregateTerm::key_replacement among `terms`, which are executed for the aggregate `relation`.
void MarkKeyAverages(const Relation& relation, const Consumer& consumer, WideSumNullability saved_nullability,
                     std::vector<AggregateTerm>& terms) {
  const auto& aggregate = std::get<AggregateRelation>(relation.operation);
  const auto is_key_average = [&](const AggregateTerm& term) {
    return term.function == AggregateFunction::kAvg && !term.filter && term.argument->type.kind == TypeKind::kBigInt &&
           ReadsKey(term, aggregate);
  };
  if (aggregate.expanded_key_count > 0 || std::ranges::none_of(terms, is_key_average)) return;
  const std::vector<AggregateForm> forms =
      ListCandidateForms(relation, consumer, /*needs_filtered_call=*/true, saved_nullability);
  const auto keeps_average = [&](const AggregateForm& form) { return std::ranges::any_of(form.terms, is_key_average); };
  if (std::ranges::all_of(forms, keeps_average)) return;
  const KeyReplacement replacement =
      std::ranges::any_of(forms, keeps_average) ? KeyReplacement::kUnknown : KeyReplacement::kPresent;
  for (AggregateTerm& term : terms) {
    if (is_key_average(term)) term.key_replacement = replacement;
  }
}

RelationPtr ChooseAggregateForm(const Relation& relation, const RelationPtr& input, const Consumer& consumer,
                                WideSumNullability saved_nullability) {
  AggregateRelation aggregate = std::get<AggregateRelation>(relation.operation);
  const std::vector<AggregateForm> candidates =
      ListCandidateForms(relation, consumer, /*needs_filtered_call=*/false, saved_nullability);
  AggregateForm form = CombineAggregateForms(aggregate, candidates);
  MarkKeyAverages(relation, consumer, saved_nullability, form.terms);
  ReplaceNullVariances(aggregate, *input, consumer, form.outputs);
  aggregate.has_uncertain_slicing |= HasUncertainSlicing(aggregate, input, candidates.size());

  const int first_window_column = static_cast<int>(aggregate.keys.size() + form.terms.size());
  aggregate.terms = std::move(form.terms);
  RelationPtr result = MakeRelation(std::move(aggregate), {input}, relation.location);
  ProjectRelation project = MakeIdentityProjection(relation);
  project.expressions = std::move(form.outputs);
  for (int i = first_window_column; i < result->column_count(); ++i)
    project.expressions.push_back(result->MakeReference(i));
  return MakeRelation(std::move(project), {std::move(result)}, relation.location);
}

// Flink casts a CHAR to a STRING column, and Lockstep has one type for both.
bool MayBeFixedLengthString(const Expression& output) {
  const std::string& name = output.function_name;
  return output.type.kind == TypeKind::kString && (IsLiteral(output) || name == "CASE" || name == "LEFT");
}

Consumer DeriveInputConsumer(const Relation& relation, const Relation& input, Consumer consumer) {
  if (const auto* project = std::get_if<ProjectRelation>(&relation.operation)) {
    Consumer result = consumer;
    result.forward_counts.assign(input.columns.size(), 0);
    result.operand_columns.clear();
    result.filtered_columns.clear();
    for (int i = 0; i < relation.column_count(); ++i) {
      const Expression& output = *project->expressions[i];
      if (result.sink_cast == SinkCast::kAbsent && consumer.precedes_sink && MayBeFixedLengthString(output)) {
        result.sink_cast = SinkCast::kUnknown;
      }
      if (IsColumn(output)) result.forward_counts[output.column_index] += consumer.forward_counts[i];
      if (!IsColumn(output) || consumer.operand_columns.contains(i)) result.AddOperands(output);
      if (consumer.filtered_columns.contains(i)) result.AddFilteredColumns(output);
    }
    return result;
  }
  if (const auto* filter = std::get_if<FilterRelation>(&relation.operation)) {
    for (const ExpressionPtr& conjunct : filter->conjuncts) {
      // One comparison of a column with a constant is all that the estimate has been checked for.
      consumer.has_known_selectivity &= consumer.selectivity == 1 && IsComparison(*conjunct) &&
                                        conjunct->function_name != "<>" && IsColumn(*conjunct->arguments[0]) &&
                                        IsLiteral(*conjunct->arguments[1]);
      consumer.selectivity *= EstimateSelectivity(*conjunct);
      consumer.AddOperands(*conjunct);
      consumer.AddFilteredColumns(*conjunct);
    }
    return consumer;
  }
  const auto* union_relation = std::get_if<UnionRelation>(&relation.operation);
  if (union_relation != nullptr && union_relation->joins_grouping_sets) return consumer;
  Consumer result{std::vector<int>(input.columns.size(), 1)};
  // Flink can compute an aggregate's arguments below a union or a window, together with the projection there.
  if (union_relation != nullptr || std::holds_alternative<WindowRelation>(relation.operation)) {
    result.operand_columns = std::move(consumer.operand_columns);
  } else if (const auto* aggregate = std::get_if<AggregateRelation>(&relation.operation)) {
    for (const AggregateTerm& term : aggregate->terms) {
      for (const ExpressionPtr& expression : {term.argument, term.filter})
        if (expression && !IsColumn(*expression)) result.AddOperands(*expression);
    }
  }
  return result;
}

// Flink simplifies a filter again over the rewritten outputs, where a test for NULL then misses a DECIMAL overflow.
RelationPtr FilterBelowProjections(Expressions conjuncts, const RelationPtr& input, SqlLocation location) {
  const auto* project = std::get_if<ProjectRelation>(&input->operation);
  if (project == nullptr) return MakeFilter(input, std::move(conjuncts), location);
  for (ExpressionPtr& conjunct : conjuncts) {
    conjunct = SimplifyCondition(SubstituteColumns(conjunct, project->expressions, location));
  }
  return MakeRelation(*project, {FilterBelowProjections(std::move(conjuncts), input->inputs[0], location)},
                      input->location);
}

bool ProjectsAggregate(const Relation& relation) {
  return std::holds_alternative<AggregateRelation>(relation.operation) ||
         (std::holds_alternative<ProjectRelation>(relation.operation) && ProjectsAggregate(*relation.inputs[0]));
}

RelationPtr ReduceForConsumer(const RelationPtr& relation, const Consumer& consumer,
                              WideSumNullability saved_nullability) {
  std::vector<RelationPtr> inputs = relation->inputs;
  for (RelationPtr& input : inputs)
    input = ReduceForConsumer(input, DeriveInputConsumer(*relation, *input, consumer), saved_nullability);
  if (std::holds_alternative<AggregateRelation>(relation->operation))
    return ChooseAggregateForm(*relation, inputs[0], consumer, saved_nullability);
  const auto* filter = std::get_if<FilterRelation>(&relation->operation);
  if (filter != nullptr && ProjectsAggregate(*inputs[0])) {
    return FilterBelowProjections(filter->conjuncts, inputs[0], relation->location);
  }
  return inputs == relation->inputs ? relation
                                    : MakeRelation(relation->operation, std::move(inputs), relation->location);
}

}  // namespace

RelationPtr ReduceAggregates(const RelationPtr& relation, bool has_sink_cast, bool keeps_earlier_forms) {
  return ReduceForConsumer(relation,
                           {.forward_counts = std::vector<int>(relation->columns.size(), 1),
                            .sink_cast = has_sink_cast ? SinkCast::kPresent : SinkCast::kAbsent,
                            .precedes_sink = true},
                           keeps_earlier_forms ? WideSumNullability::kSavedInCosts : WideSumNullability::kSaved);
}

}  // namespace lockstep
