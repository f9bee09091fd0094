#include "sql/refusals/time_attributes.h"

namespace lockstep {
namespace {

// Returns the implicit time of a join's condition, if Flink may find the bounds of an interval or a further bound
// there.
ImplicitTime FindComparedTime(const JoinRelation& join, const PlannedStream& left, const PlannedStream& right) {
  if (join.temporal || !OutputsRightSide(join.type)) return ImplicitTime::kNone;
  ImplicitTime found = ImplicitTime::kNone;
  int bound_count = 0;
  for (const ExpressionPtr& conjunct : join.conjuncts) {
    std::set<bool> sides;
    ImplicitTime implicit_time = ImplicitTime::kNone;
    for (const int column : CollectColumns(*conjunct)) {
      const int right_column = column - left.column_count();
      const ColumnTraits& traits = right_column < 0 ? left.traits[column] : right.traits[right_column];
      if (traits.is_event_time || traits.implicit_time != ImplicitTime::kNone) sides.insert(right_column < 0);
      implicit_time = std::max(implicit_time, traits.implicit_time);
    }
    const std::string& name = conjunct->function_name;
    if (sides.size() < 2 || name == "<>") continue;
    bound_count += name.starts_with('<') || name.starts_with('>') ? 1 : 2;
    found = std::max(found, implicit_time);
  }
  return bound_count > 1 ? found : ImplicitTime::kNone;
}

// Flink may remove the other sort keys if they are constant or repeated.
ImplicitTime FindSortTime(const RankRelation& rank, const PlannedStream& input) {
  const Expressions values = ViewAsCalc(input.node).projections;
  std::set<int> columns;
  for (const RankKey& key : rank.order) {
    for (const int column : CollectColumns(*key.expression)) {
      if (!IsLiteral(*values[column])) columns.insert(IsColumn(*key.expression) ? column : -1);
    }
  }
  const bool may_deduplicate = rank.last_rank == 1 && columns.size() == 1 && *columns.begin() >= 0;
  return may_deduplicate ? input.traits[*columns.begin()].implicit_time : ImplicitTime::kNone;
}

}  // namespace

Refusals FindImplicitTimeUses(const Relation& relation, const std::vector<PlannedStream>& inputs) {
  const auto* join = std::get_if<JoinRelation>(&relation.operation);
  ImplicitTime time = join != nullptr ? FindComparedTime(*join, inputs[0], inputs[1]) : ImplicitTime::kNone;
  if (const auto* rank = std::get_if<RankRelation>(&relation.operation)) time = FindSortTime(*rank, inputs[0]);
  if (time == ImplicitTime::kNone) return {};
  const bool is_union = time == ImplicitTime::kUnion;
  return {{relation.location,
           fmt::format("Flink takes {} for an event time, and so runs this {} with another operator, which has other "
                       "rows; CAST {} to its own type",
                       is_union ? "a column of UNION ALL that is one only in the first inputs"
                                : "LAG, MIN, MAX, FIRST_VALUE or LAST_VALUE of an event time with OVER",
                       join != nullptr ? "join" : "ROW_NUMBER",
                       is_union ? "the column of the first input" : "the result of that function")}};
}

}  // namespace lockstep
