#pragma once

#include <functional>
#include <string>
#include <vector>

#include "plan/logical_plan.h"

namespace lockstep {

// Returns `query` with each table replaced by the element of `tables` at its index.
Query ReplaceTables(Query query, const std::vector<TablePtr>& tables);

// Returns the fingerprint that `query` would have if its sink were named `sink_name`. The two differ if the sink has a
// NOT NULL column.
std::string ComputeFingerprintWithSinkName(const Query& query, const std::string& sink_name);

// Replaces each table of `plan` by a copy that `edit_table` has modified, and which keeps its index.
void EditTables(LogicalPlan& plan, const std::function<void(TableDefinition& table)>& edit_table);

// What a job has under one table id.
struct TableAssignment {
  std::string name;
  int declaration_index = -1;  // See TableDefinition.

  bool operator==(const TableAssignment& other) const = default;
};

// By table id.
std::vector<TableAssignment> ListTableAssignments(const LogicalPlan& plan);

// Returns `plan` with the ids and names of `assignments`, which must have each of its declared tables once.
LogicalPlan AssignTables(LogicalPlan plan, const std::vector<TableAssignment>& assignments);

}  // namespace lockstep
