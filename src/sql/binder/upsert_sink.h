#pragma once

#include <vector>

#include "sql/binder/table_binder.h"

// The rules for tables with the connector 'upsert-kafka'. Both functions ignore other tables, and throw PlanError.
namespace lockstep {

// Sets the option 'key.fields' of `table` to the primary key.
void DeriveUpsertKeyFields(const CreateTableStatement& statement, TableDefinition& table);

// The last message of a key wins, and rows are written in no particular order. So the primary key must contain a
// physical column that is true in `is_result_window`: the start, end or time of the window that emits each row.
void ValidateUpsertKey(const BoundTable& sink, const std::vector<bool>& is_result_window);

}  // namespace lockstep
