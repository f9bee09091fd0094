#include <algorithm>
#include <utility>

#include "sql/planner/bound_conditions.h"
#include "sql/planner/branch_casts.h"
#include "sql/planner/contradiction.h"
#include "sql/planner/join_filters.h"
#include "sql/planner/join_normalization.h"
#include "sql/planner/projection_pushdown.h"
#include "sql/planner/rewrites.h"
#include "sql/planner/selectivity.h"
#include "sql/planner/stream.h"
#include "sql/relation/condition_normalization.h"
#include "sql/relation/dependence_prover.h"
#include "sql/relation/predicate_simplification.h"

namespace lockstep {
namespace {

// Whether Flink is known to replace a column by 0 above the filter `column = 0`.
enum class ZeroPropagation { kCertain, kUncertain };

RelationPtr PushConjuncts(const RelationPtr& relation, Expressions conjuncts, ZeroPropagation propagation);

// Removes the conjuncts that read only the first `column_count` columns, and returns them.
Expressions ExtractConjuncts(Expressions& conjuncts, int column_count) {
  const auto extracted = std::ranges::stable_partition(
      conjuncts, [&](const ExpressionPtr& conjunct) { return !ReadsOnlyColumns(*conjunct, 0, column_count); });
  Expressions result(extracted.begin(), extracted.end());
  conjuncts.erase(extracted.begin(), extracted.end());
  return result;
}

// Returns the column below the projections at the top of `relation` that `column` forwards, or -1.
int FindSourceColumn(const Relation& relation, int column) {
  const ProjectRelation* project = FindMergeableProjection(relation);
  if (project == nullptr || column < 0) return column;
  return FindSourceColumn(*relation.inputs[0], project->expressions[column]->column_index);
}

// Whether `column` is still a column after Flink has merged the projections at the top of `relation`.
bool IsForwarded(const Relation& relation, int column) { return FindSourceColumn(relation, column) >= 0; }

bool IsTrueLiteral(const Expression& conjunct) {
  return IsLiteral(conjunct) && !conjunct.literal.IsNull() && conjunct.literal.Get<bool>();
}

// Whether only AND and OR lie above the comparisons of a column with itself in `condition`, and none admits equality.
// It then makes no difference whether they are FALSE or NULL.
bool HasOnlyFalseSelfComparisons(const ExpressionPtr& condition, bool is_asserted = true) {
  const std::string& name = condition->function_name;
  if (IsComparison(*condition) && IsColumn(*condition->arguments[0]) &&
      condition->arguments[0]->column_index == condition->arguments[1]->column_index) {
    return is_asserted && !name.ends_with('=');
  }
  return std::ranges::all_of(condition->arguments, [&](const ExpressionPtr& argument) {
    return HasOnlyFalseSelfComparisons(argument, is_asserted && (name == "AND" || name == "OR"));
  });
}

// Whether `filter` over `input` depends on no column, so that Flink removes it before it moves any other.
bool IsConstantFilter(const FilterRelation& filter, const Relation& input) {
  return DependenceProver().FindRequiredColumns({MakeCondition(filter.conjuncts)}, {input.columns}).empty();
}

// Whether a rule of Flink moves one of `conjuncts` into the operator below the projections at the top of `relation`.
bool MovesIntoOperator(Expressions conjuncts, const Relation& relation) {
  const RelationOperation& operation = relation.operation;
  if (const ProjectRelation* project = FindMergeableProjection(relation)) {
    for (ExpressionPtr& conjunct : conjuncts)
      conjunct = SubstituteColumns(conjunct, project->expressions, relation.location);
    return MovesIntoOperator(std::move(conjuncts), *relation.inputs[0]);
  }
  if (const auto* filter = std::get_if<FilterRelation>(&operation))
    return !IsConstantFilter(*filter, relation) || MovesIntoOperator(std::move(conjuncts), *relation.inputs[0]);
  if (const auto* aggregate = std::get_if<AggregateRelation>(&operation))
    return !ExtractConjuncts(conjuncts, static_cast<int>(aggregate->keys.size())).empty();
  if (const auto* unnest = std::get_if<UnnestRelation>(&operation))
    return !ExtractConjuncts(conjuncts, unnest->arrays.front()->column_index).empty();
  if (const auto* join = std::get_if<JoinRelation>(&operation); join != nullptr && !join->temporal) {
    const JoinFilters filters =
        DistributeJoinFilters({.type = join->type}, conjuncts, relation.inputs[0]->column_count());
    // A join's condition is simplified like a filter that stays.
    const auto is_unaffected = [](const ExpressionPtr& conjunct) { return HasOnlyFalseSelfComparisons(conjunct); };
    return (!filters.left.empty() || !filters.right.empty()) &&
           std::ranges::all_of(filters.join.conjuncts, is_unaffected);
  }
  const auto* union_relation = std::get_if<UnionRelation>(&operation);
  if (union_relation == nullptr || !union_relation->joins_grouping_sets) return union_relation != nullptr;
  // Only a condition on the keys that all grouping sets have moves below them.
  std::erase_if(conjuncts, [&](const ExpressionPtr& conjunct) {
    return std::ranges::any_of(relation.inputs, [&](const RelationPtr& set) {
      return !std::ranges::all_of(CollectColumns(*conjunct), std::bind_front(IsForwarded, std::cref(*set)));
    });
  });
  return MovesIntoOperator(std::move(conjuncts), *relation.inputs[0]);
}

// Flink omits the cast of a timestamp to its own type in `replacements`, so a comparison with its operand is one of a
// column with itself. Replaces each such comparison in `condition` by a literal.
ExpressionPtr FoldTimestampSelfComparisons(const ExpressionPtr& condition, const Expressions& replacements,
                                           const ColumnPredicate& ignores_null) {
  const auto find_column = [](const ExpressionPtr& value) {
    return (value->is_identity_cast ? value->arguments.at(0) : value)->column_index;
  };
  if (IsComparison(*condition) && condition->arguments[0]->type.IsTimestamp()) {
    const int left = find_column(condition->arguments[0]);
    const int right = find_column(condition->arguments[1]);
    const int column = left >= 0 && right >= 0 && left != right ? find_column(replacements.at(left)) : -1;
    if (column >= 0 && column == find_column(replacements.at(right)) && ignores_null(column))
      return MakeLiteral({condition->function_name.ends_with('=')}, condition->type);
  }
  Expression call = *condition;
  for (ExpressionPtr& argument : call.arguments)
    argument = FoldTimestampSelfComparisons(argument, replacements, ignores_null);
  return call.arguments == condition->arguments ? condition : std::make_shared<Expression>(std::move(call));
}

// Returns `conjuncts` over `input`, whose columns `replacements` read.
Expressions SubstituteConjuncts(const Expressions& conjuncts, const Expressions& replacements, const Relation& input,
                                SqlLocation location) {
  if (conjuncts.empty()) return {};
  const ExpressionPtr original = CombineOperands(conjuncts, "AND");
  // The rules that move a filter turn the comparison of a column with itself into a test for NULL. Only where none
  // applies does Flink replace it by a constant.
  const auto ignores_null = [&](int column) {
    if (!IsForwarded(input, column)) return false;
    const ExpressionPtr moved = SubstituteColumns(original, replacements, location);
    const bool is_timestamp = input.columns[column].type.IsTimestamp();  // Its cast can hide the comparison.
    return input.columns[column].is_not_null || (!is_timestamp && HasOnlyFalseSelfComparisons(moved)) ||
           !MovesIntoOperator(SplitOperands(moved, "AND"), input);
  };
  const ExpressionPtr condition =
      SubstituteColumns(FoldTimestampSelfComparisons(original, replacements, ignores_null), replacements, location);
  return SplitOperands(SimplifyCondition(condition, ignores_null), "AND");
}

// A filter over `input` moves before a `condition` above it does, so Flink merges the two below the projections. That
// turns a comparison of two aliases of one column into a test for NULL.
ExpressionPtr SimplifyAliasComparisons(const ExpressionPtr& condition, const Relation& input) {
  Expression call = *condition;
  Expressions& operands = call.arguments;
  if (IsComparison(call) && call.function_name.ends_with('=') && operands[0]->type == operands[1]->type) {
    const int source = FindSourceColumn(input, operands[0]->column_index);
    if (source >= 0 && source == FindSourceColumn(input, operands[1]->column_index) &&
        !IsNotNull(*operands[0], input.columns)) {
      return SimplifyCondition(MakeCall(call.function_name, {operands[0], operands[0]}));
    }
  }
  for (ExpressionPtr& operand : operands) operand = SimplifyAliasComparisons(operand, input);
  if (operands == condition->arguments) return condition;
  call.node_count = 1;
  for (const ExpressionPtr& operand : operands) call.node_count += operand->node_count;
  return std::make_shared<Expression>(std::move(call));
}

bool IsSessionKey(const Relation& relation, int column) {
  if (const auto* project = std::get_if<ProjectRelation>(&relation.operation)) {
    const Expression& source = *project->expressions[column];
    return IsColumn(source) && IsSessionKey(*relation.inputs[0], source.column_index);
  }
  const auto* window = std::get_if<WindowRelation>(&relation.operation);
  return window != nullptr &&
         std::ranges::any_of(window->keys, [&](const ExpressionPtr& key) { return key->column_index == column; });
}

// Whether `condition` moves below `aggregate`, and there keeps it from slicing where that changes its results.
bool PreventsSlicing(const Expression& condition, const AggregateRelation& aggregate, const Relation& input) {
  return ReadsOnlyColumns(condition, 0, static_cast<int>(aggregate.keys.size())) &&
         std::ranges::any_of(CollectColumns(condition), [&](int column) {
           const WindowRelation* window = FindReadWindow(*aggregate.keys[column], input);
           return window != nullptr && DependsOnSlicing(aggregate, window->window);
         });
}

bool IsEqualityWithZero(const ExpressionPtr& conjunct) {
  if (conjunct->function_name != "=") return false;
  const auto* number = std::get_if<double>(&conjunct->arguments[1]->literal.data);
  return number != nullptr && *number == 0;
}

// Returns the floating-point columns that `expression` returns as they are, widened, or as a branch of a CASE.
std::vector<int> CollectReturnedFloatColumns(const Expression& expression) {
  if (!expression.type.IsFloatingPoint()) return {};
  if (IsColumn(expression)) return {expression.column_index};
  std::vector<int> columns;
  if (expression.function_name != "CAST" && expression.function_name != "CASE") return columns;
  for (const ExpressionPtr& argument : expression.arguments)
    std::ranges::copy(CollectReturnedFloatColumns(*argument), std::back_inserter(columns));
  return columns;
}

// Above the conjunct `column = 0`, Flink replaces the column by the constant, and so -0.0 by 0.0. Whether it does so
// if another conjunct reads the column too, or if the column is a branch of a CASE, depends on the order of its rules.
RelationPtr PropagateZeros(const Relation& source, const RelationPtr& relation, const Expressions& conjuncts,
                           ZeroPropagation propagation) {
  // Flink moves no filter below the computed columns of a table with a watermark.
  const auto* scan = std::get_if<ScanRelation>(&source.operation);
  if (scan != nullptr && scan->table->watermark) return relation;
  const auto* join = std::get_if<JoinRelation>(&source.operation);
  const bool has_join_facts = join != nullptr && join->temporal && join->type == JoinType::kInner;
  std::optional<ProjectRelation> project;
  for (const ExpressionPtr& conjunct : conjuncts) {
    if (!IsEqualityWithZero(conjunct)) continue;
    const Expression& operand = *conjunct->arguments[0];
    const Expression& value = operand.function_name == "CAST" ? *operand.arguments[0] : operand;
    for (const int column : CollectReturnedFloatColumns(value)) {
      if (IsSessionKey(source, column)) continue;
      const auto reads_column = [&](const ExpressionPtr& other) {
        return std::ranges::binary_search(CollectColumns(*other), column);
      };
      const bool is_read_by_join =
          has_join_facts && std::ranges::any_of(join->conjuncts, [&](const ExpressionPtr& other) {
            return other->function_name != "=" && reads_column(other);
          });
      if (!project) project = MakeIdentityProjection(*relation);
      ExpressionPtr& output = project->expressions[column];
      output = ReplaceByZero(output, propagation == ZeroPropagation::kCertain && IsColumn(value) && !is_read_by_join &&
                                         std::ranges::count_if(conjuncts, reads_column) == 1);
    }
  }
  return project ? ProjectBelowUnions(*project, relation, relation->location) : relation;
}

// Whether only projections and filters lie between a table and `relation`, and none computes a column of `expression`.
bool ReadsOnlyStoredColumns(const ExpressionPtr& expression, const Relation& relation) {
  if (const auto* project = std::get_if<ProjectRelation>(&relation.operation)) {
    const auto is_forwarded = [&](int column) { return IsColumn(*project->expressions[column]); };
    return std::ranges::all_of(CollectColumns(*expression), is_forwarded) &&
           ReadsOnlyStoredColumns(SubstituteColumns(expression, project->expressions, relation.location),
                                  *relation.inputs[0]);
  }
  return std::holds_alternative<ScanRelation>(relation.operation) ||
         (std::holds_alternative<FilterRelation>(relation.operation) &&
          ReadsOnlyStoredColumns(expression, *relation.inputs[0]));
}

// Narrows the range of `rank` and returns true if `conjunct` compares `rank_column` with an integer constant.
bool ApplyRankBound(const Expression& conjunct, int rank_column, RankRelation& rank, SqlLocation location) {
  std::string name = conjunct.function_name;
  if (name != "=" && name != "<" && name != "<=" && name != ">" && name != ">=") return false;
  const bool is_mirrored = conjunct.arguments[1]->column_index == rank_column;
  const ExpressionPtr& bound = conjunct.arguments[is_mirrored ? 0 : 1];
  if (conjunct.arguments[is_mirrored ? 1 : 0]->column_index != rank_column || !bound->type.IsInteger() ||
      !ReadsOnlyColumns(*bound, 0, 0)) {
    return false;
  }
  const Value value = EvaluateConstant(bound, location);
  if (value.IsNull()) return false;
  if (is_mirrored && name != "=") name[0] = name[0] == '<' ? '>' : '<';
  const int64_t limit = std::clamp<int64_t>(value.Get<int64_t>(), -1, RankRelation::kUnbounded - 1);
  if (name[0] != '>') rank.last_rank = std::min(rank.last_rank, limit - (name == "<" ? 1 : 0));
  if (name[0] == '<') return true;
  const int64_t lower_bound = limit + (name == ">" ? 1 : 0);
  rank.first_rank = std::max(rank.first_rank, lower_bound);
  rank.starts_below_one = rank.starts_below_one.value_or(true) && lower_bound < 1;
  return true;
}

// Whether `condition` only compares `column` with literals. Flink merges all such conditions into one range.
bool IsRangeOf(const Expression& condition, int column) {
  const std::string& name = condition.function_name;
  const bool is_connective = name == "AND" || name == "OR" || name == "NOT";
  return (is_connective || name == "IN" || IsComparison(condition)) &&
         std::ranges::all_of(condition.arguments, [&](const ExpressionPtr& operand) {
           return is_connective ? IsRangeOf(*operand, column) : IsLiteral(*operand) || operand->column_index == column;
         });
}

// Whether a predicate in `value` has `column`, or a cast of it, as an operand.
bool ComparesColumn(const ExpressionPtr& value, int column) {
  return std::ranges::any_of(value->arguments, [&](const ExpressionPtr& argument) {
    const Expression* operand = argument.get();
    while (operand->function_name == "CAST") operand = operand->arguments.front().get();
    return (value->type.kind == TypeKind::kBoolean && operand->column_index == column) ||
           ComparesColumn(argument, column);
  });
}

// Flink removes such an input from a union, as when a filter selects one input by a constant column.
bool HasFalseFilter(const RelationPtr& relation) {
  const auto* filter = std::get_if<FilterRelation>(&relation->operation);
  return (filter != nullptr && std::ranges::any_of(filter->conjuncts, IsNeverTrue)) ||
         (relation->inputs.size() == 1 && HasFalseFilter(relation->inputs[0]));
}

// Each overload returns the relation with its new inputs, and leaves in `conjuncts_` what must stay above it.
class FilterPusher {
 public:
  FilterPusher(const RelationPtr& relation, Expressions& conjuncts, ZeroPropagation propagation)
      : relation_(relation), conjuncts_(conjuncts), propagation_(propagation) {}

