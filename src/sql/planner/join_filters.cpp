#include "sql/planner/join_filters.h"

#include <algorithm>
#include <set>

#include "sql/relation/predicate_simplification.h"

namespace lockstep {
namespace {

struct ColumnRange {
  int begin = 0;
  int end = std::numeric_limits<int>::max();

  bool Covers(const Expression& expression) const { return ReadsOnlyColumns(expression, begin, end); }
};

// Whether `expression` is certainly NULL when the columns of `padded` are.
bool IsNullWhenPadded(const ExpressionPtr& expression, ColumnRange padded) {
  static const std::set<std::string_view> kStrictNames = {"+",   "-",    "*",    "/",     "%",    "MOD",     "NEGATE",
                                                          "NOT", "LIKE", "CAST", "FLOOR", "CEIL", "SIMILAR", "EXTRACT"};
  if (IsColumn(*expression)) return padded.Covers(*expression);
  const auto is_null = [&](const ExpressionPtr& argument) { return IsNullWhenPadded(argument, padded); };
  const std::string& name = expression->function_name;
  if (name == "IN") return is_null(expression->arguments[0]);
  if (name == "AND" || name == "OR") return std::ranges::all_of(expression->arguments, is_null);
  return (IsComparison(*expression) || kStrictNames.contains(name)) &&
         std::ranges::any_of(expression->arguments, is_null);
}

bool RejectsPaddedRows(const Expressions& conjuncts, ColumnRange padded) {
  return std::ranges::any_of(conjuncts, [&](const ExpressionPtr& conjunct) {
    return IsNullWhenPadded(conjunct->function_name == "IS NOT NULL" ? conjunct->arguments[0] : conjunct, padded);
  });
}

JoinType SimplifyOuterJoin(JoinType type, const Expressions& conjuncts_above, ColumnRange left, ColumnRange right) {
  if (!OutputsRightSide(type)) return type;
  const bool pads_left = PadsLeftSide(type) && !RejectsPaddedRows(conjuncts_above, left);
  const bool pads_right = PadsRightSide(type) && !RejectsPaddedRows(conjuncts_above, right);
  if (pads_left) return pads_right ? JoinType::kFull : JoinType::kRight;
  return pads_right ? JoinType::kLeft : JoinType::kInner;
}

// From (a1 AND b1) OR (a2 AND b2), where only the a read `side`, derives a1 OR a2. Returns nullptr if nothing follows.
ExpressionPtr DeriveOneSidedFilter(const ExpressionPtr& conjunct, ColumnRange side) {
  if (conjunct->function_name != "OR") return nullptr;
  Expressions alternatives;
  for (const ExpressionPtr& alternative : SplitOperands(conjunct, "OR")) {
    Expressions parts = SplitOperands(alternative, "AND");
    std::erase_if(parts, [&](const ExpressionPtr& part) { return !side.Covers(*part); });
    if (parts.empty()) return nullptr;
    alternatives.push_back(CombineOperands(parts, "AND"));
  }
  return CombineOperands(alternatives, "OR");
}

// Maps each column of `side` that the condition equates with a column of the other side to that column.
std::map<int, int> FindEqualColumns(const Expressions& conjuncts, ColumnRange side) {
  std::map<int, int> counterparts;
  for (const ExpressionPtr& conjunct : conjuncts) {
    if (conjunct->function_name != "=") continue;
    const Expression* own = conjunct->arguments[0].get();
    const Expression* other = conjunct->arguments[1].get();
    if (!side.Covers(*own)) std::swap(own, other);
    if (IsColumn(*own) && IsColumn(*other) && own->type == other->type && side.Covers(*own) && !side.Covers(*other)) {
      counterparts[own->column_index] = other->column_index;
    }
  }
  return counterparts;
}

// A filter on the join keys of one side holds for the matching rows of the other.
Expressions TransferKeyFilters(const Expressions& filters, const JoinRelation& join, ColumnRange side) {
  const std::map<int, int> counterparts = FindEqualColumns(join.conjuncts, side);
  Expressions transferred;
  for (const ExpressionPtr& filter : filters) {
    const bool compares_with_literal =
        IsComparison(*filter) && (IsLiteral(*filter->arguments[0]) || IsLiteral(*filter->arguments[1]));
    if (join.type != JoinType::kInner && !compares_with_literal) continue;
    if (!std::ranges::all_of(CollectColumns(*filter), [&](int column) { return counterparts.contains(column); }))
      continue;
    transferred.push_back(RenumberColumns(filter, [&](int column) { return counterparts.at(column); }));
  }
  return transferred;
}

// Appends the elements of `candidates` that `filters` lacks.
void AddFilters(const Expressions& candidates, Expressions& filters) {
  ExpressionSet set;
  for (const ExpressionPtr& filter : filters) set.FindOrAdd(filter);
  for (const ExpressionPtr& filter : candidates) {
    if (filter) set.FindOrAdd(filter);
  }
  filters = set.expressions();
}

}  // namespace

bool RequiresValue(const ExpressionPtr& conjunct, int column) {
  return RejectsPaddedRows({conjunct}, {column, column + 1});
}

JoinFilters DistributeJoinFilters(const JoinRelation& join, const Expressions& conjuncts_above, int left_column_count) {
  const ColumnRange left{.end = left_column_count};
  const ColumnRange right{.begin = left_column_count};
  const JoinType type = SimplifyOuterJoin(join.type, conjuncts_above, left, right);
  JoinFilters filters{.join = join};
  filters.join.type = type;
  filters.join.conjuncts.clear();

  for (const ExpressionPtr& conjunct : join.conjuncts) {
    if (left.Covers(*conjunct) && !PadsRightSide(type) && type != JoinType::kAnti) {
      filters.left.push_back(conjunct);
    } else if (right.Covers(*conjunct) && !PadsLeftSide(type)) {
      filters.right.push_back(conjunct);
    } else {
      filters.join.conjuncts.push_back(conjunct);
    }
  }
  // The condition of an outer join filters only its padded side, and says nothing about the other.
  Expressions left_facts = type == JoinType::kInner ? filters.left : Expressions{};
  Expressions right_facts = type == JoinType::kInner ? filters.right : Expressions{};
  for (const ExpressionPtr& conjunct : conjuncts_above) {
    if (left.Covers(*conjunct) && !PadsLeftSide(type)) {
      filters.left.push_back(conjunct);
      if (OutputsRightSide(type)) left_facts.push_back(conjunct);
    } else if (right.Covers(*conjunct) && !PadsRightSide(type)) {
      filters.right.push_back(conjunct);
      right_facts.push_back(conjunct);
    } else {
      (type == JoinType::kInner ? filters.join.conjuncts : filters.above).push_back(conjunct);
    }
  }

  Expressions derived_left = TransferKeyFilters(right_facts, filters.join, right);
  Expressions derived_right = TransferKeyFilters(left_facts, filters.join, left);
  for (const ExpressionPtr& conjunct : type == JoinType::kInner ? filters.join.conjuncts : Expressions{}) {
    derived_left.push_back(DeriveOneSidedFilter(conjunct, left));
    derived_right.push_back(DeriveOneSidedFilter(conjunct, right));
  }
  AddFilters(derived_left, filters.left);
  AddFilters(derived_right, filters.right);
  for (ExpressionPtr& filter : filters.right) filter = ShiftColumns(filter, -left_column_count);
  return filters;
}

}  // namespace lockstep
