#pragma once

#include <set>
#include <vector>

#include "plan/logical_plan.h"
#include "sql/binder/table_binder.h"

// The rules for tables with ConnectorTraits::upserts_rows. Both functions ignore other tables, and throw PlanError.
namespace lockstep {

// Sets the option 'key.fields' of `table` to the primary key.
void DeriveUpsertKeyFields(const CreateTableStatement& statement, TableDefinition& table);

// The last message of a key wins. So the primary key must identify the window that emits each row of `root`, or its
// CUMULATE period. Returns Query::ordered_key_columns.
std::set<int> ValidateUpsertKey(const BoundTable& sink, const LogicalNode& root,
                                const std::vector<WindowIdentity>& window_identities);

}  // namespace lockstep