  RelationPtr operator()(const ScanRelation& /*scan*/) const { return relation_; }

  RelationPtr operator()(const ProjectRelation& project) const {
    Expressions conjuncts = SubstituteConjuncts(std::exchange(conjuncts_, {}), project.expressions,
                                                *relation_->inputs[0], relation_->location);
    return ProjectBelowUnions(project, PushConjuncts(relation_->inputs[0], std::move(conjuncts), propagation_),
                              relation_->location);
  }

  RelationPtr operator()(const FilterRelation& filter) const {
    MarkFilteredLookups(conjuncts_, filter);
    Expressions simplified = conjuncts_;
    for (ExpressionPtr& conjunct : simplified) conjunct = SimplifyAliasComparisons(conjunct, *relation_->inputs[0]);
    if (simplified != conjuncts_ && !IsConstantFilter(filter, *relation_)) conjuncts_ = std::move(simplified);
    conjuncts_.insert(conjuncts_.begin(), filter.conjuncts.begin(), filter.conjuncts.end());
    conjuncts_ = SplitOperands(CombineOperands(conjuncts_, "AND"), "AND");
    return PushConjuncts(relation_->inputs[0], std::exchange(conjuncts_, {}), propagation_);
  }

  RelationPtr operator()(const UnionRelation& union_relation) const {
    std::vector<RelationPtr> inputs;
    inputs.reserve(relation_->inputs.size());
    for (const RelationPtr& input : relation_->inputs)
      inputs.push_back(PushConjuncts(input, OmitBranchCasts(conjuncts_, *input), propagation_));
    conjuncts_.clear();
    if (!union_relation.joins_grouping_sets && !std::ranges::all_of(inputs, HasFalseFilter))
      std::erase_if(inputs, HasFalseFilter);
    if (inputs.size() == 1) return inputs[0];
    return MakeRelation(union_relation, std::move(inputs), relation_->location);
  }

