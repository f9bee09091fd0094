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

// A window join, Top-N or deduplication whose rows of one key can belong to different sessions with the same end. This
// rule reads the operators instead, since they show which rows form the sessions.
Refusals FindConfusableSessions(const LogicalNodePtr& root);

}  // namespace lockstep
