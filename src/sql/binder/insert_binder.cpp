#include "sql/binder/insert_binder.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "common/nearest_name.h"
#include "sql/binder/cast_literals.h"
#include "sql/binder/length_cast.h"
#include "sql/relation/number_text_casts.h"

namespace lockstep {
namespace {

// Returns the query column that fills each of `targets`, or -1.
std::vector<int> MatchColumnList(const std::vector<const ColumnSyntax*>& targets,
                                 const std::vector<SyntaxName>& column_names) {
  std::vector<int> sources(targets.size(), -1);
  if (column_names.empty()) std::iota(sources.begin(), sources.end(), 0);
  std::vector<std::string> target_names;
  target_names.reserve(targets.size());
  for (const ColumnSyntax* target : targets) target_names.push_back(target->name.text);
  for (size_t i = 0; i < column_names.size(); ++i) {
    const SyntaxName& name = column_names[i];
    const size_t index = std::ranges::find(target_names, name.text) - target_names.begin();
    if (index == targets.size()) {
      throw PlanError(name.location, "the sink has no writable column '{}'{}", name.text,
                      SuggestNearestName(name.text, target_names));
    }
    if (sources[index] >= 0) throw PlanError(name.location, "the list names the column '{}' twice", name.text);
    sources[index] = static_cast<int>(i);
  }
  return sources;
}

ExpressionPtr ConvertColumn(RelationPtr& query, int column, const ColumnSyntax& target, const TimeZone& time_zone) {
  const DataType& type = target.type.type;
  if (column < 0) {
    if (target.type.is_not_null) throw PlanError("the column list omits '{}', which is NOT NULL", target.name.text);
    return MakeLiteral({}, type);
  }
  const RelationColumn& source = query->columns[column];
  if (source.type != type && !CanCastImplicitly(source.type, type)) {
    throw PlanError("column {} of the query, '{}', is {}, but the sink's column '{}' is {}; add a CAST", column + 1,
                    source.name, source.type.ToString(), target.name.text, type.ToString());
  }
  // Flink casts a literal of the select list directly, which starts from its original digits.
  if (ExpressionPtr reference = RecastLiteralColumn(query, column, type, /*is_merged=*/true)) return reference;
  return CastWithLengths(query->MakeReference(column), type, target.type.GetConstraints(), time_zone);
}

void DeclareNotNullFields(const TypeConstraints& constraints, DataType& type) {
  for (size_t index = 0; index < type.fields.size(); ++index) {
    const TypeConstraints field = constraints.GetField(index);
    type.fields[index].is_not_null = field.is_not_null;
    DeclareNotNullFields(field, type.fields[index].type);
  }
}

}  // namespace

std::vector<const ColumnSyntax*> CollectWritableColumns(const BoundTable& sink) {
  std::vector<const ColumnSyntax*> columns;
  for (const ColumnSyntax& column : sink.statement.columns) {
    if (column.kind != ColumnSyntax::Kind::kComputed && !column.is_virtual) columns.push_back(&column);
  }
  return columns;
}

SinkInput BindSinkColumns(RelationPtr query, const BoundTable& sink, const std::vector<SyntaxName>& column_names,
                          SqlLocation location) {
  const std::vector<const ColumnSyntax*> targets = CollectWritableColumns(sink);
  const size_t expected_count = column_names.empty() ? targets.size() : column_names.size();
  if (query->columns.size() != expected_count) {
    throw PlanError(location, "the query has {} columns, but the INSERT into '{}' needs {}", query->columns.size(),
                    sink.definition->name, expected_count);
  }
  const std::vector<int> sources = MatchColumnList(targets, column_names);
  query = RecastLiteralColumns(query);
  ProjectRelation project;
  bool has_cast = false;
  std::set<int> cast_columns;
  std::map<int, ExpressionPtr> pending_casts;
  for (const ColumnSyntax::Kind kind : {ColumnSyntax::Kind::kPhysical, ColumnSyntax::Kind::kMetadata}) {
    for (size_t i = 0; i < targets.size(); ++i) {
      if (targets[i]->kind != kind) continue;
      project.expressions.push_back(AttachLocation(
          location, [&] { return ConvertColumn(query, sources[i], *targets[i], sink.definition->time_zone); }));
      project.names.push_back(targets[i]->name.text);
      if (sources[i] < 0) continue;
      const ExpressionPtr source = query->MakeReference(sources[i]);
      const TypeConstraints constraints = targets[i]->type.GetConstraints();
      const bool needs_cast = !CanOmitCast(*source, targets[i]->type.type, constraints);
      has_cast |= needs_cast;
      if (!needs_cast && source->constraints.length == constraints.length) continue;
      const int column = static_cast<int>(project.names.size()) - 1;
      cast_columns.insert(column);
      pending_casts[column] = MarkPendingCast(project.expressions.back(), source->constraints, constraints.length);
    }
  }
  if (!has_cast) cast_columns.clear();
  for (const int column : cast_columns) project.expressions[column] = pending_casts[column];
  return {MakeRelation(std::move(project), {std::move(query)}, location), std::move(cast_columns)};
}

std::vector<ColumnSyntax> DeriveSinkColumns(const Relation& query, SqlLocation location) {
  std::vector<ColumnSyntax> columns;
  for (const RelationColumn& column : query.columns) {
    const TypeConstraints& constraints = column.constraints;
    const auto [max_length, is_fixed] = constraints.length;
    DeclaredType declared{column.type, max_length == DeclaredLength::kUnbounded ? 0 : max_length, is_fixed,
                          constraints.is_not_null, constraints.fields};
    DeclareNotNullFields(constraints, declared.type);
    columns.push_back({.name = {column.name, location}, .type = std::move(declared)});
  }
  return columns;
}

RelationPtr ProjectDerivedColumns(RelationPtr query, SqlLocation location) {
  query = RecastLiteralColumns(query);
  ProjectRelation project = MakeIdentityProjection(*query);
  for (ExpressionPtr& output : project.expressions) {
    if (ExpressionPtr literal = RecastLiteralColumn(query, output->column_index, output->type, /*is_merged=*/true))
      output = std::move(literal);
  }
  return MakeRelation(std::move(project), {std::move(query)}, location);
}

}  // namespace lockstep
