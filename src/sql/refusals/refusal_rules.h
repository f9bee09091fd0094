#pragma once

#include <vector>

#include "sql/parser/syntax.h"
#include "sql/relation/relation.h"

// Forms that Lockstep can plan, but whose rows can differ from Flink's. Each rule returns the Query::refusals of a
// query's bound relation, whose root is the projection for the sink. None may throw, since stored queries pass them
// too.
namespace lockstep {

using Refusals = std::vector<Refusal>;

// Returns the select list into which Flink merges the sink's casts before any other rewrite, or nullptr.
const Relation* FindOutermostSelect(const Relation& query);

// Those that the binder has attached to expressions (binder/doubtful_casts.h).
Refusals CollectAttachedRefusals(const Relation& query);

// The conversion to FLOAT of a column that holds a constant of over 7 digits.
Refusals FindLongFloatConstants(const Relation& query);

// Uses of a DECIMAL that can be NULL although Flink declares it NOT NULL, and so rewrites by two-valued logic: the
// sample variance of a NOT NULL argument, and a candidate of IN or CASE that exceeds the type of its operand.
Refusals FindUndeclaredDecimalNulls(const Relation& query);

// A constant condition on a window bound inside an aggregate whose result depends on slicing.
Refusals FindConstantBoundTests(const Relation& query);

// Results that depend on the order of the entries of a MAP from an Avro file.
Refusals FindAvroMapOrderUses(const Relation& query);

// A table of 'debezium-json' whose format's metadata Flink reads as NULL.
Refusals FindLostFormatMetadata(const Relation& query);

// UNNEST of a constant with a TTL, a PRIMARY KEY, or an operator above it that depends on the order or time of rows.
Refusals FindConstantUnnest(const RelationPtr& query, bool has_state_ttl);

// An IFNULL whose fallback only Flink reads, if that may be a window bound and the aggregate depends on slicing.
Refusals FindOmittedBoundUses(const Relation& query);

// A call with OVER, such as an unbounded ROW_NUMBER, on which no output depends, unless both planners remove it.
// `filtered_query` is `query` after PushFilters.
Refusals FindUnusedOverCalls(const Relation& query, const Relation& filtered_query);

// A comparison of a ROW_NUMBER with a number that is no integer, after PushFilters.
Refusals FindFractionalRankBounds(const Relation& query);

// The next three rules read the query after its filters have moved and its columns have been pruned.

// A filter or key of an aggregate that depends on slicing, if it reads the window only where Flink may simplify that.
Refusals FindRemovableBoundUses(const Relation& query);

// An outer join on whose padded input no output depends, and whose number of matches makes no difference.
Refusals FindRemovableJoins(const Relation& query);

// An aggregation by a key that Flink takes for unique, although it can repeat.
Refusals FindRemovableAggregates(const Relation& query);

// A lookup among NOT NULL elements that a filtered subquery selects with an OVER aggregate or a ROW_NUMBER, if
// `pruned_query` still has it. Flink stores the placeholder of a missing element below that operator.
Refusals FindLookupsAboveOver(const Relation& query, const Relation& pruned_query);

// A regular join with a TTL, unless Flink is certain to store the same columns. `root` is the plan of `pruned_query`.
Refusals FindUncertainStoredColumns(const Relation& query, const Relation& pruned_query, const LogicalNode& root);

// A window join, Top-N or deduplication whose rows of one key can belong to different sessions with the same end. This
// rule reads the operators instead, since they show which rows form the sessions.
Refusals FindConfusableSessions(const LogicalNodePtr& root);

// A stored plan that differs from what its text compiles to now, in a part that the planner has changed only to correct
// rows: an operator, a TTL, the comparison of two aliases, or a cast to a length beside a union.
Refusals FindReplacedOperators(const Query& stored_query, const Query& compiled_query);

}  // namespace lockstep
