#pragma once

#include "sql/parser/syntax.h"
#include "sql/relation/relation.h"

// Every function throws PlanError for an invalid declaration.
namespace lockstep {

struct BoundTable {
  CreateTableStatement statement;  // With LIKE applied, and the columns of the primary key NOT NULL.
  TablePtr definition;
  RelationPtr relation;  // Outputs the declared columns.
};

// Returns `statement` with what its LIKE clause takes from `base`.
CreateTableStatement ApplyLikeClause(CreateTableStatement statement, const CreateTableStatement& base);

// Also replaces each ${env:NAME} in an option value with that environment variable.
BoundTable BindTable(CreateTableStatement statement, int table_index, const TimeZone& time_zone);

}  // namespace lockstep