  RelationPtr operator()(const UnnestRelation& unnest) const {
    Expressions moved = ExtractConjuncts(conjuncts_, unnest.arrays.front()->column_index);
    RelationPtr input = relation_->inputs[0];
    // Flink computes the arrays above a union, so no branch omits their casts.
    const auto* project = std::get_if<ProjectRelation>(&input->operation);
    const auto loses_cast = [&](const ExpressionPtr& value) { return LosesCastInBranch(value, *input->inputs[0]); };
    if (project != nullptr && std::ranges::any_of(project->expressions, loses_cast)) {
      input =
          MakeRelation(*project, {PushConjuncts(input->inputs[0], std::move(moved), propagation_)}, input->location);
    } else {
      input = PushConjuncts(input, std::move(moved), propagation_);
    }
    return MakeRelation(unnest, {input}, relation_->location);
  }

  // Flink moves no filter through a window. Filtering directly below a stateless one saves the copies and has no other
  // effect, but moving it further could change the operators there.
  RelationPtr operator()(WindowRelation window) const {
    const RelationPtr& input = relation_->inputs[0];
    window.has_unstable_filter = std::ranges::any_of(conjuncts_, [&](const ExpressionPtr& conjunct) {
      return HasUnstableSelectivity(conjunct) && ReadsOnlyColumns(*conjunct, 0, input->column_count()) &&
             !ReadsOnlyStoredColumns(conjunct, *input);
    });
    const bool can_move =
        window.window.kind != WindowKind::kSession &&
        std::ranges::none_of(conjuncts_, [](const ExpressionPtr& conjunct) { return CanFail(*conjunct); });
    Expressions moved = can_move ? ExtractConjuncts(conjuncts_, input->column_count()) : Expressions{};
    window.has_moved_filter = !moved.empty();
    return MakeRelation(std::move(window), {MakeFilter(PushFilters(input), std::move(moved), relation_->location)},
                        relation_->location);
  }

