#include "sql/relation/dependence_prover.h"

#include <xxhash.h>

#include <algorithm>
#include <random>

#include "sql/relation/condition_normalization.h"
#include "sql/relation/constant_columns.h"
#include "sql/relation/predicate_simplification.h"

namespace lockstep {
namespace {

// Stands for a value of any type. A BOOLEAN is 0 or 1, and the literals of other types are spaced out in their order.
using Point = int64_t;
using PointRow = std::vector<Point>;

constexpr Point kNull = INT64_MIN;
constexpr Point kLiteralSpacing = 4;
constexpr int kAttemptCount = 300;
constexpr int kRepairCount = 60;
constexpr int kVariationCount = 8;

bool IsBoolean(const DataType& type) { return type.kind == TypeKind::kBoolean; }

bool IsNumericCast(const Expression& call) {
  return call.function_name == "CAST" && call.type.IsNumeric() && call.arguments[0]->type.IsNumeric();
}

bool IsConstructor(const Expression& value) {
  return value.function_name == "ARRAY" || value.function_name == "MAP" || value.function_name == "ROW";
}

bool IsConnective(const Expression& call) {
  return call.function_name == "AND" || call.function_name == "OR" || call.function_name == "COALESCE" || IsCase(call);
}

bool IsInterpreted(const Expression& call) {
  const std::string& name = call.function_name;
  return IsConnective(call) || IsComparison(call) || IsNumericCast(call) || name == "NOT" || name == "IN" ||
         name.starts_with("IS ");
}

bool MatchesAnyText(const Expression& pattern) {
  const auto* text = std::get_if<std::string>(&pattern.literal.data);
  return text != nullptr && text->find_first_not_of('%') == std::string::npos;
}

// Whether Flink may evaluate a condition of `value` whose result the search cannot know, or select from a constructor.
bool IsUndecidable(const Expression& value, const std::set<int>& fixed_columns, bool is_tested = false) {
  if (value.kind != Expression::Kind::kCall) return false;
  if (!IsInterpreted(value) && (is_tested || IsBoolean(value.type)) && IsConstantExpression(value, fixed_columns))
    return true;
  if ((value.function_name == "ITEM" || value.function_name == "FIELD") && IsConstructor(*value.arguments[0]))
    return true;
  if (value.function_name == "LIKE" && MatchesAnyText(*value.arguments[1])) return true;
  is_tested = IsInterpreted(value) && (is_tested || IsBoolean(value.type));
  return std::ranges::any_of(value.arguments, [&](const ExpressionPtr& argument) {
    // A value that is compared with a variable one decides nothing by itself.
    return IsUndecidable(*argument, fixed_columns,
                         is_tested && (IsConnective(value) || IsConstantExpression(value, fixed_columns)));
  });
}

// Orders literals, also numbers of different types.
Row MakeLiteralKey(const ExpressionPtr& literal) {
  const Value value =
      literal->type.IsNumeric() ? EvaluateConstant(MakeCast(literal, {TypeKind::kDouble}), {}) : literal->literal;
  return {{static_cast<int64_t>(value.data.index())}, literal->type.IsNested() ? Value{ToString(*literal)} : value};
}

// Returns the `facts` that are connected to `value` by common columns.
Expressions SelectRelatedFacts(const Expression& value, Expressions facts) {
  std::vector<int> columns = CollectColumns(value);
  std::set<int> related_columns(columns.begin(), columns.end());
  Expressions related_facts;
  const auto take_related = [&](const ExpressionPtr& fact) {
    columns = CollectColumns(*fact);
    if (std::ranges::none_of(columns, [&](int column) { return related_columns.contains(column); })) return false;
    related_columns.insert(columns.begin(), columns.end());
    related_facts.push_back(fact);
    return true;
  };
  while (std::erase_if(facts, take_related) != 0) continue;
  return related_facts;
}

// Searches for the rows that prove the dependence of one value on its columns.
class WitnessSearch {
 public:
  WitnessSearch(ExpressionPtr value, const DependenceProver::Rows& rows, int64_t& remaining_step_count)
      : value_(std::move(value)),
        columns_(rows.columns),
        facts_(SelectRelatedFacts(*value_, rows.facts)),
        constraints_(facts_),
        remaining_step_count_(remaining_step_count) {
    if (value_->function_name == "IS TRUE")
      std::ranges::copy(SplitOperands(value_->arguments[0], "AND"), std::back_inserter(constraints_));
    for (const Expressions& roots : {constraints_, Expressions{value_}}) {
      for (const ExpressionPtr& root : roots) CollectLeaves(root, leaves_[root.get()]);
    }
    for (const auto& [key, literals] : literals_) {
      point_count_ += kLiteralSpacing;
      for (const Expression* literal : literals) literal_points_[literal] = point_count_ - kLiteralSpacing;
    }
  }

