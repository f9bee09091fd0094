#include <algorithm>
#include <set>

#include "plan/surrogate_marker.h"
#include "sql/planner/calc.h"
#include "sql/planner/marked_columns.h"
#include "sql/planner/rewrites.h"

// Flink holds a string from JSON as a Java object, with any unpaired surrogate, until it is serialized or a function
// computes on its bytes. So the scan outputs a second, marked column for the expressions that only copy the string.
namespace lockstep {
namespace {

bool IsCopiedArgument(const Expression& call, size_t index) {
  static const std::set<std::string_view> kCopiesAll = {"CASE", "COALESCE", "IFNULL", "ROW", "||", "GREATEST", "LEAST"};
  static const std::set<std::string_view> kCopiesFirst = {
      "FIELD",        "ITEM", "$ENFORCE_NOT_NULL", "$SKIP_NULL_ROWS", "LOWER",   "UPPER",       "INITCAP",
      "LPAD",         "RPAD", "OVERLAY",           "REPEAT",          "REPLACE", "SPLIT_INDEX", "TRANSLATE",
      "$CAST_VARCHAR"};
  return kCopiesAll.contains(call.function_name) || (index == 0 && kCopiesFirst.contains(call.function_name));
}

// Flink's function keeps a surrogate of its first argument, but Lockstep's reads only valid UTF-8.
bool LosesSurrogates(const Expression& call) {
  static const std::set<std::string_view> kNames = {"JSON_VALUE",     "PARSE_URL",     "REGEXP_EXTRACT",
                                                    "REGEXP_REPLACE", "REGEXP_SUBSTR", "URL_DECODE"};
  return kNames.contains(call.function_name);
}

// An ExpressionMarker that follows only copies.
ExpressionPtr ReferToMarkedColumns(const ExpressionPtr& expression, size_t column_count,
                                   std::vector<int>& marked_columns) {
  if (!ContainsString(expression->type)) return expression;
  if (LosesSurrogates(*expression)) {
    return MakeCall("$REQUIRE_NO_SURROGATE",
                    {expression, ReferToMarkedColumns(expression->arguments[0], column_count, marked_columns)});
  }
  Expression result = *expression;
  if (IsColumn(result))
    result.column_index = FindOrAppendMarkedColumn(result.column_index, column_count, marked_columns);
  for (size_t index = 0; index < result.arguments.size(); ++index) {
    if (!IsCopiedArgument(result, index)) continue;
    result.arguments[index] = ReferToMarkedColumns(result.arguments[index], column_count, marked_columns);
  }
  return std::make_shared<Expression>(std::move(result));
}

// The saved fingerprint of a query covers no marks below an UNNEST of rows.
ExpressionPtr MarkIdentityColumns(const ExpressionPtr& expression, size_t column_count,
                                  std::vector<int>& marked_columns) {
  return expression->function_name == "$SKIP_NULL_ROWS"
             ? expression
             : ReferToMarkedColumns(expression, column_count, marked_columns);
}

using CallPredicate = bool (*)(const Expression& call, const LogicalNode& input);

// Whether marking `value`, an expression over `input`, would reach a call that satisfies `predicate`.
bool ReachesCall(const Expression& value, const LogicalNode& input, CallPredicate predicate) {
  if (!ContainsString(value.type)) return false;
  if (IsColumn(value) && !input.inputs.empty()) {
    const auto* calc = std::get_if<CalcNode>(&input.operation);
    return ReachesCall(calc != nullptr ? *calc->projections.at(value.column_index) : value, *input.inputs[0],
                       predicate);
  }
  for (size_t index = 0; index < value.arguments.size(); ++index) {
    if (IsCopiedArgument(value, index) && ReachesCall(*value.arguments[index], input, predicate)) return true;
  }
  return predicate(value, input);
}

bool MayLoseSurrogates(const Expression& value, const LogicalNode& input) {
  return ReachesCall(value, input, [](const Expression& call, const LogicalNode&) { return LosesSurrogates(call); });
}

// Whether `value`, an expression over `input`, is an unchanged part of the decoded record.
bool IsDecodedField(const Expression& value, const LogicalNode& input) {
  if (value.function_name == "FIELD") return IsDecodedField(*value.arguments[0], input);
  if (!IsColumn(value) || input.inputs.empty()) return IsColumn(value);
  const auto* calc = std::get_if<CalcNode>(&input.operation);
  return IsDecodedField(calc != nullptr ? *calc->projections.at(value.column_index) : value, *input.inputs[0]);
}

// Whether `call` is an equality of strings that would take a surrogate for a '?'. A computed column can lose its marks,
// and would then differ from an identical field.
bool ConfusesSurrogates(const Expression& call, const LogicalNode& input) {
  const auto is_field = [&](const ExpressionPtr& operand) { return IsDecodedField(*operand, input); };
  if (!IsEquality(call) || call.arguments[0]->type.kind != TypeKind::kString) return false;
  Expressions variables = call.arguments;
  const size_t literal_count =
      std::erase_if(variables, [](const ExpressionPtr& operand) { return IsLiteral(*operand); });
  if (literal_count > 0 && std::ranges::none_of(call.arguments, HasQuestionMark)) return false;
  return variables.size() == 1 ? !MayLoseSurrogates(*variables[0], input) : std::ranges::all_of(variables, is_field);
}

// Marks the operands of each call that satisfies `kNeedsMarks`. See ReferToMarkedColumns.
template <CallPredicate kNeedsMarks>
ExpressionPtr MarkOperands(const ExpressionPtr& expression, const LogicalNode& input,
                           std::vector<int>& marked_columns) {
  auto copy = std::make_shared<Expression>(*expression);
  const bool needs_marks = kNeedsMarks(*expression, input);
  for (ExpressionPtr& argument : copy->arguments) {
    argument = needs_marks ? ReferToMarkedColumns(argument, input.schema.size(), marked_columns)
                           : MarkOperands<kNeedsMarks>(argument, input, marked_columns);
  }
  return copy;
}

// Whether `value`, an expression over `input`, copies a marked column.
bool CopiesMarkedColumn(const Expression& value, const LogicalNode& input) {
  if (!ContainsString(value.type)) return false;
  if (IsColumn(value)) {
    if (value.column_index >= std::ssize(input.schema)) return true;  // AppendMarkedColumns has yet to add it.
    if (const auto* scan = std::get_if<ScanNode>(&input.operation))
      return scan->fields.at(value.column_index).back() == kSurrogateMarker;
    const auto* calc = std::get_if<CalcNode>(&input.operation);
    return CopiesMarkedColumn(calc != nullptr ? *calc->projections.at(value.column_index) : value, *input.inputs[0]);
  }
  for (size_t index = 0; index < value.arguments.size(); ++index) {
    if (IsCopiedArgument(value, index) && CopiesMarkedColumn(*value.arguments[index], input)) return true;
  }
  return false;
}

// Whether `call` searches for its other strings in the first, or inserts them.
bool TakesStringArguments(const Expression& call) {
  static const std::set<std::string_view> kNames = {"LPAD", "OVERLAY", "REPLACE", "RPAD", "SPLIT_INDEX", "TRANSLATE"};
  return kNames.contains(call.function_name);
}

// Returns the length to which `value` casts a string, or an unbounded one if it is no such cast.
DeclaredLength GetCastLength(const Expression& value) {
  return value.function_name == "LEFT" ? value.arguments[1]->constraints.length : DeclaredLength{};
}

// Marks each string that a function searches for or inserts in a marked string. See ReferToMarkedColumns.
ExpressionPtr MarkStringArguments(const ExpressionPtr& expression, const LogicalNode& input,
                                  std::vector<int>& marked_columns) {
  const Expressions& arguments = expression->arguments;
  auto copy = std::make_shared<Expression>(*expression);
  const bool needs_marks = TakesStringArguments(*expression) && CopiesMarkedColumn(*arguments[0], input);
  for (size_t index = 1; needs_marks && index < arguments.size(); ++index) {
    if (MayLoseSurrogates(*arguments[index], input)) continue;
    copy->arguments[index] = ReferToMarkedColumns(copy->arguments[index], input.schema.size(), marked_columns);
  }
  // The inner calls come last, because the loop above can mark their first argument.
  for (ExpressionPtr& argument : copy->arguments) argument = MarkStringArguments(argument, input, marked_columns);
  return copy;
}

// Whether `call` returns a string that cannot be marked, searches for one, or inserts one.
bool UsesUnmarkedString(const Expression& call, const LogicalNode& input) {
  for (size_t index = 1; TakesStringArguments(call) && index < call.arguments.size(); ++index) {
    if (ReachesCall(*call.arguments[index], input, UsesUnmarkedString)) return true;
  }
  return LosesSurrogates(call) || GetCastLength(call).is_fixed;
}

// Replaces each LEFT that represents a cast to VARCHAR(n) with the call that can copy a marked string.
ExpressionPtr ReplaceVarcharCasts(const ExpressionPtr& expression, const LogicalNode& input,
                                  std::vector<int>& marked_columns) {
  // A marked text would not match an unmarked search string.
  if (TakesStringArguments(*expression) && ReachesCall(*expression, input, UsesUnmarkedString)) return expression;
  auto copy = std::make_shared<Expression>(*expression);
  for (ExpressionPtr& argument : copy->arguments) argument = ReplaceVarcharCasts(argument, input, marked_columns);
  const DeclaredLength length = GetCastLength(*copy);
  if (length == DeclaredLength{} || length.is_fixed || ReachesCall(*copy->arguments[0], input, UsesUnmarkedString))
    return copy;
  copy->function_name = "$CAST_VARCHAR";
  copy->kernel = MakeCall(copy->function_name, {MakeColumnReference(0, copy->type), copy->arguments[1]})->kernel;
  return copy;
}

// Applies `mark_columns` to the expressions of each Calc of a query without an exchange.
LogicalNodePtr MarkCalcExpressions(const LogicalNodePtr& root, decltype(&MarkStringArguments) mark_columns) {
  if (root->inputs.empty() || !ReadsJsonObjects(*root)) return root;
  auto node = std::make_shared<LogicalNode>(*root);
  std::vector<int> marked_columns;
  if (auto* calc = std::get_if<CalcNode>(&node->operation)) {
    const LogicalNode& input = *root->inputs[0];
    if (calc->filter) calc->filter = mark_columns(calc->filter, input, marked_columns);
    for (ExpressionPtr& projection : calc->projections) projection = mark_columns(projection, input, marked_columns);
  }
  // The input comes last, because its new marked columns can have calls too.
  node->inputs[0] =
      MarkCalcExpressions(AppendMarkedColumns(node->inputs[0], marked_columns, ReferToMarkedColumns), mark_columns);
  MergeColumnOrder(*root->inputs[0], *node);
  return node;
}

}  // namespace

LogicalNodePtr KeepCastSurrogates(const LogicalNodePtr& root) { return MarkCalcExpressions(root, ReplaceVarcharCasts); }

LogicalNodePtr KeepComparedSurrogates(const LogicalNodePtr& root) {
  return MarkCalcExpressions(MarkCalcExpressions(root, MarkOperands<ConfusesSurrogates>), MarkStringArguments);
}

LogicalNodePtr KeepCopiedSurrogates(const LogicalNodePtr& root, const TableDefinition& sink, bool is_identity) {
  if (!ReadsJsonObjects(*root) || !UsesOnlyJson(sink) ||
      std::ranges::none_of(sink.physical_columns, ContainsString, &Field::type)) {
    return root;
  }
  const CalcView calc = ViewAsCalc(root);
  return MarkProjections({CalcNode{calc.filter, calc.projections}, {calc.input}, root->schema, root->location}, 0,
                         sink.physical_columns.size(), is_identity ? MarkIdentityColumns : ReferToMarkedColumns);
}

}  // namespace lockstep
