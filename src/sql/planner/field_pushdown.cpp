#include <algorithm>
#include <map>

#include "sql/planner/calc.h"
#include "sql/planner/rewrites.h"

namespace lockstep {
namespace {

// Returns the step of a FieldPath that `expression` takes below its first argument, or -1 if it is no such access.
int FindPathStep(const Expression& expression) {
  if (expression.function_name != "FIELD" && expression.function_name != "ITEM") return -1;
  const DataType& parent = expression.arguments[0]->type;
  const Expression& selector = *expression.arguments[1];
  if (parent.kind == TypeKind::kRow) {
    const auto field = std::ranges::find(parent.fields, selector.literal.Get<std::string>(), &Field::name);
    return static_cast<int>(field - parent.fields.begin());
  }
  const auto* position = std::get_if<int64_t>(&selector.literal.data);
  return parent.kind == TypeKind::kArray && position != nullptr && *position > 0 ? static_cast<int>(*position - 1) : -1;
}

// Returns the path that a column of `scan`, or a chain of ROW fields and constant ARRAY elements of one, reads.
// Otherwise the path is empty.
FieldPath FindFieldPath(const Expression& expression, const ScanNode& scan) {
  if (IsColumn(expression)) return scan.fields[expression.column_index];
  const int step = FindPathStep(expression);
  FieldPath path = step < 0 ? FieldPath{} : FindFieldPath(*expression.arguments[0], scan);
  if (!path.empty()) path.push_back(step);
  return path;
}

class FieldPusher {
 public:
  explicit FieldPusher(const LogicalNode& scan_node)
      : scan_node_(scan_node), scan_(std::get<ScanNode>(scan_node.operation)) {}

  LogicalNodePtr Push(const LogicalNode& calc_node) {
    CalcNode calc = std::get<CalcNode>(calc_node.operation);
    if (calc.filter) CollectPaths(*calc.filter);
    for (const ExpressionPtr& projection : calc.projections) CollectPaths(*projection);

    ScanNode scan{.table = scan_.table};
    Schema schema;
    for (auto& [path, field] : fields_) {
      // In this order a field follows the ROW that contains it, and is then taken from that ROW.
      const FieldPath* previous = scan.fields.empty() ? nullptr : &scan.fields.back();
      if (previous != nullptr && std::ranges::mismatch(*previous, path).in1 == previous->end()) continue;
      column_indexes_[path] = static_cast<int>(schema.size());
      scan.fields.push_back(path);
      schema.push_back(std::move(field));
    }
    for (ExpressionPtr& projection : calc.projections) projection = Rewrite(projection);
    std::vector<std::string> names;
    for (const Field& field : calc_node.schema) names.push_back(field.name);
    return MakeCalc(
        std::make_shared<LogicalNode>(LogicalNode{std::move(scan), {}, std::move(schema), scan_node_.location}),
        calc.filter ? Rewrite(calc.filter) : nullptr, calc.projections, names, calc_node.location);
  }

 private:
  std::string GetFieldName(const Expression& access) const {
    if (IsColumn(access)) return scan_node_.schema[access.column_index].name;
    if (access.function_name == "ITEM") return GetFieldName(*access.arguments[0]);
    return access.arguments[1]->literal.Get<std::string>();
  }

  void CollectPaths(const Expression& expression) {
    if (const FieldPath path = FindFieldPath(expression, scan_); !path.empty()) {
      fields_[path] = {GetFieldName(expression), expression.type};
      return;
    }
    for (const ExpressionPtr& argument : expression.arguments) CollectPaths(*argument);
  }

  ExpressionPtr Rewrite(const ExpressionPtr& expression) const {
    const auto column = column_indexes_.find(FindFieldPath(*expression, scan_));
    if (column != column_indexes_.end()) return MakeColumnReference(column->second, expression->type);
    Expression result = *expression;
    for (ExpressionPtr& argument : result.arguments) argument = Rewrite(argument);
    return std::make_shared<Expression>(std::move(result));
  }

  const LogicalNode& scan_node_;
  const ScanNode& scan_;
  std::map<FieldPath, Field> fields_;
  std::map<FieldPath, int> column_indexes_;
};

}  // namespace

LogicalNodePtr PushFieldAccess(const LogicalNodePtr& node) {
  if (std::holds_alternative<CalcNode>(node->operation) &&
      std::holds_alternative<ScanNode>(node->inputs[0]->operation)) {
    return FieldPusher(*node->inputs[0]).Push(*node);
  }
  LogicalNode result = *node;
  for (LogicalNodePtr& input : result.inputs) input = PushFieldAccess(input);
  return std::make_shared<LogicalNode>(std::move(result));
}

}  // namespace lockstep