  RelationPtr operator()(AggregateRelation aggregate) const {
    const RelationPtr& input = relation_->inputs[0];
    conjuncts_ = ExposeConjuncts(conjuncts_, relation_->columns,
                                 [&](const Expression& term) { return PreventsSlicing(term, aggregate, *input); });
    const Expressions key_conjuncts = ExtractConjuncts(conjuncts_, static_cast<int>(aggregate.keys.size()));
    aggregate.has_uncertain_slicing = aggregate.expanded_key_count > 0 && !key_conjuncts.empty();
    Expressions conjuncts = SubstituteConjuncts(key_conjuncts, aggregate.keys, *input, relation_->location);
    RelationOperation operation = std::move(aggregate);
    const RelationPtr new_input = ComputeArgumentsBelowUnion(
        operation, PushConjuncts(input, std::move(conjuncts), propagation_), relation_->location);
    return MakeSimplifiedRelation(std::move(operation), new_input, relation_->location);
  }

  RelationPtr operator()(RankRelation rank) const {
    std::erase_if(conjuncts_, [&](const ExpressionPtr& conjunct) {
      return ApplyRankBound(*conjunct, relation_->column_count() - 1, rank, relation_->location);
    });
    const auto excludes_zero = [&](const ExpressionPtr& conjunct) {
      return IsRangeOf(*conjunct, relation_->column_count() - 1) &&
             IsNeverTrue(ReplaceColumns(conjunct, [](const Expression& /*number*/) { return MakeBigIntLiteral(0); }));
    };
    if (std::ranges::any_of(conjuncts_, excludes_zero)) rank.starts_below_one = false;
    // Flink may find a bound in such a condition, and then runs a Top-N instead of an OVER aggregate.
    const auto compares_rank = [&](const ExpressionPtr& conjunct) {
      return ComparesColumn(conjunct, relation_->column_count() - 1);
    };
    if (rank.last_rank == RankRelation::kUnbounded && std::ranges::any_of(conjuncts_, compares_rank))
      RefuseUnboundedRank(relation_->location);
    return MakeRelation(std::move(rank), {PushFilters(relation_->inputs[0])}, relation_->location);
  }

