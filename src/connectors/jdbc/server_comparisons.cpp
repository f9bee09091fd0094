#include "connectors/jdbc/server_comparisons.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

namespace lockstep {
namespace {

// These are stored with a table's copy.
constexpr char kEqual = '-';
constexpr char kIgnoresPadding = 'p';
constexpr char kOrdersByCollation = 'o';
constexpr char kEquatesByCollation = 'e';
constexpr char kHasRoundedValue = 'r';
constexpr char kHasNan = 'n';

const std::set<std::string> kOrderOperators = {"<", "<=", ">", ">="};
const std::set<std::string> kEqualityOperators = {"=", "<>", "IN"};
const std::set<std::string> kOtherPushedCalls = {"AND", "OR", "NOT", "LIKE", "IS NULL", "IS NOT NULL"};

// Flink compares numbers of different types without a cast.
const Expression& SkipImplicitCast(const Expression& operand) {
  return operand.function_name == "CAST" && !operand.is_explicit_conversion ? *operand.arguments.front() : operand;
}

bool MayBePushed(const Expression& expression) {
  const Expression& call = SkipImplicitCast(expression);
  const std::string& name = call.function_name;
  return call.kind != Expression::Kind::kCall ||
         ((kOrderOperators.contains(name) || kEqualityOperators.contains(name) || kOtherPushedCalls.contains(name)) &&
          std::ranges::all_of(call.arguments, [](const ExpressionPtr& argument) { return MayBePushed(*argument); }));
}

// Returns the cause and a rewrite, or an empty string if the server agrees with Flink's own operator.
std::string DescribeDifference(char comparison, const std::string& function_name) {
  const bool is_ordering = kOrderOperators.contains(function_name);
  const bool is_comparison = is_ordering || kEqualityOperators.contains(function_name);
  if (comparison == kIgnoresPadding && is_comparison) return "ignores the padding of a char(n), as RTRIM does";
  if ((comparison == kOrdersByCollation && is_ordering) || (comparison == kEquatesByCollation && is_comparison))
    return "applies the column's collation";
  if (comparison == kHasNan && is_comparison) return "orders the column's NaN above all numbers";
  if (comparison == kHasRoundedValue && (is_comparison || function_name.ends_with("NULL")))
    return "has values that the declared type rounds or cannot hold";
  return "";
}

void CheckPushedCondition(const JdbcOptions& options, const Expression& condition, const std::string& comparisons) {
  for (const ExpressionPtr& argument : condition.arguments) {
    const Expression& operand = SkipImplicitCast(*argument);
    CheckPushedCondition(options, operand, comparisons);
    if (operand.kind != Expression::Kind::kColumn) continue;
    const std::string difference = DescribeDifference(comparisons.at(operand.column_index), condition.function_name);
    if (difference.empty()) continue;
    throw JobError(
        "the condition '{}' on column '{}' of {} could select other rows than in Flink, which lets the server evaluate "
        "it, and the server {}. Move the condition into a view of the database, and read that. Or give the table the "
        "option 'filter.handling.policy' = 'never', with which both engines compare the values as they read them",
        condition.function_name, options.columns[operand.column_index].name, options.description, difference);
  }
}

}  // namespace

std::string ClassifyComparisons(PostgresConnection& connection, const JdbcOptions& options, const PostgresTable& table,
                                const std::string& scan_condition) {
  std::string comparisons(table.columns.size(), kEqual);
  std::vector<size_t> tested_indexes;
  std::vector<std::string> tests;
  for (size_t index = 0; index < table.columns.size(); ++index) {
    const PostgresColumn& column = table.columns[index];
    const DataType& type = options.columns[index].type;
    if (type.kind == TypeKind::kString) {
      if (!column.has_binary_order) comparisons[index] = kOrdersByCollation;
      if (!column.has_binary_equality) comparisons[index] = kEquatesByCollation;
      if (column.type_name == "bpchar") comparisons[index] = kIgnoresPadding;
    } else if (type.kind == TypeKind::kDecimal) {
      tested_indexes.push_back(index);
      tests.push_back(fmt::format("bool_or({0} <> round({0}, {1}) OR abs({0}) >= 1e{2})", column.read_expression,
                                  type.scale, type.precision - type.scale));
    } else if (type.kind == TypeKind::kFloat || type.kind == TypeKind::kDouble) {
      tested_indexes.push_back(index);
      tests.push_back(fmt::format("bool_or({} = 'NaN')", column.read_expression));
    }
  }
  if (tests.empty()) return comparisons;
  const PostgresRow results = connection.ExecuteStatement(
      fmt::format("SELECT {} FROM {} WHERE {}", fmt::join(tests, ", "), table.qualified_name, scan_condition))[0];
  for (size_t test_index = 0; test_index < tests.size(); ++test_index) {
    const size_t index = tested_indexes[test_index];
    if (results[test_index] != "t") continue;
    comparisons[index] = options.columns[index].type.kind == TypeKind::kDecimal ? kHasRoundedValue : kHasNan;
  }
  return comparisons;
}

void CheckFilters(const JdbcOptions& options, const std::vector<ExpressionPtr>& filters,
                  const std::string& comparisons) {
  if (comparisons.empty()) return;
  for (const ExpressionPtr& filter : filters) {
    if (filter->function_name == "AND") {
      CheckFilters(options, filter->arguments, comparisons);
    } else if (MayBePushed(*filter)) {
      CheckPushedCondition(options, *filter, comparisons);
    }
  }
}

}  // namespace lockstep
