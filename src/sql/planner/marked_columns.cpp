#include "sql/planner/marked_columns.h"

#include <algorithm>

#include "plan/connector_traits.h"
#include "plan/surrogate_marker.h"
#include "sql/planner/calc.h"
#include "sql/planner/rewrites.h"

namespace lockstep {
namespace {

// The window columns follow the input's, so a Calc moves the marked columns behind them.
LogicalNodePtr MarkWindowInput(const LogicalNode& node, const std::vector<int>& columns,
                               ExpressionMarker mark_expression) {
  const auto input_column_count = std::ssize(node.inputs[0]->schema);
  LogicalNode assign = node;
  assign.inputs[0] = AppendMarkedColumns(node.inputs[0], columns, mark_expression);
  const Schema& input_schema = assign.inputs[0]->schema;
  assign.schema.insert(assign.schema.begin() + input_column_count, input_schema.begin() + input_column_count,
                       input_schema.end());
  Expressions references = MakeReferences(assign);
  const auto first_marked = references.begin() + input_column_count;
  std::rotate(first_marked, first_marked + std::ssize(columns), references.end());
  return MakeCalc(std::make_shared<LogicalNode>(std::move(assign)), nullptr, references, {}, node.location);
}

}  // namespace

bool UsesOnlyJson(const TableDefinition& table) {
  const auto is_other_format = [](const auto& option) {
    return (option.first == "format" || option.first == "key.format" || option.first == "value.format") &&
           !GetFormatTraits(option.second.value).keeps_surrogates;
  };
  return (table.options.contains("format") || table.options.contains("value.format")) &&
         std::ranges::none_of(table.options, is_other_format);
}

bool ContainsString(const DataType& type) {
  return type.kind == TypeKind::kString || std::ranges::any_of(type.fields, ContainsString, &Field::type);
}

bool HasQuestionMark(const ExpressionPtr& operand) {
  const auto* text = std::get_if<std::string>(&operand->literal.data);
  return text != nullptr && text->find('?') != std::string::npos;
}

bool IsEquality(const Expression& call) {
  const std::string& name = call.function_name;
  return name == "=" || name == "<>" || name == "IN" || name.ends_with(" DISTINCT FROM");
}

int FindOrAppendMarkedColumn(int column, size_t column_count, std::vector<int>& marked_columns) {
  const size_t index = std::ranges::find(marked_columns, column) - marked_columns.begin();
  if (index == marked_columns.size()) marked_columns.push_back(column);
  return static_cast<int>(column_count + index);
}

LogicalNodePtr MarkProjections(LogicalNode node, size_t begin, size_t end, ExpressionMarker mark_expression) {
  auto& calc = std::get<CalcNode>(node.operation);
  std::vector<int> marked_columns;
  for (ExpressionPtr& projection : std::span(calc.projections).subspan(begin, end - begin)) {
    projection = mark_expression(projection, node.inputs[0]->schema.size(), marked_columns);
  }
  std::vector<std::string> names;
  for (const Field& field : node.schema) names.push_back(field.name);
  node.inputs[0] = AppendMarkedColumns(node.inputs[0], marked_columns, mark_expression);
  // MakeCalc would drop the checks.
  if (!calc.checks.empty()) return std::make_shared<LogicalNode>(std::move(node));
  return MakeCalc(node.inputs[0], calc.filter, calc.projections, names, node.location);
}

LogicalNodePtr AppendMarkedColumns(const LogicalNodePtr& node, const std::vector<int>& columns,
                                   ExpressionMarker mark_expression) {
  if (columns.empty()) return node;
  if (std::holds_alternative<WindowAssignNode>(node->operation))
    return MarkWindowInput(*node, columns, mark_expression);
  LogicalNode result = *node;
  for (const int column : columns) result.schema.push_back(node->schema[column]);
  if (auto* calc = std::get_if<CalcNode>(&result.operation)) {
    for (const int column : columns) calc->projections.push_back(calc->projections[column]);
    return MarkProjections(std::move(result), node->schema.size(), node->schema.size() + columns.size(),
                           mark_expression);
  }
  if (auto* unnest = std::get_if<UnnestNode>(&result.operation)) {
    for (size_t index = 0; index < columns.size(); ++index) {
      if (std::ranges::count(unnest->array_columns, columns[index]) == 0) continue;
      unnest->array_columns.push_back(static_cast<int>(node->schema.size() + index));
    }
    result.inputs[0] = AppendMarkedColumns(node->inputs[0], columns, mark_expression);
    return std::make_shared<LogicalNode>(std::move(result));
  }
  auto& scan = std::get<ScanNode>(result.operation);
  for (const int column : columns) {
    FieldPath path = scan.fields[column];
    if (path.front() < std::ssize(scan.table->physical_columns) && path.back() != kSurrogateMarker)
      path.push_back(kSurrogateMarker);
    scan.fields.push_back(std::move(path));
  }
  return std::make_shared<LogicalNode>(std::move(result));
}

bool ReadsJsonObjects(const LogicalNode& root) {
  const LogicalNode* leaf = &root;
  while (!leaf->inputs.empty()) leaf = leaf->inputs[0].get();
  return !OutputsSerializedRows(root) && UsesOnlyJson(*std::get<ScanNode>(leaf->operation).table);
}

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

}  // namespace lockstep
