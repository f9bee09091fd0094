#include <algorithm>
#include <utility>

#include "sql/planner/join_filters.h"
#include "sql/planner/rewrites.h"

namespace lockstep {
namespace {

RelationPtr PushConjuncts(const RelationPtr& relation, Expressions conjuncts);

// Removes the conjuncts that read only the first `column_count` columns, and returns them.
Expressions ExtractConjuncts(Expressions& conjuncts, int column_count) {
  const auto extracted = std::ranges::stable_partition(
      conjuncts, [&](const ExpressionPtr& conjunct) { return !ReadsOnlyColumns(*conjunct, 0, column_count); });
  Expressions result(extracted.begin(), extracted.end());
  conjuncts.erase(extracted.begin(), extracted.end());
  return result;
}

Expressions SubstituteConjuncts(const Expressions& conjuncts, const Expressions& replacements, SqlLocation location) {
  if (conjuncts.empty()) return {};
  return SplitOperands(SubstituteColumns(CombineOperands(conjuncts, "AND"), replacements, location), "AND");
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
  const int64_t limit = std::clamp<int64_t>(value.Get<int64_t>(), 0, RankRelation::kUnbounded - 1);
  if (name[0] != '>') rank.last_rank = std::min(rank.last_rank, limit - (name == "<" ? 1 : 0));
  if (name[0] != '<') rank.first_rank = std::max(rank.first_rank, limit + (name == ">" ? 1 : 0));
  return true;
}

// Flink projects before a UNION ALL serializes the rows, which drops digits of timestamps and changes string order.
RelationPtr ProjectBelowUnions(const ProjectRelation& project, const RelationPtr& input, SqlLocation location) {
  if (!std::holds_alternative<UnionRelation>(input->operation)) return MakeRelation(project, {input}, location);
  std::vector<RelationPtr> branches = input->inputs;
  for (RelationPtr& branch : branches) branch = ProjectBelowUnions(project, branch, location);
  return MakeRelation(UnionRelation{}, std::move(branches), input->location);
}

// Each overload returns the relation with its new inputs, and leaves in `conjuncts_` what must stay above it.
class FilterPusher {
 public:
  FilterPusher(const RelationPtr& relation, Expressions& conjuncts) : relation_(relation), conjuncts_(conjuncts) {}

  RelationPtr operator()(const ScanRelation& /*scan*/) const { return relation_; }

  RelationPtr operator()(const ProjectRelation& project) const {
    Expressions conjuncts =
        SubstituteConjuncts(std::exchange(conjuncts_, {}), project.expressions, relation_->location);
    return ProjectBelowUnions(project, PushConjuncts(relation_->inputs[0], std::move(conjuncts)), relation_->location);
  }

  RelationPtr operator()(const FilterRelation& filter) const {
    conjuncts_.insert(conjuncts_.begin(), filter.conjuncts.begin(), filter.conjuncts.end());
    return PushConjuncts(relation_->inputs[0], std::exchange(conjuncts_, {}));
  }

  RelationPtr operator()(const UnionRelation& union_relation) const {
    std::vector<RelationPtr> inputs;
    inputs.reserve(relation_->inputs.size());
    for (const RelationPtr& input : relation_->inputs) inputs.push_back(PushConjuncts(input, conjuncts_));
    conjuncts_.clear();
    return MakeRelation(union_relation, std::move(inputs), relation_->location);
  }

  // Flink moves no filter through a window. Filtering directly below a stateless one saves the copies and has no other
  // effect, but moving it further could change the operators there.
  RelationPtr operator()(WindowRelation window) const {
    const RelationPtr& input = relation_->inputs[0];
    const bool can_move =
        window.window.kind != WindowKind::kSession &&
        std::ranges::none_of(conjuncts_, [](const ExpressionPtr& conjunct) { return CanFail(*conjunct); });
    Expressions moved = can_move ? ExtractConjuncts(conjuncts_, input->column_count()) : Expressions{};
    window.has_moved_filter = !moved.empty();
    return MakeRelation(std::move(window), {MakeFilter(PushFilters(input), std::move(moved), relation_->location)},
                        relation_->location);
  }

  RelationPtr operator()(const AggregateRelation& aggregate) const {
    const Expressions key_conjuncts = ExtractConjuncts(conjuncts_, static_cast<int>(aggregate.keys.size()));
    return PushIntoInput(aggregate, SubstituteConjuncts(key_conjuncts, aggregate.keys, relation_->location));
  }

  RelationPtr operator()(RankRelation rank) const {
    std::erase_if(conjuncts_, [&](const ExpressionPtr& conjunct) {
      return ApplyRankBound(*conjunct, relation_->column_count() - 1, rank, relation_->location);
    });
    return PushIntoInput(std::move(rank), {});
  }

  RelationPtr operator()(const JoinRelation& join) const {
    JoinFilters filters = DistributeJoinFilters(join, conjuncts_, relation_->inputs[0]->column_count());
    conjuncts_ = std::move(filters.above);
    return MakeRelation(std::move(filters.join),
                        {PushConjuncts(relation_->inputs[0], std::move(filters.left)),
                         PushConjuncts(relation_->inputs[1], std::move(filters.right))},
                        relation_->location);
  }

 private:
  RelationPtr PushIntoInput(RelationOperation operation, Expressions conjuncts) const {
    return MakeRelation(std::move(operation), {PushConjuncts(relation_->inputs[0], std::move(conjuncts))},
                        relation_->location);
  }

  const RelationPtr& relation_;
  Expressions& conjuncts_;
};

bool IsSelfComparison(const Expression& conjunct, std::initializer_list<std::string_view> operators) {
  return std::ranges::find(operators, conjunct.function_name) != operators.end() && !CollectColumns(conjunct).empty() &&
         ToString(*conjunct.arguments[0]) == ToString(*conjunct.arguments[1]);
}

// Flink decides a conjunct that compares an expression with itself at plan time, whatever NULL or NaN would give.
void FoldSelfComparisons(Expressions& conjuncts) {
  std::erase_if(conjuncts,
                [](const ExpressionPtr& conjunct) { return IsSelfComparison(*conjunct, {"=", "<=", ">="}); });
  for (ExpressionPtr& conjunct : conjuncts) {
    if (IsSelfComparison(*conjunct, {"<>"})) conjunct = MakeLiteral({false}, {TypeKind::kBoolean});
  }
}

RelationPtr PushConjuncts(const RelationPtr& relation, Expressions conjuncts) {
  FoldSelfComparisons(conjuncts);
  RelationPtr result = std::visit(FilterPusher(relation, conjuncts), relation->operation);
  return MakeFilter(std::move(result), std::move(conjuncts), relation->location);
}

}  // namespace

RelationPtr PushFilters(const RelationPtr& relation) { return PushConjuncts(relation, {}); }

}  // namespace lockstep
