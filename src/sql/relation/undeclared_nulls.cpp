#include "sql/relation/undeclared_nulls.h"

#include <algorithm>
#include <set>

#include "expression/constant_conditions.h"
#include "sql/relation/condition_normalization.h"
#include "sql/relation/expression_rewrite.h"

namespace lockstep {
namespace {

using enum UndeclaredNull::Cause;

bool IsNonNegative(const ExpressionPtr& number) {
  if (const auto* constant = std::get_if<int64_t>(&number->literal.data)) return *constant >= 0;
  const std::string& name = number->function_name;
  if (name == "GREATEST") return std::ranges::any_of(number->arguments, IsNonNegative);
  if (name == "LEAST" || name == "+") return std::ranges::all_of(number->arguments, IsNonNegative);
  return name == "CHAR_LENGTH" || name == "CHARACTER_LENGTH" || name == "CARDINALITY";
}

// Whether the ITEM call `lookup` finds an element in every row.
bool AlwaysFindsElement(const Expression& lookup) {
  if (IsLiteral(lookup)) return false;
  const Expression& container = *lookup.arguments[0];
  const Expression& selector = *lookup.arguments[1];
  if (!IsLiteral(selector) || selector.literal.IsNull()) return false;
  if (container.function_name == "ARRAY") return selector.literal.Get<int64_t>() <= std::ssize(container.arguments);
  if (container.function_name == "$DECODE_ARRAY") {
    return selector.literal.Get<int64_t>() == 1 && container.undeclared_null.cause == kNone;
  }
  for (size_t index = 0; container.function_name == "MAP" && index < container.arguments.size(); index += 2) {
    if (ToString(*container.arguments[index]) == ToString(selector)) return true;
  }
  return false;
}

std::string DescribeMissingElement(const Expression& lookup) {
  return fmt::format(
      "the elements are NOT NULL, so Flink takes a missing one for a placeholder such as -1 or '' instead of NULL; "
      "write CAST(collection AS {})[...]",
      IsLiteral(lookup) ? "type" : lookup.arguments[0]->type.ToString());
}

void RefuseValue(const Expression& value) {
  const SqlLocation location = value.undeclared_null.location;
  switch (value.undeclared_null.cause) {
    case kNone:
      return;
    case kMissingElement:
      if (AlwaysFindsElement(value)) return;
      throw PlanError(location, "{}", DescribeMissingElement(value));
    case kNullRow:
      if (IsLiteral(value)) return;
      throw PlanError(
          location,
          "the field is NOT NULL, so Flink's COALESCE and tests for NULL overlook that its ROW can be NULL; "
          "declare the field nullable, or write CAST(row AS {}).{}",
          value.arguments[0]->type.ToString(), value.arguments[1]->literal.Get<std::string>());
    case kPaddedRow:
      RefusePaddedNullTest(location);
    case kInvalidPadding:
      throw PlanError(location,
                      "the arguments of {0} are NOT NULL, so Flink takes its result for a negative length or an empty "
                      "padding for '' instead of NULL; write {0}(TRY_CAST(text AS STRING), length, padding)",
                      value.function_name);
    case kEmptyAggregate:
      throw PlanError(location,
                      "the argument of ARRAY_AGG is NOT NULL, so Flink overlooks that the result is NULL if its FILTER "
                      "rejects every row; write ARRAY_AGG(TRY_CAST(argument AS {}))",
                      value.type.fields[0].type.ToString());
  }
}

// Whether `call` overlooks a NULL with `cause` in its argument at `index`.
bool OverlooksNull(const Expression& call, size_t index, UndeclaredNull::Cause cause) {
  const std::string& name = call.function_name;
  switch (cause) {
    case kNone:
      return false;
    case kMissingElement:
      return TestsNull(call) || name == "$ENCODE_ELEMENT";
    case kNullRow:
      return TestsNull(call) || (name == "COALESCE" && index == 0);
    case kPaddedRow:
      return TestsNull(call);
    case kInvalidPadding:
      return !name.ends_with(" NULL") && name != "IFNULL" && name != "CONCAT_WS";
    case kEmptyAggregate:
      return name != "CAST" && name != "$FIT_LENGTHS";
  }
  return false;
}

// Flink moves a test for NULL of `value` into the operands of arithmetic and into the results of a CASE. Refuses a
// lookup that it reaches through a CASE.
void RefuseLookupsInTestedCase(const Expression& value, bool is_in_case) {
  static const std::set<std::string_view> kStrictCalls = {"+", "-", "*", "/", "NEGATE", "CAST"};
  if (is_in_case && value.undeclared_null.cause == kMissingElement) RefuseValue(value);
  if (IsCase(value)) {
    for (const ExpressionPtr& result : FindReachableBranches(value).results)
      RefuseLookupsInTestedCase(*result, /*is_in_case=*/true);
  } else if (kStrictCalls.contains(value.function_name)) {
    for (const ExpressionPtr& argument : value.arguments) RefuseLookupsInTestedCase(*argument, is_in_case);
  }
}

// Returns the lookup that `expression` is to Flink, if a missing element has a placeholder, or nullptr.
ExpressionPtr FindUncastLookup(const ExpressionPtr& expression) {
  const ExpressionPtr value = SkipIdentityCalls(expression);
  const bool is_cast = value->constraints.GetCastSourceLength() != value->constraints.length;
  return value->undeclared_null.cause == kMissingElement && HasPlaceholder(value->type) && !is_cast ? value : nullptr;
}

// `cast_columns` is nullptr unless the rows of `node` go to the sink.
void RefuseInNode(const LogicalNode& node, const std::set<int>* cast_columns) {
  for (const LogicalNodePtr& input : node.inputs) {
    RefuseInNode(*input, std::holds_alternative<UnionNode>(node.operation) ? cast_columns : nullptr);
  }
  for (const ExpressionPtr& expression : ListNodeExpressions(node)) RefuseUndeclaredNullArguments(*expression);
  const auto* calc = std::get_if<CalcNode>(&node.operation);
  for (int column = 0; calc != nullptr && column < std::ssize(calc->projections); ++column) {
    const ExpressionPtr& output = calc->projections[column];
    if (cast_columns == nullptr || !cast_columns->contains(column)) RefuseStoredLookup(output);
    if (cast_columns == nullptr && output->undeclared_null.cause == kInvalidPadding) RefuseValue(*output);
  }
}

}  // namespace

bool HasPlaceholder(const DataType& type) {
  return !type.IsNested() && !type.IsTimestamp() && type.kind != TypeKind::kDecimal && type.kind != TypeKind::kBytes;
}

bool TestsNull(const Expression& call) {
  return call.function_name.ends_with(" NULL") || call.function_name.ends_with(" DISTINCT FROM");
}

void RefusePaddedNullTest(SqlLocation location) {
  throw PlanError(
      location,
      "a column of LEFT JOIN UNNEST is NOT NULL, so Flink's test for NULL overlooks a row without elements; "
      "cast the collection to a type with nullable elements, or apply COALESCE to the column");
}

UndeclaredNull::Cause FindUndeclaredNullCause(const std::string& function_name, const Expressions& arguments) {
  if (function_name == "LPAD" || function_name == "RPAD") {
    const auto* padding = std::get_if<std::string>(&arguments[2]->literal.data);
    const bool is_valid = IsNonNegative(arguments[1]) && padding != nullptr && !padding->empty();
    const auto is_not_null = [](const ExpressionPtr& argument) { return argument->constraints.is_not_null; };
    return !is_valid && std::ranges::all_of(arguments, is_not_null) ? kInvalidPadding : kNone;
  }
  if (function_name != "ITEM" && function_name != "FIELD") return kNone;
  const Expression& container = *arguments[0];
  if (!FindElementConstraints(container, *arguments[1]).is_not_null ||
      (container.type.kind == TypeKind::kRow && container.constraints.is_not_null)) {
    return kNone;
  }
  return function_name == "ITEM" ? kMissingElement : kNullRow;
}

ExpressionPtr FindLookupArgument(const Expression& call, const ExpressionPtr& argument) {
  static const std::set<std::string_view> kCastsArguments = {"=", "<>", "CASE", "COALESCE"};
  if (call.function_name == "=" || call.function_name == "<>") {  // Lockstep compares integers without a cast.
    const DataType& left = call.arguments[0]->type;
    const DataType& right = call.arguments[1]->type;
    if (left.IsInteger() && right.IsInteger() && FindCommonType(left, right) != argument->type) return nullptr;
  }
  const bool omits_cast = argument->function_name == "CAST" && !argument->is_conversion_call &&
                          (call.is_if || !kCastsArguments.contains(call.function_name));
  return FindUncastLookup(omits_cast ? argument->arguments[0] : argument);
}

void RefuseReducedLookups(const Expression& call) {
  for (const ExpressionPtr& argument : call.arguments) {
    const ExpressionPtr lookup = FindLookupArgument(call, argument);
    if (lookup && (argument->undeclared_null.is_reduced || (IsLiteral(*lookup) && !ReadsOnlyColumns(call, 0, 0))))
      RefuseValue(*lookup);
  }
}

void RefuseUndeclaredNullArguments(const Expression& call) {
  RefuseReducedLookups(call);
  if (call.function_name == "IS NULL" || call.function_name == "IS NOT NULL")
    RefuseLookupsInTestedCase(*call.arguments[0], /*is_in_case=*/false);
  for (size_t index = 0; index < call.arguments.size(); ++index) {
    const Expression* value = call.arguments[index].get();
    while (TestsNull(call) && value->function_name == "CAST") value = value->arguments[0].get();
    if (OverlooksNull(call, index, value->undeclared_null.cause)) RefuseValue(*value);
    RefuseUndeclaredNullArguments(*call.arguments[index]);
  }
}

void RefuseStoredLookup(const ExpressionPtr& output) {
  if (const ExpressionPtr lookup = FindUncastLookup(output)) RefuseValue(*lookup);
}

std::optional<Refusal> FindStoredLookupRefusal(const ExpressionPtr& output) {
  const ExpressionPtr lookup = FindUncastLookup(output);
  if (lookup == nullptr || AlwaysFindsElement(*lookup)) return std::nullopt;
  return Refusal{lookup->undeclared_null.location, DescribeMissingElement(*lookup)};
}

void RefuseUndeclaredNulls(const LogicalNode& root, const std::set<int>& cast_columns) {
  RefuseInNode(root, &cast_columns);
}

}  // namespace lockstep
