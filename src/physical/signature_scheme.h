#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "plan/logical_plan.h"

namespace lockstep {

// Computes the signatures by which the planner shares work and names state. `start_checkpoint_id` is that of the query
// (QueryStart).
struct SignatureScheme {
  std::string (*identify_node)(const LogicalNode& node, uint64_t start_checkpoint_id);
  // For a subtree that runs as one operator, whose state refers to its nodes by index.
  std::string (*identify_subtree)(const LogicalNode& root, uint64_t start_checkpoint_id);
  std::string (*identify_field)(const TableDefinition& table, const FieldPath& path);
  // A column is identified by its element of `column_signatures`, or by its index if that is empty.
  std::string (*identify_expression)(const Expression& expression, std::span<const std::string> column_signatures);
};

// Fingerprints. The start is part of a signature only from the first stateful node on, so queries with different starts
// share sources, transforms, combiners, exchanges and key tables, but no accumulator.
extern const SignatureScheme kFingerprintScheme;

}  // namespace lockstep