  // With a `left_column_count`, both rows must also have a match on the other side of that join.
  void AddRequiredColumns(std::set<int>& required_columns, std::optional<int> left_column_count = std::nullopt) {
    if (IsUndecidable(*value_, FindFixedColumns(facts_))) return;
    std::vector<int> open_columns = CollectColumns(*value_);
    PointRow row(columns_.size());
    for (int attempt = 0; attempt < kAttemptCount && remaining_step_count_ > 0; ++attempt) {
      std::erase_if(open_columns, [&](int column) { return required_columns.contains(column); });
      if (open_columns.empty()) return;
      interpretation_ = random_();
      for (const int column : read_columns_) row[column] = DrawPoint(column, *value_, row);
      if (!SatisfyConstraints(row, 0, std::ssize(row))) continue;
      for (const int column : open_columns) {
        if (remaining_step_count_ > 0 && ChangesResult(row, column, left_column_count)) required_columns.insert(column);
      }
    }
  }

 private:
  void CollectLeaves(const ExpressionPtr& value, std::vector<const Expression*>& leaves) {
    for (const ExpressionPtr& argument : value->arguments) CollectLeaves(argument, leaves);
    if (value->kind != Expression::Kind::kCall || !IsInterpreted(*value)) leaves.push_back(value.get());
    if (IsComparison(*value) || value->function_name == "IN") {
      for (const ExpressionPtr& literal : value->arguments) {
        if (IsLiteral(*literal) && !IsBoolean(literal->type))
          compared_literals_[value->arguments[literal == value->arguments[0] ? 1 : 0]->function_name].push_back(
              literal.get());
      }
    }
    if (value->kind == Expression::Kind::kCall) return;
    if (IsColumn(*value)) {
      read_columns_.insert(value->column_index);
    } else if (!value->literal.IsNull() && !IsBoolean(value->type)) {
      literals_[MakeLiteralKey(value)].push_back(value.get());
    }
  }

  int64_t DrawBelow(size_t bound) { return static_cast<int64_t>(random_() % bound); }

  // Prefers the neighbours of the other leaves of `root`.
  Point DrawPoint(int column, const Expression& root, const PointRow& row) {
    const RelationColumn& source = columns_[column];
    if (!source.is_not_null && !source.constraints.is_not_null && DrawBelow(6) == 0) return kNull;
    if (IsBoolean(source.type)) return DrawBelow(2);
    const std::vector<const Expression*>& leaves = leaves_.at(&root);
    const Point point = Evaluate(*leaves[DrawBelow(leaves.size())], row);
    if (point != kNull && DrawBelow(3) != 0) return point + DrawBelow(3) - 1;
    return DrawBelow(point_count_ * 4) - point_count_;
  }

  // Changes only the columns in [begin, end).
  bool SatisfyConstraints(PointRow& row, int64_t begin, int64_t end) {
    for (size_t count = 0; count < kRepairCount + 4 * constraints_.size() && remaining_step_count_ > 0; ++count) {
      const auto violated = std::ranges::find_if(
          constraints_, [&](const ExpressionPtr& constraint) { return Evaluate(*constraint, row) != 1; });
      if (violated == constraints_.end()) return true;
      std::vector<int> columns = CollectColumns(**violated);
      std::erase_if(columns, [&](int column) { return column < begin || column >= end; });
      if (columns.empty()) return false;
      const int column = columns[DrawBelow(columns.size())];
      row[column] = DrawPoint(column, **violated, row);
    }
    return false;
  }

