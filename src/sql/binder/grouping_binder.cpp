#include "sql/binder/grouping_binder.h"

#include <algorithm>
#include <set>

#include "plan/option_reader.h"
#include "sql/binder/aggregate_binder.h"
#include "sql/binder/constraint_inference.h"
#include "sql/binder/grouping_sets.h"
#include "sql/relation/predicate_simplification.h"

namespace lockstep {

AggregateRelation BindAggregateHints(const SelectClause& select, const Scope& scope) {
  AggregateRelation aggregate{.has_ttl_hint = !select.state_ttl_hint.empty()};
  if (select.state_ttl_hint.size() != 1) return aggregate;
  const auto& [name, option] = *select.state_ttl_hint.begin();
  if (std::ranges::count(scope.columns, name, &ScopeColumn::table_name) == std::ssize(scope.columns))
    aggregate.hinted_ttl_ms = ParseDurationMs(option.value);
  return aggregate;
}

GroupingBinder::GroupingBinder(const SelectClause& select, RelationPtr input, const Scope& scope,
                               const TimeZone& time_zone)
    : input_(std::move(input)),
      binder_(scope, time_zone),
      location_(select.grouping_location),
      hinted_aggregate_(BindAggregateHints(select, scope)) {
  size_t legacy_window_count = 0;
  std::map<const SyntaxExpression*, int> bound_keys;  // The sets of a CUBE share their keys.
  for (const SyntaxExpressions& set : ExpandGroupingSets(select.grouping_sets, binder_)) {
    std::set<int> key_indexes;
    for (const SyntaxExpressionPtr& key : set) {
      const std::optional<LegacyWindowName> window_name = ParseLegacyWindowName(key->function_name);
      if (window_name && window_name->window_column < 0) {
        const LegacyWindow window = BindLegacyWindow(*key, binder_);
        if (legacy_window_count++ != key_sets_.size() || (legacy_window_ && !MatchesLegacyWindow(window))) {
          throw PlanError(key->location, "GROUP BY can have only one window, which must be in every grouping set");
        }
        legacy_window_ = window;
        continue;
      }
      if (!bound_keys.contains(key.get())) {
        bound_keys[key.get()] = keys_.FindOrAdd(binder_.Bind(*key));
        key_syntax_.AddKey(*key, bound_keys[key.get()]);
      }
      key_indexes.insert(bound_keys[key.get()]);
    }
    key_sets_.emplace_back(key_indexes.begin(), key_indexes.end());
  }
  if (legacy_window_ && legacy_window_count != key_sets_.size()) {
    throw PlanError(location_, "the window must be in every grouping set");
  }
  if (legacy_window_ && key_sets_.size() > 1) {
    throw PlanError(location_,
                    "with several grouping sets, Flink does not recognize a legacy group window, and the aggregation "
                    "would update its results; use a window table function, and group by window_start and window_end");
  }
  if (key_sets_.empty() && select.having) key_sets_.emplace_back();
}

ExpressionPtr GroupingBinder::BindTerm(const SyntaxExpression& syntax, const ExpressionBinder& caller) {
  if (IsAggregateCall(syntax) && !syntax.over) {
    if (key_sets_.empty()) location_ = syntax.location;
    if (syntax.function_name == "PERCENTILE") {
      return BindPercentile(syntax, binder_, [&](const AggregateTerm& values) {
        return AddTerm(values, values.ComputeIdentity(), values.InferType());
      });
    }
    AggregateTerm term = BindAggregateCall(syntax, binder_);
    // Flink appends IS TRUE to a nullable filter.
    if (term.filter && !IsNotNull(*term.filter, input_->columns)) term.filter = SimplifyCondition(term.filter);
    const bool counts_every_row = term.function == AggregateFunction::kCount && term.argument && !term.is_distinct &&
                                  IsNotNull(*term.argument, input_->columns);
    if (counts_every_row) term.argument = nullptr;
    if (term.argument && term.argument->constraints.is_not_null != IsNotNull(*term.argument, input_->columns)) {
      term.is_argument_not_null = term.argument->constraints.is_not_null;
    }
    const TypeConstraints constraints = InferAggregateConstraints(term, /*may_be_empty=*/term.filter != nullptr);
    term.has_undeclared_null = term.function == AggregateFunction::kListAgg && term.filter && constraints.is_not_null;
    return AttachConstraints(AddTerm(term, term.ComputeIdentity(), term.InferType()), constraints);
  }
  if (syntax.function_name == "GROUPING" || syntax.function_name == "GROUPING_ID") return BindGroupingCall(syntax);
  const std::optional<LegacyWindowName> name = ParseLegacyWindowName(syntax.function_name);
  if (!name || name->window_column < 0) return key_sets_.size() > 1 ? BindOptionalKey(syntax, caller) : nullptr;
  if (!legacy_window_ || !MatchesLegacyWindow(BindLegacyWindow(syntax, binder_))) {
    throw PlanError(syntax.location, "{} needs a window with the same arguments in GROUP BY", syntax.function_name);
  }
  const Field field = MakeWindowColumns(legacy_window_->time->type.kind)[name->window_column];
  return AttachConstraints(AddTerm(WindowColumn{name->window_column}, field.name, field.type), {.is_not_null = true});
}

bool GroupingBinder::MatchesLegacyWindow(const LegacyWindow& other) const {
  return IsSameWindow(legacy_window_->window, other.window) && ToString(*legacy_window_->time) == ToString(*other.time);
}

ExpressionPtr GroupingBinder::AddTerm(Term term, const std::string& identity, DataType type) {
  const auto [entry, is_new] = term_indexes_.emplace(identity, terms_.size());
  if (is_new) terms_.push_back(std::move(term));
  return MakeColumnReference(input_->column_count() + entry->second, std::move(type));
}

ExpressionPtr GroupingBinder::BindGroupingCall(const SyntaxExpression& call) {
  if (call.arguments.empty() || call.arguments.size() > 63) {
    throw PlanError(call.location, "{} takes from 1 to 63 arguments", call.function_name);
  }
  GroupingMask mask;
  for (const SyntaxExpressionPtr& argument : call.arguments) {
    mask.key_indexes.push_back(keys_.Find(*binder_.Bind(*argument)));
    if (mask.key_indexes.back() < 0) {
      throw PlanError(argument->location, "the argument of {} must be a key in GROUP BY", call.function_name);
    }
  }
  return AttachConstraints(
      AddTerm(mask, fmt::format("GROUPING {}", fmt::join(mask.key_indexes, ",")), {TypeKind::kBigInt}),
      {.is_not_null = true});
}

// A key is NULL in the sets that lack it. It needs a nullable column before any call over it is simplified, so it is
// recognized by its syntax, as in Flink: once bound, COALESCE(key, 'ALL') of a NOT NULL key is the key itself.
ExpressionPtr GroupingBinder::BindOptionalKey(const SyntaxExpression& syntax, const ExpressionBinder& caller) {
  int index = key_syntax_.FindKey(syntax);
  if (index < 0) {
    const SyntaxExpressionPtr exposed = key_syntax_.ExposeKey(syntax);
    if (exposed && !IsRedundantKey(*exposed->arguments[0])) return caller.Bind(*exposed);
  }
  if (index < 0 || IsRedundantKey(syntax)) {
    index = FindEquivalentKey(syntax);
    if (index < 0) return nullptr;
  }
  const ExpressionPtr& key = keys_.expressions()[index];
  if (IsLiteral(*key) && IsInEverySet(index)) return nullptr;
  TypeConstraints constraints = binder_.Bind(syntax)->constraints;
  constraints.is_not_null &= IsInEverySet(index);
  return AttachConstraints(AddTerm(OptionalKey{index}, fmt::format("KEY {}", index), key->type),
                           std::move(constraints));
}

bool GroupingBinder::IsInEverySet(int key_index) const {
  return std::ranges::all_of(key_sets_,
                             [&](const std::vector<int>& set) { return std::ranges::binary_search(set, key_index); });
}

bool GroupingBinder::ReadsOptionalKey(const SyntaxExpression& syntax) const {
  if (const int index = key_syntax_.FindKey(syntax); index >= 0) return !IsInEverySet(index);
  const SyntaxExpressionPtr exposed = key_syntax_.ExposeKey(syntax);
  return std::ranges::any_of((exposed ? *exposed : syntax).arguments,
                             [&](const SyntaxExpressionPtr& argument) { return ReadsOptionalKey(*argument); });
}

bool GroupingBinder::IsComputableInEverySet(const SyntaxExpression& syntax) const {
  if (const int index = key_syntax_.FindKey(syntax); index >= 0) return IsInEverySet(index);
  const SyntaxExpressionPtr exposed = key_syntax_.ExposeKey(syntax);
  return syntax.kind != SyntaxExpression::Kind::kName &&
         std::ranges::all_of((exposed ? *exposed : syntax).arguments,
                             [&](const SyntaxExpressionPtr& argument) { return IsComputableInEverySet(*argument); });
}

// Whether `syntax` matches a key of every set, and its arguments are computable in every set too. Matching its spelling
// then changes no value, but would change the plan by which existing checkpoints identify their state.
bool GroupingBinder::IsRedundantKey(const SyntaxExpression& syntax) const {
  const int index = key_syntax_.FindKey(syntax);
  return index >= 0 && IsInEverySet(index) &&
         std::ranges::all_of(syntax.arguments,
                             [&](const SyntaxExpressionPtr& argument) { return IsComputableInEverySet(*argument); });
}

// Returns the key of every set that `syntax` simplifies to, or -1. Reading it instead of computing `syntax` gives the
// same values, and the plan by which existing checkpoints identify their state.
int GroupingBinder::FindEquivalentKey(const SyntaxExpression& syntax) const {
  int index = -1;
  try {
    index = keys_.Find(*binder_.Bind(syntax));
  } catch (const PlanError&) {
    return -1;  // It contains an aggregate, or an error that the caller will meet too.
  }
  return index >= 0 && IsInEverySet(index) && !ReadsOptionalKey(syntax) ? index : -1;
}

// Each grouping set is an aggregate of its own. Every group receives the same rows in the same order as in Flink, which
// copies each row once per set into one aggregate.
RelationPtr GroupingBinder::CreateRelation() const {
  if (key_sets_.size() <= 1) return CreateAggregate(key_sets_.empty() ? std::vector<int>{} : key_sets_[0]);
  std::vector<RelationPtr> aggregates;
  aggregates.reserve(key_sets_.size());
  for (const std::vector<int>& key_indexes : key_sets_) aggregates.push_back(CreateAggregate(key_indexes));
  return MakeRelation(UnionRelation{.joins_grouping_sets = true}, std::move(aggregates), location_);
}

RelationPtr GroupingBinder::CreateAggregate(const std::vector<int>& key_indexes) const {
  AggregateRelation operation = hinted_aggregate_;
  operation.expanded_key_count = key_sets_.size() > 1 ? keys_.size() : 0;
  for (const int index : key_indexes) operation.keys.push_back(keys_.expressions()[index]);
  for (const Term& term : terms_) {
    if (const auto* aggregate = std::get_if<AggregateTerm>(&term)) operation.terms.push_back(*aggregate);
  }
  if (legacy_window_) {
    operation.legacy_window = legacy_window_->window;
    operation.legacy_time = legacy_window_->time;
  }
  const RelationPtr aggregate = MakeRelation(std::move(operation), {input_}, location_);

  const auto has_key = [&](int index) { return std::ranges::binary_search(key_indexes, index); };
  ProjectRelation project;
  int next_column = 0;
  for (int i = 0; i < keys_.size(); ++i) {
    project.expressions.push_back(has_key(i) ? aggregate->MakeReference(next_column++)
                                             : MakeLiteral({}, keys_.expressions()[i]->type));
  }
  for (const Term& term : terms_) {
    if (const auto* window_column = std::get_if<WindowColumn>(&term)) {
      project.expressions.push_back(aggregate->MakeReference(aggregate->column_count() - 3 + window_column->index));
    } else if (const auto* key = std::get_if<OptionalKey>(&term)) {
      project.expressions.push_back(project.expressions[key->key_index]);
    } else if (const auto* mask = std::get_if<GroupingMask>(&term)) {
      int64_t bits = 0;
      for (const int index : mask->key_indexes) bits = bits * 2 + (has_key(index) ? 0 : 1);
      project.expressions.push_back(MakeLiteral({bits}, {TypeKind::kBigInt}));
    } else {
      project.expressions.push_back(aggregate->MakeReference(next_column++));
    }
  }
  for (const ExpressionPtr& output : project.expressions) {
    project.names.push_back(IsColumn(*output) ? aggregate->columns[output->column_index].name : "$constant");
  }
  return MakeRelation(std::move(project), {aggregate}, location_);
}

ExpressionPtr GroupingBinder::RewriteExpression(const ExpressionPtr& expression, int first_foreign_column,
                                                SqlLocation location) const {
  if (IsLiteral(*expression)) return expression;
  if (const int index = keys_.Find(*expression); index >= 0)
    return KeepOmittedFallback(*expression, MakeColumnReference(index, expression->type));
  if (IsColumn(*expression)) {
    const int column = expression->column_index;
    if (column >= first_foreign_column) return expression;
    if (column >= input_->column_count()) return ShiftColumns(expression, keys_.size() - input_->column_count());
    throw PlanError(location, "the column '{}' must be in GROUP BY or inside an aggregate",
                    input_->columns[column].name);
  }
  Expression call = *expression;
  for (ExpressionPtr& argument : call.arguments) argument = RewriteExpression(argument, first_foreign_column, location);
  return std::make_shared<Expression>(std::move(call));
}

}  // namespace lockstep
