#pragma once

#include <set>
#include <vector>

#include "plan/logical_plan.h"
#include "sql/binder/table_binder.h"

namespace lockstep {

// Sets the option 'key.fields' of `table` to the primary key, if it has ConnectorTraits::upserts_rows. Throws
// PlanError.
void DeriveUpsertKeyFields(const CreateTableStatement& statement, TableDefinition& table);

}  // namespace lockstep
