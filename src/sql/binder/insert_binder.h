#pragma once

#include "sql/binder/table_binder.h"

namespace lockstep {

// The columns that an INSERT writes, in declaration order: the physical and the non-virtual metadata columns.
std::vector<const ColumnSyntax*> CollectWritableColumns(const BoundTable& sink);

// Converts the columns of `query` to the row that Query::root describes. `column_names` is the statement's column list,
// which may be empty. Throws PlanError.
RelationPtr BindSinkColumns(RelationPtr query, const BoundTable& sink, const std::vector<SyntaxName>& column_names,
                            SqlLocation location);

}  // namespace lockstep
