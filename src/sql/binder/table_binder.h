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

// Whether the definition of the table has the NOT NULL of its columns. That of CREATE TABLE ... AS has it only for a
// format that encodes it, because it is part of the identity of a sink.
bool StoresNullability(const CreateTableStatement& statement);

// Completes `definition`, which has the table's names, indexes and time zone. Also replaces each ${env:NAME} in an
// option value with that environment variable.
BoundTable BindTable(CreateTableStatement statement, TableDefinition definition);

}  // namespace lockstep
