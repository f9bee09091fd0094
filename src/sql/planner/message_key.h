#pragma once

#include <optional>

#include "plan/table_definition.h"

// Compares the keys that two sink tables write to one destination.
namespace lockstep {

// Whether both write a topic, and no message keys of theirs are equal, whatever the columns' values.
bool HaveDisjointKeyLayouts(const TableDefinition& table, const TableDefinition& other);

// Returns the physical column of `other` that has the same key field as `column` of `table`. That is decided
// by the name, or by the position if both key formats write no names.
std::optional<int> FindCorrespondingKeyColumn(const TableDefinition& table, int column, const TableDefinition& other);

}  // namespace lockstep