  RelationPtr operator()(const OverRelation& over) const {
    return MakeRelation(over, {PushFilters(relation_->inputs[0])}, relation_->location);
  }

  RelationPtr operator()(JoinRelation join) const {
    JoinConjuncts normalized = NormalizeJoinConjuncts(*relation_, conjuncts_);
    join.conjuncts = std::move(normalized.condition);
    if (join.temporal) {
      const RelationPtr result = MakeRelation(
          join, {PushFilters(relation_->inputs[0]), PushFilters(relation_->inputs[1])}, relation_->location);
      return join.type == JoinType::kInner ? PropagateZeros(*relation_, result, join.conjuncts, propagation_) : result;
    }
    JoinFilters filters = DistributeJoinFilters(join, normalized.above, relation_->inputs[0]->column_count());
    conjuncts_ = std::move(filters.above);
    // For a condition of an outer join, it depends on whether Flink has a projection between the filter and the join.
    const bool is_uncertain = join.type != JoinType::kInner && std::ranges::any_of(join.conjuncts, IsEqualityWithZero);
    const ZeroPropagation propagation = is_uncertain ? ZeroPropagation::kUncertain : propagation_;
    return ComputeKeysBelowUnion(
        MakeRelation(std::move(filters.join),
                     {PushConjuncts(relation_->inputs[0], std::move(filters.left), propagation),
                      PushConjuncts(relation_->inputs[1], std::move(filters.right), propagation)},
                     relation_->location));
  }

 private:
  const RelationPtr& relation_;
  Expressions& conjuncts_;
  ZeroPropagation propagation_;
};

RelationPtr PushConjuncts(const RelationPtr& relation, Expressions conjuncts, ZeroPropagation propagation) {
  std::erase_if(conjuncts, [](const ExpressionPtr& conjunct) { return IsTrueLiteral(*conjunct); });
  if (std::holds_alternative<UnnestRelation>(relation->operation)) propagation = ZeroPropagation::kUncertain;
  Expressions remaining = conjuncts;
  RelationPtr result = std::visit(FilterPusher(relation, remaining, propagation), relation->operation);
  return PropagateZeros(*relation, MakeFilter(std::move(result), std::move(remaining), relation->location), conjuncts,
                        propagation);
}

}  // namespace

RelationPtr PushFilters(const RelationPtr& relation) { return PushConjuncts(relation, {}, ZeroPropagation::kCertain); }

}  // namespace lockstep
