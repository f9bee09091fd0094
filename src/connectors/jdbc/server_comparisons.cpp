#include "connectors/jdbc/server_comparisons.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <re2/re2.h>

#include <algorithm>
#include <array>

namespace lockstep {
namespace {

// The properties of a column. These are stored with a table's copy.
constexpr char kIgnoresPadding = 'p';
constexpr char kOrdersByCollation = 'o';
constexpr char kEquatesByCollation = 'e';
constexpr char kIsEnum = 'm';
constexpr char kIsUuid = 'u';
constexpr char kIsOtherType = 't';  // A STRING of any further type than text.
constexpr char kHasLineTerminator = 'l';
constexpr char kHasBackslash = 'b';
constexpr char kHasRoundedValue = 'r';
constexpr char kHasOverflow = 'v';
constexpr char kHasNan = 'n';

const std::set<std::string> kTextTypeNames = {"bpchar", "name", "text", "varchar"};
const std::set<std::string> kOrderOperators = {"<", "<=", ">", ">="};
const std::set<std::string> kEqualityOperators = {"=", "<>", "IN", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"};
const std::set<std::string> kNullTests = {"IS NULL", "IS NOT NULL"};
const std::set<std::string> kConnectives = {"AND", "OR", "NOT", "IS TRUE", "IS NOT TRUE", "IS FALSE", "IS NOT FALSE"};

bool ContainsLineTerminator(std::string_view copy_field) {
  for (size_t index = copy_field.find('\\'); index < copy_field.size(); index = copy_field.find('\\', index + 2)) {
    if (copy_field.substr(index, 2) == "\\n" || copy_field.substr(index, 2) == "\\r") return true;
  }
  return std::ranges::any_of(std::array{"\u0085", "\u2028", "\u2029"},
                             [&](const char* text) { return copy_field.find(text) != std::string_view::npos; });
}

// Returns the digits after the point of a number or a time, without trailing zeros.
std::string_view GetFractionDigits(std::string_view text) {
  const size_t point_index = text.find('.');
  if (point_index == std::string_view::npos) return {};
  return text.substr(point_index + 1, text.find_last_not_of('0') - point_index);
}

void ClassifyDecimal(std::string_view text, const DataType& type, std::set<char>& properties) {
  const size_t scale = type.scale;
  const size_t max_integer_size = type.precision - type.scale;
  const std::string_view fraction = GetFractionDigits(text);
  std::string_view integer = text.substr(0, text.find('.'));
  integer.remove_prefix(std::min(integer.find_first_not_of("-0"), integer.size()));
  if (fraction.size() > scale) properties.insert(kHasRoundedValue);
  const bool carries = fraction.size() > scale && fraction[scale] >= '5' && fraction.find_first_not_of('9') >= scale &&
                       integer.find_first_not_of('9') == std::string_view::npos;
  if (integer.size() + (carries ? 1 : 0) > max_integer_size) properties.insert(kHasOverflow);
}

bool IsCase(const Expression& expression) { return expression.function_name == "CASE" && !expression.is_if; }

// Flink compares numbers of different types without a cast.
bool IsImplicitCast(const Expression& expression) {
  return expression.function_name == "CAST" && !expression.is_explicit_conversion;
}

// Returns the columns and literals that `operand` can become when Flink moves a predicate into the results of a CASE.
std::vector<const Expression*> ListPlainValues(const Expression& operand) {
  if (operand.kind != Expression::Kind::kCall) return {&operand};
  std::vector<const Expression*> values;
  if (!IsCase(operand) && !IsImplicitCast(operand)) return values;
  for (size_t index = 0; index < operand.arguments.size(); ++index) {
    if (index % 2 == 0 && index + 1 < operand.arguments.size()) continue;
    std::ranges::copy(ListPlainValues(*operand.arguments[index]), std::back_inserter(values));
  }
  return values;
}

const std::string* FindString(const Expression& value) {
  const bool is_string = value.kind == Expression::Kind::kLiteral && value.type.kind == TypeKind::kString;
  return is_string && !value.literal.IsNull() ? &value.literal.Get<std::string>() : nullptr;
}

// Whether `condition` compares the result of a function, which the connector does not send.
bool ComparesComputedValue(const ExpressionPtr& condition) {
  const std::string& name = condition->function_name;
  return (kOrderOperators.contains(name) || kEqualityOperators.contains(name) || name == "LIKE") &&
         std::ranges::any_of(condition->arguments, [](const ExpressionPtr& operand) {
           return operand->type.kind != TypeKind::kBoolean && !IsCase(*operand) && ListPlainValues(*operand).empty();
         });
}

// Flink simplifies a filter and converts it to conjunctive normal form before it selects the parts for the server. So
// each predicate of plain values counts as pushed, unless it is known to stay in Flink.
class FilterChecker {
 public:
  FilterChecker(const JdbcOptions& options, const std::string& properties)
      : options_(options), properties_(absl::StrSplit(properties, ',')) {}

  void CheckFilter(const Expression& filter) const {
    const bool is_disjunction = filter.function_name == "OR";
    // Such an operand is in each clause that has a part of another operand.
    if (is_disjunction && std::ranges::any_of(filter.arguments, ComparesComputedValue)) return;
    if (is_disjunction || filter.function_name == "AND") {
      for (const ExpressionPtr& argument : filter.arguments) CheckFilter(*argument);
    } else {
      CheckCondition(filter);
    }
  }

 private:
  void CheckCondition(const Expression& condition) const {
    const std::string& name = condition.function_name;
    const bool is_predicate = kOrderOperators.contains(name) || kEqualityOperators.contains(name) ||
                              kNullTests.contains(name) || name == "LIKE";
    if (!is_predicate && !kConnectives.contains(name) && !IsCase(condition) && !IsImplicitCast(condition)) return;
    for (const ExpressionPtr& argument : condition.arguments) CheckCondition(*argument);
    if (!is_predicate) return;
    // A test for NULL has no second operand, and the third of LIKE is its escape.
    const size_t begin_index = kNullTests.contains(name) ? 0 : 1;
    const size_t end_index = name == "LIKE" ? 2 : condition.arguments.size();
    for (const Expression* left : ListPlainValues(*condition.arguments[0])) {
      for (size_t index = begin_index; index < end_index; ++index) {
        for (const Expression* right : ListPlainValues(*condition.arguments[index])) {
          CheckOperand(condition, *left, *right, /*is_right=*/false);
          CheckOperand(condition, *right, *left, /*is_right=*/true);
        }
      }
    }
  }

  bool HasProperty(const Expression& value, char property) const {
    return value.kind == Expression::Kind::kColumn && absl::StrContains(properties_.at(value.column_index), property);
  }

  void CheckOperand(const Expression& predicate, const Expression& operand, const Expression& other,
                    bool is_right) const {
    if (operand.kind != Expression::Kind::kColumn) return;
    std::string_view difference = DescribeColumnDifference(predicate.function_name, operand, other);
    if (difference.empty() && predicate.function_name == "LIKE") {
      difference = DescribePatternDifference(predicate, is_right ? other : operand, is_right ? operand : other);
    }
    if (difference.empty()) return;
    throw JobError(
        "the condition '{}' on column '{}' of {} could select other rows than in Flink, which lets the server evaluate "
        "it, and the server {}. Move the condition into a view of the database, and read that. Or give the table the "
        "option 'filter.handling.policy' = 'never', with which both engines compare the values as they read them",
        predicate.function_name, options_.columns[operand.column_index].name, options_.description, difference);
  }

  // Returns the cause, or an empty string if the server agrees with Flink's own operator.
  std::string_view DescribeColumnDifference(const std::string& name, const Expression& column,
                                            const Expression& other) const {
    if (HasProperty(column, kHasOverflow)) return "has values that the declared type cannot hold";
    if (kNullTests.contains(name)) return "";
    if (HasProperty(column, kHasRoundedValue)) return "has values that the declared type rounds";
    if (HasProperty(column, kHasNan)) return "orders the column's NaN above all numbers";
    if (HasProperty(column, kIgnoresPadding) && name != "LIKE")
      return "ignores the padding of a char(n), as RTRIM does";
    const bool is_ordering = kOrderOperators.contains(name);
    if (HasProperty(column, kEquatesByCollation) || (HasProperty(column, kOrdersByCollation) && is_ordering))
      return "applies the column's collation";
    // With a varchar parameter, the server compares any other type as text, or rejects Flink's statement.
    if (other.kind == Expression::Kind::kLiteral && !options_.has_untyped_strings) return "";
    static const RE2 kCanonicalUuid("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
    const std::string* text = FindString(other);
    if (HasProperty(column, kIsOtherType) || (HasProperty(column, kIsEnum) && is_ordering) ||
        (HasProperty(column, kIsUuid) && text != nullptr && !RE2::FullMatch(*text, kCanonicalUuid))) {
      return "compares values of the column's type instead of their text";
    }
    return "";
  }

  std::string_view DescribePatternDifference(const Expression& like, const Expression& value,
                                             const Expression& pattern) const {
    if (HasProperty(pattern, kIgnoresPadding)) return "removes the padding of a char(n) pattern, as RTRIM does";
    if (HasProperty(pattern, kHasBackslash)) return "accepts any character after a backslash in the column's patterns";
    const std::string* text = FindString(pattern);
    const auto may_contain = [&](const std::string& part) { return text == nullptr || absl::StrContains(*text, part); };
    if (text != nullptr && text->empty()) return "matches only an empty string with an empty pattern";
    // Flink does not send an ESCAPE clause.
    const std::string* escape = FindString(*like.arguments.at(2));
    if (escape == nullptr || (*escape != "\\" && (may_contain("\\") || (!escape->empty() && may_contain(*escape)))))
      return "takes the backslash as the pattern's escape, and no other character";
    if (HasProperty(value, kHasLineTerminator) && may_contain("_"))
      return "matches the line terminators in the column's values with '_'";
    return "";
  }

  const JdbcOptions& options_;
  const std::vector<std::string> properties_;  // By column.
};

}  // namespace

ComparisonClassifier::ComparisonClassifier(const Schema& columns, const PostgresTable& table)
    : columns_(columns), properties_(columns.size()) {
  for (size_t index = 0; index < columns.size(); ++index) {
    if (columns[index].type.kind != TypeKind::kString) continue;
    const PostgresColumn& column = table.columns.at(index);
    std::set<char>& properties = properties_[index];
    if (!column.has_binary_order) properties.insert(kOrdersByCollation);
    if (!column.has_binary_equality) properties.insert(kEquatesByCollation);
    if (column.type_name == "bpchar") properties.insert(kIgnoresPadding);
    if (column.type_name == "anyenum") {
      properties.insert(kIsEnum);
    } else if (!kTextTypeNames.contains(column.type_name)) {
      properties.insert(column.type_name == "uuid" ? kIsUuid : kIsOtherType);
    }
  }
}

void ComparisonClassifier::AddLine(std::string_view line) {
  for (size_t index = 0; index < columns_.size(); ++index) {
    LOCKSTEP_CHECK(!line.empty(), "a row has {} of {} columns", index, columns_.size());
    const std::string_view field = line.substr(0, std::min(line.find('\t'), line.size() - 1));
    line.remove_prefix(field.size() + 1);
    if (field == "\\N") continue;
    const DataType& type = columns_[index].type;
    std::set<char>& properties = properties_[index];
    if (type.kind == TypeKind::kString && ContainsLineTerminator(field)) properties.insert(kHasLineTerminator);
    if (type.kind == TypeKind::kString && field.find(R"(\\)") != std::string_view::npos)
      properties.insert(kHasBackslash);
    if (type.kind == TypeKind::kDecimal) ClassifyDecimal(field, type, properties);
    if (type.kind == TypeKind::kTime && !GetFractionDigits(field).empty()) properties.insert(kHasRoundedValue);
    if (type.IsFloatingPoint() && field == "NaN") properties.insert(kHasNan);
  }
}

std::string ComparisonClassifier::FormatProperties() const {
  std::string text;
  for (const std::set<char>& properties : properties_) text.append(properties.begin(), properties.end()) += ',';
  return text;
}

void CheckFilters(const JdbcOptions& options, const std::vector<ExpressionPtr>& filters,
                  const std::string& properties) {
  if (properties.empty()) return;
  const FilterChecker checker(options, properties);
  for (const ExpressionPtr& filter : filters) checker.CheckFilter(*filter);
}

}  // namespace lockstep
