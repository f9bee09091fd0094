#pragma once

#include <set>

#include "sql/binder/table_binder.h"

namespace lockstep {

// The columns that an INSERT writes, in declaration order: the physical and the non-virtual metadata columns.
std::vector<const ColumnSyntax*> CollectWritableColumns(const BoundTable& sink);

struct SinkInput {
  RelationPtr relation;
  // If one column needs a cast, Flink casts each whose type differs, even in its length only.
  std::set<int> cast_columns;
};

// Converts the columns of `query` to the row that Query::root describes. `column_names` is the statement's column list,
// which may be empty. Throws PlanError.
SinkInput BindSinkColumns(RelationPtr query, const BoundTable& sink, const std::vector<SyntaxName>& column_names,
                          SqlLocation location);

// Returns the columns that CREATE TABLE ... AS `query` declares.
std::vector<ColumnSyntax> DeriveSinkColumns(const Relation& query, SqlLocation location);

// Returns the rows that CREATE TABLE AS writes for `query`.
RelationPtr ProjectDerivedColumns(RelationPtr query, SqlLocation location);

}  // namespace lockstep
