#include <algorithm>
#include <set>

#include "plan/surrogate_marker.h"
#include "sql/planner/calc.h"
#include "sql/planner/rewrites.h"
#include "sql/relation/predicate_simplification.h"

// Flink holds a string from JSON as a Java object, with any unpaired surrogate, until it is serialized or a function
// computes on its bytes. So the scan outputs a second, marked column for the expressions that only copy the string.
namespace lockstep {
namespace {

bool UsesOnlyJson(const TableDefinition& table) {
  const auto is_other_format = [](const auto& option) {
    return (option.first == "format" || option.first == "key.format" || option.first == "value.format") &&
           option.second.value != "json";
  };
  return (table.options.contains("format") || table.options.contains("value.format")) &&
         std::ranges::none_of(table.options, is_other_format);
}

bool ContainsString(const DataType& type) {
  return type.kind == TypeKind::kString || std::ranges::any_of(type.fields, ContainsString, &Field::type);
}

bool IsCopiedArgument(const Expression& call, size_t index) {
  static const std::set<std::string_view> kCopiesAll = {"CASE", "COALESCE", "IFNULL", "ROW", "||", "GREATEST", "LEAST"};
  static const std::set<std::string_view> kCopiesFirst = {
      "FIELD",   "ITEM",   "$ENFORCE_NOT_NULL", "LOWER",       "UPPER",     "INITCAP",      "LPAD", "RPAD",
      "OVERLAY", "REPEAT", "REPLACE",           "SPLIT_INDEX", "TRANSLATE", "$CAST_VARCHAR"};
  return kCopiesAll.contains(call.function_name) || (index == 0 && kCopiesFirst.contains(call.function_name));
}

// Flink's function keeps a surrogate of its first argument, but Lockstep's reads only valid UTF-8.
bool LosesSurrogates(const Expression& call) {
  static const std::set<std::string_view> kNames = {"JSON_VALUE",     "PARSE_URL",     "REGEXP_EXTRACT",
                                                    "REGEXP_REPLACE", "REGEXP_SUBSTR", "URL_DECODE"};
  return kNames.contains(call.function_name);
}

// Makes the copied columns refer to an input whose marked columns follow its `column_count` own ones, in the order of
// `marked_columns`, to which it appends.
ExpressionPtr ReferToMarkedColumns(const ExpressionPtr& expression, size_t column_count,
                                   std::vector<int>& marked_columns) {
  if (!ContainsString(expression->type)) return expression;
  if (LosesSurrogates(*expression)) {
    return MakeCall("$REQUIRE_NO_SURROGATE",
                    {expression, ReferToMarkedColumns(expression->arguments[0], column_count, marked_columns)});
  }
  Expression result = *expression;
  if (IsColumn(result)) {
    const size_t index = std::ranges::find(marked_columns, result.column_index) - marked_columns.begin();
    if (index == marked_columns.size()) marked_columns.push_back(result.column_index);
    result.column_index = static_cast<int>(column_count + index);
  }
  for (size_t index = 0; index < result.arguments.size(); ++index) {
    if (!IsCopiedArgument(result, index)) continue;
    result.arguments[index] = ReferToMarkedColumns(result.arguments[index], column_count, marked_columns);
  }
  return std::make_shared<Expression>(std::move(result));
}

LogicalNodePtr AppendMarkedColumns(const LogicalNodePtr& node, const std::vector<int>& columns);

// Rewrites the projections of `node`, a Calc, from `begin` up to `end`.
LogicalNodePtr MarkProjections(LogicalNode node, size_t begin, size_t end) {
  auto& calc = std::get<CalcNode>(node.operation);
  std::vector<int> marked_columns;
  for (ExpressionPtr& projection : std::span(calc.projections).subspan(begin, end - begin)) {
    projection = ReferToMarkedColumns(projection, node.inputs[0]->schema.size(), marked_columns);
  }
  std::vector<std::string> names;
  for (const Field& field : node.schema) names.push_back(field.name);
  node.inputs[0] = AppendMarkedColumns(node.inputs[0], marked_columns);
  // MakeCalc would drop the checks.
  if (!calc.checks.empty()) return std::make_shared<LogicalNode>(std::move(node));
  return MakeCalc(node.inputs[0], calc.filter, calc.projections, names, node.location);
}

// The window columns follow the input's, so a Calc moves the marked columns behind them.
LogicalNodePtr MarkWindowInput(const LogicalNode& node, const std::vector<int>& columns) {
  const auto input_column_count = std::ssize(node.inputs[0]->schema);
  LogicalNode assign = node;
  assign.inputs[0] = AppendMarkedColumns(node.inputs[0], columns);
  const Schema& input_schema = assign.inputs[0]->schema;
  assign.schema.insert(assign.schema.begin() + input_column_count, input_schema.begin() + input_column_count,
                       input_schema.end());
  Expressions references = MakeReferences(assign);
  const auto first_marked = references.begin() + input_column_count;
  std::rotate(first_marked, first_marked + std::ssize(columns), references.end());
  return MakeCalc(std::make_shared<LogicalNode>(std::move(assign)), nullptr, references, {}, node.location);
}

// Returns `node` with one more output column for each of `columns`.
LogicalNodePtr AppendMarkedColumns(const LogicalNodePtr& node, const std::vector<int>& columns) {
  if (columns.empty()) return node;
  if (std::holds_alternative<WindowAssignNode>(node->operation)) return MarkWindowInput(*node, columns);
  LogicalNode result = *node;
  for (const int column : columns) result.schema.push_back(node->schema[column]);
  if (auto* calc = std::get_if<CalcNode>(&result.operation)) {
    for (const int column : columns) calc->projections.push_back(calc->projections[column]);
    return MarkProjections(std::move(result), node->schema.size(), node->schema.size() + columns.size());
  }
  if (auto* unnest = std::get_if<UnnestNode>(&result.operation)) {
    for (size_t index = 0; index < columns.size(); ++index) {
      if (std::ranges::count(unnest->array_columns, columns[index]) == 0) continue;
      unnest->array_columns.push_back(static_cast<int>(node->schema.size() + index));
    }
    result.inputs[0] = AppendMarkedColumns(node->inputs[0], columns);
    return std::make_shared<LogicalNode>(std::move(result));
  }
  auto& scan = std::get<ScanNode>(result.operation);
  for (const int column : columns) {
    FieldPath path = scan.fields[column];
    if (path.front() < std::ssize(scan.table->physical_columns)) path.push_back(kSurrogateMarker);
    scan.fields.push_back(std::move(path));
  }
  return std::make_shared<LogicalNode>(std::move(result));
}

bool ReadsJsonObjects(const LogicalNode& root) {
  const LogicalNode* leaf = &root;
  while (!leaf->inputs.empty()) leaf = leaf->inputs[0].get();
  return !OutputsSerializedRows(root) && UsesOnlyJson(*std::get<ScanNode>(leaf->operation).table);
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

bool HasQuestionMark(const ExpressionPtr& operand) {
  const auto* text = std::get_if<std::string>(&operand->literal.data);
  return text != nullptr && text->find('?') != std::string::npos;
}

bool IsEquality(const Expression& call) {
  const std::string& name = call.function_name;
  return name == "=" || name == "<>" || name == "IN" || name.ends_with(" DISTINCT FROM");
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

// Whether `call` compares strings that are not marked, in a way that can tell a surrogate from a '?'.
bool MayConfuseSurrogates(const Expression& call, const LogicalNode& input) {
  const std::string& name = call.function_name;
  const bool is_ordering = IsComparison(call) && !IsEquality(call);
  if ((!is_ordering && !IsEquality(call) && name != "LIKE") || call.arguments[0]->type.kind != TypeKind::kString)
    return false;
  // Flink matches a pattern whose only wildcard is '%' on the bytes, which have the '?' too.
  const auto* pattern = name == "LIKE" ? std::get_if<std::string>(&call.arguments[1]->literal.data) : nullptr;
  if (pattern != nullptr && pattern->find('%') != std::string::npos && pattern->find('_') == std::string::npos)
    return false;
  const auto is_variable = [](const ExpressionPtr& operand) { return !IsLiteral(*operand); };
  const auto needs_marks = [&](const ExpressionPtr& operand) {
    return !CopiesMarkedColumn(*operand, input) && !MayLoseSurrogates(*operand, input);
  };
  // An element of UNNEST can lose its marks, and would then differ from an identical field.
  const bool compares_variables = std::ranges::count_if(call.arguments, is_variable) > 1;
  if (compares_variables && std::holds_alternative<UnnestNode>(input.operation)) return false;
  return std::ranges::all_of(call.arguments, needs_marks) &&
         (is_ordering || compares_variables || std::ranges::any_of(call.arguments, HasQuestionMark));
}

// Appends to the checks of `calc`. See ReferToMarkedColumns.
void AddSurrogateChecks(CalcNode& calc, const LogicalNode& input, std::vector<int>& marked_columns) {
  const auto add_check = [&](const ExpressionPtr& value, const ExpressionPtr& filter) {
    const ExpressionPtr marked = MarkOperands<MayConfuseSurrogates>(value, input, marked_columns);
    if (ReadsOnlyColumns(*marked, 0, static_cast<int>(input.schema.size()))) return;
    const ExpressionPtr check = MakeAgreementCheck(
        {marked, value}, "a compared string has half of a surrogate pair, which Lockstep would take for '?'");
    calc.checks.push_back(filter ? MakeCall("CASE", {filter, check}) : check);
  };
  if (calc.filter) add_check(calc.filter, nullptr);
  for (const ExpressionPtr& projection : calc.projections) add_check(projection, calc.filter);
}

// Merges into `node` the Calc with which MarkWindowInput has reordered its `original_input`, if any.
void MergeColumnOrder(const LogicalNode& original_input, LogicalNode& node) {
  if (!std::holds_alternative<WindowAssignNode>(original_input.operation)) return;
  auto* calc = std::get_if<CalcNode>(&node.operation);
  const LogicalNodePtr input = node.inputs[0];
  const auto* order = std::get_if<CalcNode>(&input->operation);
  if (calc == nullptr || order == nullptr) return;
  LOCKSTEP_CHECK(!order->filter && order->checks.empty(), "the merge would drop a filter or {} checks",
                 order->checks.size());
  const auto renumber = [&](ExpressionPtr& value) {
    value = RenumberColumns(value, [&](int column) { return order->projections.at(column)->column_index; });
  };
  if (calc->filter) renumber(calc->filter);
  std::ranges::for_each(calc->projections, renumber);
  std::ranges::for_each(calc->checks, renumber);
  node.inputs = input->inputs;
}

LogicalNodePtr AddChecksBelow(const LogicalNodePtr& root, bool feeds_state) {
  auto node = std::make_shared<LogicalNode>(*root);
  auto* calc = std::get_if<CalcNode>(&node->operation);
  // A further column of an UNNEST or a window function would rename the state above it.
  if (calc != nullptr && ReadsJsonObjects(*root) && (!feeds_state || node->inputs[0]->inputs.empty())) {
    std::vector<int> marked_columns;
    AddSurrogateChecks(*calc, *node->inputs[0], marked_columns);
    node->inputs[0] = AppendMarkedColumns(node->inputs[0], marked_columns);
    MergeColumnOrder(*root->inputs[0], *node);
  }
  feeds_state |= calc == nullptr && !std::holds_alternative<UnionNode>(node->operation) && OutputsSerializedRows(*root);
  for (LogicalNodePtr& input : node->inputs) input = AddChecksBelow(input, feeds_state);
  return node;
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
  node->inputs[0] = MarkCalcExpressions(AppendMarkedColumns(node->inputs[0], marked_columns), mark_columns);
  MergeColumnOrder(*root->inputs[0], *node);
  return node;
}

}  // namespace

LogicalNodePtr KeepCastSurrogates(const LogicalNodePtr& root) { return MarkCalcExpressions(root, ReplaceVarcharCasts); }

LogicalNodePtr KeepComparedSurrogates(const LogicalNodePtr& root) {
  return MarkCalcExpressions(MarkCalcExpressions(root, MarkOperands<ConfusesSurrogates>), MarkStringArguments);
}

LogicalNodePtr KeepCopiedSurrogates(const LogicalNodePtr& root, const TableDefinition& sink) {
  if (!ReadsJsonObjects(*root) || !UsesOnlyJson(sink) ||
      std::ranges::none_of(sink.physical_columns, ContainsString, &Field::type)) {
    return root;
  }
  const CalcView calc = ViewAsCalc(root);
  return MarkProjections({CalcNode{calc.filter, calc.projections}, {calc.input}, root->schema, root->location}, 0,
                         sink.physical_columns.size());
}

LogicalNodePtr CheckComparedSurrogates(const LogicalNodePtr& root) {
  return AddChecksBelow(root, /*feeds_state=*/false);
}

}  // namespace lockstep
