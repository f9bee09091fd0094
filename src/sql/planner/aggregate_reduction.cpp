#include <algorithm>
#include <cmath>
#include <set>

#include "sql/planner/rewrites.h"

// Flink's planner may rewrite all calls of an aggregate at once: a variance and AVG to SUM and COUNT, and SUM to $SUM0
// and COUNT. It may do so twice, and keeps the form that its cost model rates cheapest. The forms differ in overflow,
// FLOAT rounding and the sign of zero, so this file makes the same choice. See journal/planner-model.md.
namespace lockstep {
namespace {

// What the projections and filters directly above a relation do with it.
struct Consumer {
  std::vector<int> forward_counts;  // For each column: the number of outputs that are that column, unchanged.
  double selectivity = 1;
  std::set<int> operand_columns;  // Those that a filter or a computed output reads.

  void AddOperands(const Expression& expression) {
    for (const int column : CollectColumns(expression)) operand_columns.insert(column);
  }
};

// One form of an aggregate: its calls, and its original outputs as expressions over the keys and those calls.
struct AggregateForm {
  std::vector<AggregateTerm> terms;
  Expressions outputs;
};

ExpressionPtr MakeBigInt(int64_t value) { return MakeLiteral({value}, {TypeKind::kBigInt}); }

// Returns NULL if `count` equals `excluded_count`, and otherwise `value`.
ExpressionPtr MakeNullForCount(const ExpressionPtr& count, int64_t excluded_count, const ExpressionPtr& value) {
  return MakeCall("CASE", {MakeCall("=", {count, MakeBigInt(excluded_count)}), MakeLiteral({}, value->type), value});
}

bool TriggersRewrite(const AggregateTerm& term) {
  return term.function == AggregateFunction::kSum || term.function == AggregateFunction::kAvg;
}

// Applies the rewrite once.
class TermReducer {
 public:
  TermReducer(const Expressions& keys, const RelationColumns& input_columns) : input_columns_(input_columns) {
    for (const ExpressionPtr& key : keys) {
      key_indexes_.emplace(ToString(*key), replacements_.size());
      replacements_.push_back(MakeColumnReference(static_cast<int>(replacements_.size()), key->type));
    }
    key_count_ = static_cast<int>(keys.size());
  }

  AggregateForm Reduce(const AggregateForm& form, SqlLocation location) {
    for (const AggregateTerm& term : form.terms) {
      replacements_.push_back(AttachLocation(term.location, [&] { return ReduceTerm(term); }));
    }
    Expressions outputs;
    for (const ExpressionPtr& output : form.outputs)
      outputs.push_back(SubstituteColumns(output, replacements_, location));
    return {std::move(terms_), std::move(outputs)};
  }

 private:
  ExpressionPtr ReduceTerm(const AggregateTerm& term) {
    using enum AggregateFunction;
    if (term.variance) return ReduceVariance(term);
    if (term.function == kSum) {
      ExpressionPtr sum = AddCall(term, kSumZero, term.argument);
      if (!term.filter && IsNotNull(*term.argument, input_columns_)) return sum;
      return MakeNullForCount(AddCall(term, kCount, term.argument), 0, sum);
    }
    if (term.function != kCount && term.function != kSumZero && term.function != kListAgg && !term.filter) {
      const auto key = key_indexes_.find(ToString(*term.argument));
      if (key != key_indexes_.end()) return MakeCast(replacements_[key->second], term.InferType());
    }
    if (term.function != kAvg) return AddCall(term, term.function, term.argument);
    const ExpressionPtr sum = MakeCast(AddCall(term, kSum, term.argument), term.InferType());
    return MakeCast(MakeCall("/", {sum, AddCall(term, kCount, term.argument)}), term.InferType());
  }

  ExpressionPtr ReduceVariance(const AggregateTerm& term) {
    const DataType type = term.InferType();
    const ExpressionPtr value = MakeCast(term.argument, type);
    const ExpressionPtr square_sum = AddCall(term, AggregateFunction::kSum, MakeCall("*", {value, value}));
    const ExpressionPtr sum = MakeCast(AddCall(term, AggregateFunction::kSum, term.argument), type);
    const ExpressionPtr count = AddCall(term, AggregateFunction::kCount, term.argument);
    const ExpressionPtr deviation = MakeCall("-", {square_sum, MakeCall("/", {MakeCall("*", {sum, sum}), count})});
    const ExpressionPtr divisor =
        term.variance->is_sample ? MakeNullForCount(count, 1, MakeCall("-", {count, MakeBigInt(1)})) : count;
    ExpressionPtr result = MakeCall("/", {deviation, divisor});
    if (term.variance->is_standard_deviation) {
      result = MakeCall("POWER", {result, MakeLiteral({Int128{5}}, {TypeKind::kDecimal, 2, 1})});
    }
    return MakeCast(result, type);
  }

  // Returns the column of a call that has the FILTER and DISTINCT of `term`.
  ExpressionPtr AddCall(AggregateTerm term, AggregateFunction function, const ExpressionPtr& argument) {
    const bool counts_every_row =
        function == AggregateFunction::kCount && argument && !term.is_distinct && IsNotNull(*argument, input_columns_);
    term.function = function;
    term.variance.reset();
    term.argument = counts_every_row ? nullptr : argument;
    const auto [entry, is_new] = term_indexes_.emplace(term.ComputeIdentity(), terms_.size());
    if (is_new) terms_.push_back(term);
    return MakeColumnReference(key_count_ + entry->second, term.InferType());
  }