  bool ChangesResult(const PointRow& row, int column, std::optional<int> left_column_count) {
    const Point result = Evaluate(*value_, row);
    PointRow other_row = row;
    for (int count = 0; count < kVariationCount; ++count) {
      other_row[column] = DrawPoint(column, *value_, row);
      const auto holds = [&](const ExpressionPtr& fact) { return Evaluate(*fact, other_row) == 1; };
      if (Evaluate(*value_, other_row) == result || !std::ranges::all_of(facts_, holds)) continue;
      if (!left_column_count) return true;
      return column < *left_column_count ? SatisfyConstraints(other_row, *left_column_count, std::ssize(row))
                                         : SatisfyConstraints(other_row, 0, *left_column_count);
    }
    return false;
  }

  Point Evaluate(const Expression& value, const PointRow& row) {
    --remaining_step_count_;
    if (IsColumn(value)) return row[value.column_index];
    if (IsLiteral(value)) {
      if (value.literal.IsNull()) return kNull;
      return IsBoolean(value.type) ? static_cast<Point>(value.literal.Get<bool>()) : literal_points_.at(&value);
    }
    PointRow operands;
    for (const ExpressionPtr& argument : value.arguments) operands.push_back(Evaluate(*argument, row));
    if (IsConnective(value)) return EvaluateConnective(value.function_name, operands);
    if (IsNumericCast(value)) return operands[0];
    if (value.is_if && operands[0] == kNull) operands[0] = 0;
    return IsInterpreted(value) ? EvaluateTest(value.function_name, operands) : EvaluateArbitraryCall(value, operands);
  }

  static Point EvaluateConnective(const std::string& name, const PointRow& operands) {
    if (name == "AND" || name == "OR") {
      const Point decisive = name == "OR" ? 1 : 0;
      if (std::ranges::count(operands, decisive) != 0) return decisive;
      return std::ranges::count(operands, kNull) != 0 ? kNull : 1 - decisive;
    }
    for (size_t index = 0; index + 1 < operands.size(); ++index) {
      if (name == "COALESCE" && operands[index] != kNull) return operands[index];
      if (name == "CASE" && index % 2 == 0 && operands[index] == 1) return operands[index + 1];
    }
    return operands.back();
  }

  static Point EvaluateTest(const std::string& name, const PointRow& operands) {
    const Point first = operands[0];
    if (name.starts_with("IS ")) {
      const Point truth = name.ends_with("TRUE") ? 1 : 0;
      const bool holds =
          operands.size() == 2 ? first != operands[1] : first == (name.ends_with("NULL") ? kNull : truth);
      return holds != name.starts_with("IS NOT ") ? 1 : 0;
    }
    if (name == "IN" && first != kNull && std::ranges::count(operands, first) > 1) return 1;
    if (std::ranges::count(operands, kNull) != 0) return kNull;
    if (name == "NOT") return 1 - first;
    if (name == "IN") return 0;
    const char order = first < operands[1] ? '<' : '>';
    return name.find(first == operands[1] ? '=' : order) != std::string::npos ? 1 : 0;
  }

  // The function ignores the order of its operands, since Flink may exchange them.
  Point EvaluateArbitraryCall(const Expression& call, const PointRow& operands) {
    const std::string& name = call.function_name;
    const bool accepts_null = call.is_if || IsConstructor(call) || name.starts_with("JSON_") || name == "CONCAT_WS";
    if (!accepts_null && std::ranges::count(operands, kNull) != 0) return kNull;
    const uint64_t function_hash = XXH3_64bits_withSeed(name.data(), name.size(), interpretation_);
    uint64_t hash = function_hash;
    for (const Point& operand : operands) hash += XXH3_64bits_withSeed(&operand, sizeof(operand), interpretation_);
    hash = XXH3_64bits(&hash, sizeof(hash));
    if (hash >> 61 == 0 && IntroducesNull(call)) return kNull;
    if (!IsBoolean(call.type)) {
      const std::vector<const Expression*>& literals = compared_literals_[name];
      const Point point = literals.empty() ? kNull : Evaluate(*literals[(hash >> 32) % literals.size()], {});
      return point != kNull && (hash >> 31) % 2 == 0 ? point : static_cast<Point>(hash % point_count_);
    }
    // Some interpretations make nearly all conditions false, which reaches the last branch of a long CASE.
    return hash % (function_hash % 2 == 0 ? 2 : 32) == 0 ? 1 : 0;
  }

