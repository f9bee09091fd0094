#include "sql/planner/join_normalization.h"

#include <algorithm>
#include <set>

#include "sql/planner/contradiction.h"
#include "sql/planner/cross_comparison.h"
#include "sql/planner/join_filters.h"
#include "sql/planner/stream.h"
#include "sql/relation/condition_normalization.h"
#include "sql/relation/value_range.h"

namespace lockstep {
namespace {

WindowRole TraceWindowBound(const Relation& relation, const ExpressionPtr& expression);

// Returns the role of `column` among the concatenated columns of the inputs of `relation`.
WindowRole TraceInputColumn(const Relation& relation, int column) {
  for (const RelationPtr& input : relation.inputs) {
    if (column < input->column_count()) return TraceWindowBound(*input, input->MakeReference(column));
    column -= input->column_count();
  }
  return WindowRole::kNone;
}

// Returns kStart or kEnd if `expression` is an output of `relation` that forwards that bound of a window function.
WindowRole TraceWindowBound(const Relation& relation, const ExpressionPtr& expression) {
  const ExpressionPtr materialized = FindMaterializedColumn(*expression);
  const int column = (materialized ? materialized : expression)->column_index;
  if (column < 0) return WindowRole::kNone;
  const RelationOperation& operation = relation.operation;
  if (const auto* project = std::get_if<ProjectRelation>(&operation)) {
    return TraceWindowBound(*relation.inputs[0], project->expressions[column]);
  }
  if (const auto* aggregate = std::get_if<AggregateRelation>(&operation)) {
    const bool is_key = column < std::ssize(aggregate->keys);
    return is_key ? TraceWindowBound(*relation.inputs[0], aggregate->keys[column]) : WindowRole::kNone;
  }
  if (std::holds_alternative<WindowRelation>(operation)) {
    const int index = column - relation.inputs[0]->column_count();
    return index == 0 ? WindowRole::kStart : index == 1 ? WindowRole::kEnd : WindowRole::kNone;
  }
  return TraceInputColumn(relation, column);
}

Expressions Concatenate(Expressions first, const Expressions& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

std::string FormatKey(const CrossComparison& key) {
  return fmt::format("{} {} {}", ToString(*key.left), key.name, ToString(*key.right));
}

ExpressionPtr SkipCasts(const ExpressionPtr& value) {
  return value->function_name == "CAST" ? SkipCasts(value->arguments[0]) : value;
}

// Returns the value for which Flink simplifies `term` to IS NOT NULL, or nullptr.
ExpressionPtr FindRequiredValue(const ExpressionPtr& term) {
  const std::string& name = term->function_name;
  if (name == "IS NOT NULL" || (name == "LIKE" && ToString(*term->arguments[1]) == "'%'"))
    return SkipCasts(term->arguments[0]);
  if (name != "OR") return nullptr;
  const ExpressionPtr operand = FindComparedOperand(*term->arguments[0]);
  const bool admits_every_value = operand && CollectColumns(*term) == CollectColumns(*operand) &&
                                  CountAdmittedValues({MakeCall("NOT", {term})}, *operand) == AdmittedValues::kNone;
  return admits_every_value ? SkipCasts(operand) : nullptr;
}

class JoinNormalizer {
 public:
  JoinNormalizer(const Relation& relation, const Expressions& conjuncts_above)
      : relation_(relation),
        join_(std::get<JoinRelation>(relation.operation)),
        left_column_count_(relation.inputs[0]->column_count()),
        input_columns_(relation.inputs[0]->columns),
        above_(join_.temporal ? Expressions{} : conjuncts_above),
        is_window_join_(!join_.temporal && EquatesWindows(Concatenate(join_.conjuncts, above_))) {
    std::ranges::copy(relation.inputs[1]->columns, std::back_inserter(input_columns_));
    for (const ExpressionPtr& conjunct : join_.conjuncts) {
      const auto comparison = MatchCrossComparison(*conjunct, left_column_count_);
      if (comparison && comparison->name == "=") plain_keys_.insert(FormatKey(*comparison));
    }
  }

  Expressions NormalizeJoinCondition() const {
    // Flink moves no part of the condition into a side whose rows the join preserves.
    Expressions conjuncts =
        Normalize(join_.conjuncts, input_columns_, Concatenate(CollectInputConjuncts(), above_), [&](int column) {
          return column < left_column_count_ ? !PadsRightSide(join_.type) && join_.type != JoinType::kAnti
                                             : !PadsLeftSide(join_.type);
        });
    if (!join_.temporal) return conjuncts;
    RefuseNullKeys(conjuncts);
    return RemoveNullTestsOfKeys(conjuncts);
  }

  Expressions NormalizeFilterAbove() const {
    const Expressions facts =
        join_.type == JoinType::kInner ? Concatenate(CollectInputConjuncts(), join_.conjuncts) : Expressions{};
    return Normalize(above_, relation_.columns, facts, [](int /*column*/) { return true; });
  }

 private:
  Expressions Normalize(const Expressions& conjuncts, const RelationColumns& columns, const Expressions& facts,
                        const std::function<bool(int column)>& reaches_input) const {
    const auto changes_state = [&](const Expression& term) {
      return IsSignificantKey(term) || (FixesWindowBound(term) && reaches_input(CollectColumns(term)[0]));
    };
    const auto changes_operator = [&](const Expression& term) { return changes_state(term) || MayBeTimeBound(term); };
    return ExposeConjuncts(RemoveExcludedOperands(conjuncts, facts, columns, changes_operator), columns, changes_state);
  }

  void RefuseNullKeys(const Expressions& conjuncts) const {
    for (const ExpressionPtr& fact : CollectInputConjuncts()) {
      const auto is_null_key = [&](const ExpressionPtr& key) { return IsNullableKeyOf(key, *fact->arguments[0]); };
      if (fact->function_name != "IS NULL" || std::ranges::none_of(conjuncts, is_null_key)) continue;
      throw PlanError(
          "a key of this temporal join is always NULL, so Flink's optimizer may decide that the condition is never "
          "true; "
          "move IS NULL into the WHERE after the join");
    }
  }

  // Flink drops IS NOT NULL of a value beside its equality, although the keys of a temporal join then match NULL too.
  Expressions RemoveNullTestsOfKeys(const Expressions& conjuncts) const {
    const auto is_dropped = [&](const ExpressionPtr& term) {
      const ExpressionPtr value = FindRequiredValue(term);
      return value &&
             std::ranges::any_of(conjuncts, [&](const ExpressionPtr& key) { return IsNullableKeyOf(key, *value); });
    };
    Expressions result;
    for (const ExpressionPtr& conjunct : conjuncts) {
      Expressions terms = NormalizeCondition(conjunct, input_columns_);
      if (std::erase_if(terms, is_dropped) == 0) terms = {conjunct};
      std::ranges::copy(terms, std::back_inserter(result));
    }
    return result;
  }

  // Whether `conjunct` equates nullable values of the two sides, one of which is NULL if `value` is.
  bool IsNullableKeyOf(const ExpressionPtr& conjunct, const Expression& value) const {
    const auto is_not_null = [&](const ExpressionPtr& key) { return IsNotNull(*key, input_columns_); };
    if (conjunct->function_name != "=" || !MatchCrossComparison(*conjunct, left_column_count_) ||
        std::ranges::any_of(conjunct->arguments, is_not_null)) {
      return false;
    }
    if (IsColumn(value)) return RequiresValue(conjunct, value.column_index);
    return value.function_name == "FIELD" && std::ranges::any_of(conjunct->arguments, [&](const ExpressionPtr& key) {
             return ToString(*SkipCasts(key)) == ToString(value);
           });
  }

  Expressions CollectInputConjuncts() const {
    Expressions conjuncts = CollectKnownConjuncts(*relation_.inputs[0]);
    for (const ExpressionPtr& conjunct : CollectKnownConjuncts(*relation_.inputs[1]))
      conjuncts.push_back(ShiftColumns(conjunct, left_column_count_));
    return conjuncts;
  }

  bool EquatesWindows(const Expressions& conjuncts) const {
    std::set<WindowRole> roles;
    for (const ExpressionPtr& conjunct : conjuncts) {
      const auto comparison = MatchCrossComparison(*conjunct, left_column_count_);
      if (!comparison || !comparison->IsEquality() || !IsColumn(*comparison->left) || !IsColumn(*comparison->right)) {
        continue;
      }
      const WindowRole role = TraceWindowBound(*relation_.inputs[0], comparison->left);
      if (role == TraceWindowBound(*relation_.inputs[1], comparison->right)) roles.insert(role);
    }
    return roles.contains(WindowRole::kStart) && roles.contains(WindowRole::kEnd);
  }

  // Keys decide which rows share state and timers. A window join has the same timers for all keys, so there a key
  // differs from another equality only in comparing floating-point numbers by their bits.
  bool IsSignificantKey(const Expression& term) const {
    const auto comparison = MatchCrossComparison(term, left_column_count_);
    if (!comparison || !comparison->IsEquality() || plain_keys_.contains(FormatKey(*comparison))) return false;
    return !is_window_join_ || comparison->left->type.IsFloatingPoint() || comparison->left->type.IsNested();
  }

  bool FixesWindowBound(const Expression& term) const {
    const int column = FindFixedColumn(term);
    return column >= 0 && TraceInputColumn(relation_, column) != WindowRole::kNone;
  }

  bool MayBeTimeBound(const Expression& term) const {
    const auto is_timestamp = [&](int column) { return input_columns_[column].type.IsTimestamp(); };
    return !is_window_join_ && !join_.temporal && MatchCrossComparison(term, left_column_count_) &&
           std::ranges::all_of(CollectColumns(term), is_timestamp);
  }

  const Relation& relation_;
  const JoinRelation& join_;
  int left_column_count_;
  RelationColumns input_columns_;
  Expressions above_;  // Empty for a temporal join, into which Flink moves no filter.
  bool is_window_join_;
  std::set<std::string> plain_keys_;  // Finding one of them again changes nothing.
};

}  // namespace

JoinConjuncts NormalizeJoinConjuncts(const Relation& relation, const Expressions& conjuncts_above) {
  const JoinNormalizer normalizer(relation, conjuncts_above);
  return AttachLocation(relation.location, [&] {
    return JoinConjuncts{normalizer.NormalizeJoinCondition(), normalizer.NormalizeFilterAbove()};
  });
}

}  // namespace lockstep