  const RelationColumns& input_columns_;
  int key_count_ = 0;
  std::map<std::string, int> key_indexes_;
  Expressions replacements_;  // For the columns of the previous form.
  std::vector<AggregateTerm> terms_;
  std::map<std::string, int> term_indexes_;
};

// Flink's estimate of the rows that an aggregate without statistics outputs per input row.
double EstimateOutputRatio(const AggregateRelation& aggregate) {
  const double ratio = 1 - std::exp(-0.1 * static_cast<double>(aggregate.keys.size()));
  if (!aggregate.legacy_time) return ratio;
  const WindowSpec& window = aggregate.legacy_window;
  return window.kind == WindowKind::kHop && window.size > window.step ? 4 * ratio : std::min(2 * ratio, 1.0);
}

// Flink's CPU cost per input row: one unit per call, and one per output row for each expression other than a cast.
double ComputeCost(const AggregateForm& form, const Consumer& consumer, double output_ratio) {
  if (std::ranges::any_of(form.terms, [](const AggregateTerm& term) { return term.variance.has_value(); }))
    return INFINITY;
  double cost = static_cast<double>(form.terms.size());
  for (size_t i = 0; i < form.outputs.size(); ++i) {
    const Expression& output = *form.outputs[i];
    if (!IsColumn(output) && output.function_name != "CAST") {
      cost += consumer.forward_counts[i] * output_ratio * consumer.selectivity;
    }
  }
  return cost;
}

// Flink types the sample variance of a NOT NULL argument as NOT NULL, and so outputs -1 instead of NULL for one row.
// What an expression makes of that value depends on the generated code, so such a use is refused.
void ReplaceNullVariances(const AggregateRelation& aggregate, const Relation& input, const Consumer& consumer,
                          Expressions& outputs) {
  int column = static_cast<int>(aggregate.keys.size()) - 1;
  for (const AggregateTerm& term : aggregate.terms) {
    ExpressionPtr& output = outputs[++column];
    if (!term.variance || !term.variance->is_sample || term.filter || !IsNotNull(*term.argument, input.columns))
      continue;
    if (output->type.kind == TypeKind::kDecimal) continue;
    if (consumer.operand_columns.contains(column)) {
      throw PlanError(term.location,
                      "Flink computes wrong values from the sample variance of a NOT NULL argument for a group of one "
                      "row; select it unchanged, or use a nullable argument");
    }
    output = MakeCall("COALESCE", {output, MakeCast(MakeBigInt(-1), output->type)});
  }
}

RelationPtr ChooseAggregateForm(const Relation& relation, const RelationPtr& input, const Consumer& consumer) {
  AggregateRelation aggregate = std::get<AggregateRelation>(relation.operation);
  ProjectRelation project = MakeIdentityProjection(relation);
  project.expressions.resize(aggregate.keys.size() + aggregate.terms.size());
  std::vector<AggregateForm> forms = {{aggregate.terms, project.expressions}};
  while (std::ranges::any_of(forms.back().terms, TriggersRewrite))
    forms.push_back(TermReducer(aggregate.keys, input->columns).Reduce(forms.back(), relation.location));
  const double output_ratio = EstimateOutputRatio(aggregate);
  const auto cheapest = std::ranges::min_element(
      forms, {}, [&](const AggregateForm& form) { return ComputeCost(form, consumer, output_ratio); });

  const int first_window_column = static_cast<int>(aggregate.keys.size() + cheapest->terms.size());
  ReplaceNullVariances(aggregate, *input, consumer, cheapest->outputs);
  aggregate.terms = cheapest->terms;
  RelationPtr result = MakeRelation(std::move(aggregate), {input}, relation.location);
  if (cheapest == forms.begin()) return result;
  project.expressions = cheapest->outputs;
  for (int i = first_window_column; i < result->column_count(); ++i)
    project.expressions.push_back(result->MakeReference(i));
  return MakeRelation(std::move(project), {std::move(result)}, relation.location);
}

double EstimateSelectivity(const Expression& conjunct) {
  const std::string& name = conjunct.function_name;
  if (name == "=") return 0.15;
  if (name == "IS NOT NULL") return 0.9;
  return name.starts_with('<') || name.starts_with('>') ? 0.5 : 0.25;
}

Consumer DeriveInputConsumer(const Relation& relation, const Relation& input, Consumer consumer) {
  if (const auto* project = std::get_if<ProjectRelation>(&relation.operation)) {
    Consumer result{std::vector<int>(input.columns.size()), consumer.selectivity};
    for (int i = 0; i < relation.column_count(); ++i) {
      const Expression& output = *project->expressions[i];
      if (IsColumn(output)) result.forward_counts[output.column_index] += consumer.forward_counts[i];
      if (!IsColumn(output) || consumer.operand_columns.contains(i)) result.AddOperands(output);
    }
    return result;
  }
  if (const auto* filter = std::get_if<FilterRelation>(&relation.operation)) {
    for (const ExpressionPtr& conjunct : filter->conjuncts) {
      consumer.selectivity *= EstimateSelectivity(*conjunct);
      consumer.AddOperands(*conjunct);
    }
    return consumer;
  }
  return {std::vector<int>(input.columns.size(), 1)};
}

RelationPtr ReduceForConsumer(const RelationPtr& relation, const Consumer& consumer) {
  std::vector<RelationPtr> inputs = relation->inputs;
  for (RelationPtr& input : inputs) input = ReduceForConsumer(input, DeriveInputConsumer(*relation, *input, consumer));
  if (std::holds_alternative<AggregateRelation>(relation->operation))
    return ChooseAggregateForm(*relation, inputs[0], consumer);
  return inputs == relation->inputs ? relation
                                    : MakeRelation(relation->operation, std::move(inputs), relation->location);
}

}  // namespace

RelationPtr ReduceAggregates(const RelationPtr& relation) {
  return ReduceForConsumer(relation, {std::vector<int>(relation->columns.size(), 1)});
}

}  // namespace lockstep