  // Flink can know when another call is NULL, from its arguments.
  bool IntroducesNull(const Expression& call) const {
    const auto is_not_null = [&](const ExpressionPtr& argument) {
      return IsLiteral(*argument) || IsDeclaredNotNull(*argument, columns_);
    };
    return call.call_location.line != 0 && !IsDeclaredNotNull(call, columns_) &&
           std::ranges::all_of(call.arguments, is_not_null);
  }

  ExpressionPtr value_;
  const RelationColumns& columns_;
  Expressions facts_;
  Expressions constraints_;  // For the first row: the facts and, if the value is a condition, its conjuncts.
  int64_t& remaining_step_count_;
  std::map<const Expression*, std::vector<const Expression*>>
      leaves_;  // The uninterpreted parts of the value and of each constraint.
  std::set<int> read_columns_;
  std::map<Row, std::vector<const Expression*>, KeyLess> literals_;
  std::map<const Expression*, Point> literal_points_;
  std::map<std::string, std::vector<const Expression*>> compared_literals_;  // By the function of the other operand.
  Point point_count_ = kLiteralSpacing;
  std::mt19937_64 random_;       // NOLINT(cert-msc32-c,cert-msc51-cpp): every node must reach the same verdict.
  uint64_t interpretation_ = 0;  // Selects the arbitrary functions.
};

const Expression& SkipCast(const Expression& value) {
  return value.function_name == "CAST" ? *value.arguments[0] : value;
}

}  // namespace

std::set<int> DependenceProver::FindRequiredColumns(const Expressions& values, const Rows& rows) {
  std::set<int> columns;
  for (const ExpressionPtr& value : values) {
    if (IsColumn(*value)) columns.insert(value->column_index);
  }
  for (const ExpressionPtr& value : values) {
    if (!IsConstantExpression(*value, columns))
      WitnessSearch(value, rows, remaining_step_count_).AddRequiredColumns(columns);
  }
  return columns;
}

std::set<int> DependenceProver::FindComparedColumns(const Expressions& conjuncts, const Rows& rows,
                                                    int left_column_count) {
  std::set<int> columns;
  Expressions residual = conjuncts;
  for (const ExpressionPtr& conjunct : conjuncts) {
    if (conjunct->function_name != "=" && conjunct->function_name != "IS NOT DISTINCT FROM") continue;
    const auto [left, right] =
        std::minmax(SkipCast(*conjunct->arguments[0]).column_index, SkipCast(*conjunct->arguments[1]).column_index);
    if (left < 0 || left >= left_column_count || right < left_column_count) continue;
    const std::vector<int> key = {left, right};
    columns.insert(key.begin(), key.end());
    // Flink does not replace a key by the other side's, so the equality matters only to a conjunct that reads both.
    const auto reads_key = [&](const ExpressionPtr& other) {
      return std::ranges::includes(CollectColumns(*other), key);
    };
    if (std::ranges::count_if(conjuncts, reads_key) == 1) std::erase(residual, conjunct);
  }
  if (const ExpressionPtr condition = MakeCondition(residual); !IsConstantExpression(*condition, columns))
    WitnessSearch(condition, rows, remaining_step_count_).AddRequiredColumns(columns, left_column_count);
  return columns;
}

ExpressionPtr MakeCondition(const Expressions& conjuncts) {
  const DataType type{TypeKind::kBoolean};
  return conjuncts.empty() ? MakeLiteral({true}, type) : MakeCall("IS TRUE", {CombineOperands(conjuncts, "AND")});
}

bool IsDeclaredNotNull(const Expression& value, const RelationColumns& columns) {
  return value.constraints.is_not_null || IsNotNull(value, columns) ||
         (IsColumn(value) && columns.at(value.column_index).constraints.is_not_null);
}

std::set<int> FindFixedColumns(const Expressions& facts) {
  std::set<int> columns;
  for (const ExpressionPtr& fact : facts) {
    if (fact->function_name == "IS NULL" && IsColumn(*fact->arguments[0]))
      columns.insert(fact->arguments[0]->column_index);
    for (size_t index = 0; fact->function_name == "=" && index < 2; ++index) {
      const Expression& operand = SkipCast(*fact->arguments[index]);
      if (IsColumn(operand) && IsConstantExpression(*fact->arguments[1 - index], columns))
        columns.insert(operand.column_index);
    }
  }
  return columns;
}

}  // namespace lockstep
