#include "sql/binder/unnest_binder.h"

#include "expression/function_call.h"
#include "expression/unnest_arrays.h"
#include "sql/binder/expression_binder.h"

namespace lockstep {
namespace {

void RequireUnconditionalJoin(const JoinedTable& join) {
  const ExpressionPtr literal = join.condition ? join.condition->literal : nullptr;
  const bool* value = literal ? std::get_if<bool>(&literal->literal.data) : nullptr;
  const bool has_condition =
      join.is_natural || !join.using_columns.empty() || (join.condition && (value == nullptr || !*value));
  if (has_condition || PadsLeftSide(join.type)) {
    throw PlanError(join.right->location,
                    "UNNEST needs CROSS JOIN, or [LEFT] JOIN with ON TRUE; put other conditions in WHERE");
  }
}

}  // namespace

RelationPtr BindUnnest(const JoinedTable& join, const RelationPtr& left, const TimeZone& time_zone, Scope& scope) {
  const SyntaxTable& table = *join.right;
  const auto& function = std::get<UnnestFunction>(table.source);
  RequireUnconditionalJoin(join);
  if (!table.alias.empty() && scope.HasTable(table.alias)) {
    throw PlanError(table.location, "two tables are named '{}'; give one another alias", table.alias);
  }
  const ExpressionPtr collection = ExpressionBinder(scope, time_zone).Bind(*function.collection);
  const bool is_map = collection->type.kind == TypeKind::kMap;
  if (!is_map && collection->type.kind != TypeKind::kArray) {
    throw PlanError(function.collection->location, "UNNEST takes an ARRAY or a MAP, not {}",
                    collection->type.ToString());
  }
  Expressions arrays = {collection};
  if (is_map) arrays = {MakeCall("MAP_KEYS", {collection}), MakeCall("MAP_VALUES", {collection})};
  if (function.has_ordinality) arrays.push_back(MakeOrdinalArray(arrays.front()));
  const DataType& element_type = arrays.front()->type.fields.front().type;
  const Schema row_fields = !is_map && element_type.kind == TypeKind::kRow ? element_type.fields : Schema();

  ProjectRelation project = MakeIdentityProjection(*left);
  UnnestRelation unnest{.is_outer = join.type == JoinType::kLeft};
  for (const ExpressionPtr& array : arrays) {
    const bool is_ordinal = function.has_ordinality && array == arrays.back();
    project.names.emplace_back(is_ordinal              ? "ORDINALITY"
                               : !is_map               ? "EXPR$0"
                               : unnest.arrays.empty() ? "KEY"
                                                       : "VALUE");
    unnest.arrays.push_back(MakeColumnReference(static_cast<int>(project.expressions.size()), array->type));
    project.expressions.push_back(row_fields.empty() ? array : SkipNullRows(array, collection));
  }
  RelationPtr relation =
      MakeRelation(std::move(unnest), {MakeRelation(std::move(project), {left}, table.location)}, table.location);

  std::vector<ScopeColumn> columns;
  for (const Field& field : row_fields) {
    columns.push_back(
        {table.alias, field.name,
         MakeCall("FIELD", {relation->MakeReference(left->column_count()), MakeStringLiteral(field.name)})});
  }
  for (int index = left->column_count() + (row_fields.empty() ? 0 : 1); index < relation->column_count(); ++index) {
    columns.push_back({table.alias, relation->columns[index].name, relation->MakeReference(index)});
  }
  if (row_fields.empty() && columns.size() == 1 && !table.alias.empty()) columns.front().name = table.alias;
  if (!table.column_aliases.empty() && table.column_aliases.size() != columns.size()) {
    throw PlanError(table.column_aliases.front().location, "the list has {} column names, but UNNEST has {} columns",
                    table.column_aliases.size(), columns.size());
  }
  for (size_t index = 0; index < table.column_aliases.size(); ++index)
    columns[index].name = table.column_aliases[index].text;
  std::ranges::move(columns, std::back_inserter(scope.columns));
  return relation;
}

}  // namespace lockstep
