#include "plan/subfields.h"

#include "plan/logical_plan.h"
#include "plan/surrogate_marker.h"

namespace lockstep {
namespace {

// One for each column of a row.
using ColumnSubfields = std::vector<Subfields>;

ColumnSubfields SelectNoMembers(size_t column_count) { return {column_count, Subfields{.is_whole = false}}; }

Subfields SelectMember(const std::string& name, Subfields member) {
  return {.is_whole = false, .members = {{name, std::move(member)}}};
}

// Adds to `columns` what the parts `accessed` of the result of `expression` depend on.
void TraceExpression(const Expression& expression, const Subfields& accessed, ColumnSubfields& columns) {
  if (expression.kind == Expression::Kind::kColumn) return columns.at(expression.column_index).Merge(accessed);
  const std::string& name = expression.function_name;
  const std::vector<ExpressionPtr>& arguments = expression.arguments;
  std::vector<Subfields> inputs(arguments.size());
  const bool reads_array = !arguments.empty() && arguments[0]->type.kind == TypeKind::kArray;
  if (name == "ITEM" && reads_array) {
    inputs[0] = accessed;
  } else if (name == "ITEM" || name == "FIELD") {
    const auto* key = std::get_if<std::string>(&arguments[1]->literal.data);
    if (arguments[1]->kind == Expression::Kind::kLiteral && key != nullptr) inputs[0] = SelectMember(*key, accessed);
  } else if (name == "IS NULL" || name == "IS NOT NULL" || name == "$ORDINALS" ||
             (name == "CARDINALITY" && reads_array)) {
    inputs[0].is_whole = false;
  } else if (name == "$SKIP_NULL_ROWS") {
    inputs = {accessed, {.is_whole = false}};
  }
  for (size_t index = 0; index < arguments.size(); ++index) TraceExpression(*arguments[index], inputs[index], columns);
}

// Returns the parts of a value of `type` that are the parts `accessed` of its field at `path`.
Subfields TracePath(const DataType& type, std::span<const int> path, const Subfields& accessed) {
  if (path.empty()) return accessed;
  Subfields child = TracePath(GetChildType(type, path.front()), path.subspan(1), accessed);
  return type.kind == TypeKind::kArray ? child : SelectMember(type.fields[path.front()].name, std::move(child));
}

class SubfieldTracer {
 public:
  explicit SubfieldTracer(const TableDefinition& table)
      : table_index_(table.table_index), row_type_{.kind = TypeKind::kRow, .fields = table.physical_columns} {
    ColumnSubfields columns = SelectNoMembers(table.physical_columns.size() + table.metadata_columns.size());
    if (table.watermark) TraceExpression(*table.watermark, {}, columns);
    if (table.event_time) TraceExpression(*table.event_time, {}, columns);
    for (int index = 0; index < std::ssize(columns); ++index) AddField({index}, columns[index]);
  }

  const Subfields& row() const { return row_; }

  // Only a projection and an UNNEST pass on parts of a value. Any other operation may compare or store all of it.
  void TraceNode(const LogicalNode& node, const ColumnSubfields& outputs) {
    if (const auto* scan = std::get_if<ScanNode>(&node.operation)) {
      if (scan->table->table_index != table_index_) return;
      for (size_t index = 0; index < outputs.size(); ++index) AddField(scan->fields.at(index), outputs[index]);
    } else if (const auto* calc = std::get_if<CalcNode>(&node.operation)) {
      ColumnSubfields inputs = SelectNoMembers(node.inputs.front()->schema.size());
      if (calc->filter) TraceExpression(*calc->filter, {}, inputs);
      for (size_t index = 0; index < outputs.size(); ++index)
        TraceExpression(*calc->projections.at(index), outputs[index], inputs);
      TraceNode(*node.inputs.front(), inputs);
    } else if (std::holds_alternative<UnnestNode>(node.operation)) {
      TraceNode(*node.inputs.front(), outputs);
    } else {
      for (const LogicalNodePtr& input : node.inputs) TraceAllColumns(*input);
    }
  }

  void TraceAllColumns(const LogicalNode& node) { TraceNode(node, ColumnSubfields(node.schema.size())); }

 private:
  void AddField(const FieldPath& path, const Subfields& accessed) {
    if (path.front() < std::ssize(row_type_.fields))
      row_.Merge(TracePath(row_type_, RemoveSurrogateMarker(path), accessed));
  }

  const int table_index_;
  const DataType row_type_;
  Subfields row_{.is_whole = false};
};

}  // namespace

const Subfields* Subfields::FindMember(const std::string& name) const {
  if (is_whole) return this;
  const auto member = members.find(name);
  return member == members.end() ? nullptr : &member->second;
}

Subfields Subfields::MergeMembers() const {
  Subfields merged{.is_whole = is_whole};
  for (const auto& [name, member] : members) merged.Merge(member);
  return merged;
}

void Subfields::Merge(const Subfields& other) {
  is_whole |= other.is_whole;
  if (is_whole) return members.clear();
  for (const auto& [name, member] : other.members) {
    members.try_emplace(name, Subfields{.is_whole = false}).first->second.Merge(member);
  }
}

Subfields FindAccessedSubfields(const LogicalPlan& plan, const TableDefinition& table) {
  SubfieldTracer tracer(table);
  for (const Query& query : plan.queries) tracer.TraceAllColumns(*query.root);
  return tracer.row();
}

}  // namespace lockstep
