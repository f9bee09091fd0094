#include "connectors/jdbc/server_comparisons.h"

#include <fmt/ranges.h>
#include <re2/re2.h>

#include <algorithm>
#include <set>

#include "connectors/jdbc/copy_format.h"

namespace lockstep {
namespace {

// A table's copy stores one of these for each column, and then for each column kHasLineTerminator or kEqual.
constexpr char kEqual = '-';
constexpr char kIgnoresPadding = 'p';
constexpr char kOrdersByCollation = 'o';
constexpr char kEquatesByCollation = 'e';
constexpr char kHasRoundedValue = 'r';
constexpr char kHasOverflow = 'v';
constexpr char kHasNan = 'n';
constexpr char kEnum = 'm';
constexpr char kUuid = 'u';
constexpr char kOtherType = 't';
constexpr char kHasLineTerminator = 'l';

const std::set<std::string> kOrderOperators = {"<", "<=", ">", ">="};
const std::set<std::string> kEqualityOperators = {"=", "<>", "IN", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"};
const std::set<std::string> kNullTests = {"IS NULL", "IS NOT NULL"};

char ClassifyText(const PostgresColumn& column) {
  if (column.type_name == "bpchar") return kIgnoresPadding;
  if (!column.has_binary_equality) return kEquatesByCollation;
  if (column.type_name == "text" || column.type_name == "varchar")
    return column.has_binary_order ? kEqual : kOrdersByCollation;
  if (column.type_name == "anyenum") return kEnum;
  return column.type_name == "uuid" ? kUuid : kOtherType;
}

bool IsPredicate(const Expression& call) {
  const std::string& name = call.function_name;
  return kOrderOperators.contains(name) || kEqualityOperators.contains(name) || kNullTests.contains(name) ||
         name == "LIKE";
}

// Flink compares numbers of different types without a cast.
const Expression& SkipImplicitCast(const Expression& operand) {
  return operand.function_name == "CAST" && !operand.is_explicit_conversion ? *operand.arguments.front() : operand;
}

// Whether it compares the result of a function, which the connector does not send. Flink's simplifications can remove
// any BOOLEAN call or CASE around a comparison, so those do not count.
bool StaysInFlink(const Expression& condition) {
  return IsPredicate(condition) && std::ranges::any_of(condition.arguments, [](const ExpressionPtr& argument) {
           const Expression& operand = SkipImplicitCast(*argument);
           return operand.kind == Expression::Kind::kCall && operand.type.kind != TypeKind::kBoolean &&
                  operand.function_name != "CASE";
         });
}

// Flink can move a comparison into the branches of a CASE.
void CollectOperands(const Expression& call, std::vector<const Expression*>& operands) {
  for (const ExpressionPtr& argument : call.arguments) {
    const Expression& operand = SkipImplicitCast(*argument);
    operand.function_name == "CASE" ? CollectOperands(operand, operands) : operands.push_back(&operand);
  }
}

std::optional<std::string> FindStringLiteral(const Expression& argument) {
  const Expression& operand = SkipImplicitCast(argument);
  if (operand.kind != Expression::Kind::kLiteral || operand.type.kind != TypeKind::kString) return std::nullopt;
  return operand.literal.IsNull() ? "" : operand.literal.Get<std::string>();
}

// Whether it compares one operand with string literals that all match `pattern`.
bool ComparesWithLiterals(const Expression& predicate, const RE2& pattern) {
  return std::ranges::count_if(predicate.arguments, [&](const ExpressionPtr& argument) {
           const std::optional<std::string> text = FindStringLiteral(*argument);
           return !text || !RE2::FullMatch(*text, pattern);
         }) == 1;
}

// The functions below return an empty string if the server is known to agree with Flink's own operator, and otherwise
// what the server does.

// The connector omits an ESCAPE clause.
std::string DescribePatternDifference(const Expression& like, bool has_line_terminator) {
  const std::optional<std::string> pattern = FindStringLiteral(*like.arguments[1]);
  const std::optional<std::string> escape = like.arguments.size() > 2 ? FindStringLiteral(*like.arguments[2]) : "";
  if (!pattern || !escape ||
      (*escape != "\\" && (pattern->find('\\') != std::string::npos ||
                           (!escape->empty() && pattern->find(*escape) != std::string::npos)))) {
    return "always takes a backslash as the escape character of a pattern";
  }
  if (!has_line_terminator || pattern->find('_') == std::string::npos) return "";
  return "matches the line terminators of the column's values with '_'";
}

std::string DescribeDifference(const JdbcOptions& options, char comparison, const Expression& predicate) {
  static const RE2 kAnyText("(?s).*");
  static const RE2 kCanonicalUuid("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
  if (comparison == kHasOverflow) return "has values that the declared type cannot hold";
  if (comparison == kEqual || kNullTests.contains(predicate.function_name)) return "";
  const bool is_ordering = kOrderOperators.contains(predicate.function_name);
  const bool is_like = predicate.function_name == "LIKE";
  if (comparison == kHasRoundedValue) return "has values that the declared type rounds";
  if (comparison == kHasNan) return "orders the column's NaN above all numbers";
  if (comparison == kIgnoresPadding) return is_like ? "" : "ignores the padding of a char(n), as RTRIM does";
  if (comparison == kOrdersByCollation && !is_ordering) return "";
  if (comparison == kOrdersByCollation || comparison == kEquatesByCollation) return "applies the column's collation";
  // The server compares a column with a parameter of the type varchar as text, or not at all.
  const bool compares_text = comparison == kEnum ||
                             (!options.has_untyped_strings && ComparesWithLiterals(predicate, kAnyText)) ||
                             (comparison == kUuid && ComparesWithLiterals(predicate, kCanonicalUuid));
  return compares_text && !is_ordering ? "" : "applies the operator of the column's own type";
}

void CheckPredicate(const JdbcOptions& options, const Expression& predicate, const std::string& comparisons) {
  std::vector<const Expression*> operands;
  CollectOperands(predicate, operands);
  for (const Expression* operand : operands) {
    if (operand->kind != Expression::Kind::kColumn) continue;
    std::string difference = DescribeDifference(options, comparisons.at(operand->column_index), predicate);
    if (difference.empty() && predicate.function_name == "LIKE") {
      difference = DescribePatternDifference(
          predicate, comparisons.at(options.columns.size() + operand->column_index) == kHasLineTerminator);
    }
    if (difference.empty()) continue;
    throw JobError(
        "the condition '{}' on column '{}' of {} could select other rows than in Flink, which lets the server evaluate "
        "it, and the server {}. Move the condition into a view of the database, and read that. Or give the table the "
        "option 'filter.handling.policy' = 'never', with which both engines compare the values as they read them",
        predicate.function_name, options.columns[operand->column_index].name, options.description, difference);
  }
}

// Flink sends the clauses of a filter's conjunctive normal form. `is_monotonic` says that only AND and OR are above
// `condition`. Then an operand of an OR is in every clause that has a part of another operand.
void CheckCondition(const JdbcOptions& options, const Expression& condition, const std::string& comparisons,
                    bool is_monotonic) {
  const bool is_disjunction = condition.function_name == "OR";
  const auto stays_in_flink = [](const ExpressionPtr& argument) { return StaysInFlink(*argument); };
  if (StaysInFlink(condition)) return;
  if (is_monotonic && is_disjunction && std::ranges::any_of(condition.arguments, stays_in_flink)) return;
  if (IsPredicate(condition)) CheckPredicate(options, condition, comparisons);
  for (const ExpressionPtr& argument : condition.arguments) {
    CheckCondition(options, *argument, comparisons,
                   is_monotonic && (is_disjunction || condition.function_name == "AND"));
  }
}

}  // namespace

std::string ClassifyComparisons(PostgresConnection& connection, const JdbcOptions& options, const PostgresTable& table,
                                const std::string& scan_condition) {
  std::string comparisons(2 * table.columns.size(), kEqual);
  std::vector<size_t> tested_indexes;
  std::vector<std::string> tests;
  for (size_t index = 0; index < table.columns.size(); ++index) {
    const PostgresColumn& column = table.columns[index];
    const DataType& type = options.columns[index].type;
    if (type.kind == TypeKind::kString) {
      comparisons[index] = ClassifyText(column);
    } else if (type.kind == TypeKind::kDecimal) {
      tested_indexes.push_back(index);
      tests.push_back(
          fmt::format("CASE WHEN bool_or(abs(round({0}, {1})) >= 1e{2}) THEN '{3}' "
                      "WHEN bool_or({0} <> round({0}, {1})) THEN '{4}' END",
                      column.read_expression, type.scale, type.precision - type.scale, kHasOverflow, kHasRoundedValue));
    } else if (type.kind == TypeKind::kFloat || type.kind == TypeKind::kDouble) {
      tested_indexes.push_back(index);
      tests.push_back(fmt::format("CASE WHEN bool_or({} = 'NaN') THEN '{}' END", column.read_expression, kHasNan));
    }
  }
  if (tests.empty()) return comparisons;
  const PostgresRow results = connection.ExecuteStatement(
      fmt::format("SELECT {} FROM {} WHERE {}", fmt::join(tests, ", "), table.qualified_name, scan_condition))[0];
  for (size_t test_index = 0; test_index < tests.size(); ++test_index) {
    if (!results[test_index].empty()) comparisons[tested_indexes[test_index]] = results[test_index].front();
  }
  return comparisons;
}

void RecordLineTerminators(std::string_view line, std::string& comparisons) {
  // Those of Java's regular expressions, as COPY spells them. An escaped backslash before an 'n' is none.
  static const RE2 kTerminator(R"((?:^|[^\\])(?:\\\\)*\\[nr]|\xc2\x85|\xe2\x80[\xa8\xa9])", RE2::Latin1);
  if (!RE2::PartialMatch(std::string(line), kTerminator)) return;
  for (size_t index = comparisons.size() / 2; index < comparisons.size(); ++index) {
    const std::string field(GetCopyField(line, 0));
    line.remove_prefix(std::min(field.size() + 1, line.size()));
    if (RE2::PartialMatch(field, kTerminator)) comparisons[index] = kHasLineTerminator;
  }
}

void CheckFilters(const JdbcOptions& options, const std::vector<ExpressionPtr>& filters,
                  const std::string& comparisons) {
  if (comparisons.empty()) return;
  for (const ExpressionPtr& filter : filters) CheckCondition(options, *filter, comparisons, /*is_monotonic=*/true);
}

}  // namespace lockstep
