#pragma once

#include <optional>
#include <set>

#include "common/refusal.h"
#include "plan/logical_plan.h"

// The code that Flink generates for some calls has a NOT NULL type although they can return NULL. Depending on what
// reads the result, that NULL becomes a placeholder such as -1 or ''.
namespace lockstep {

// Whether `call` is IS [NOT] NULL or IS [NOT] DISTINCT FROM.
bool TestsNull(const Expression& call);

// Throws the PlanError for such a test of a NOT NULL column that LEFT JOIN UNNEST pads.
[[noreturn]] void RefusePaddedNullTest(SqlLocation location);

// `arguments` must have their constraints, and MakeCall must have accepted them.
UndeclaredNull::Cause FindUndeclaredNullCause(const std::string& function_name,
                                              const std::vector<ExpressionPtr>& arguments);

// Returns the lookup that Flink passes to `call` for `argument` without a cast, if it has a placeholder, or nullptr.
ExpressionPtr FindLookupArgument(const Expression& call, const ExpressionPtr& argument);

// Throws PlanError if such a lookup misses in every row and `call` is not constant. Flink reduces it to the
// placeholder.
void RefuseReducedLookups(const Expression& call);

// Throws PlanError if `call` or a call below it reads such a result in a way for which Flink gives a placeholder.
void RefuseUndeclaredNullArguments(const Expression& call);

// Throws PlanError if `output` is a lookup for whose missing element Flink stores a placeholder in a row.
void RefuseStoredLookup(const ExpressionPtr& output);

// Returns that error instead, for a rule that stored queries pass too.
std::optional<Refusal> FindStoredLookupRefusal(const ExpressionPtr& output);

// Throws PlanError if a query has such a call, or stores such a placeholder in a row.
// `cast_columns` are the output columns that Flink casts for the sink, which keeps a NULL.
void RefuseUndeclaredNulls(const LogicalNode& root, const std::set<int>& cast_columns);

// Whether Flink writes a value such as -1 or '' for a NULL of a NOT NULL `type`. For the other types the placeholder is
// Java's null, which a row stores as NULL.
bool HasPlaceholder(const DataType& type);

}  // namespace lockstep
