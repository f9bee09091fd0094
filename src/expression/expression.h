#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/error.h"
#include "common/refusal.h"
#include "types/data_type.h"
#include "types/time_zone.h"
#include "types/type_constraints.h"
#include "types/value.h"

namespace lockstep {

class Kernel;
struct Expression;
using ExpressionPtr = std::shared_ptr<const Expression>;

// A NULL that a call can return although the code that Flink generates for it has a NOT NULL type.
struct UndeclaredNull {
  enum class Cause { kNone, kMissingElement, kNullRow, kPaddedRow, kInvalidPadding, kEmptyAggregate };

  Cause cause = Cause::kNone;
  // Flink reduces this argument of a call, whose lookup misses in every row, to the placeholder.
  bool is_reduced = false;
  SqlLocation location;
};

// An immutable, typed scalar expression over the columns of one row.
struct Expression {
  enum class Kind { kColumn, kLiteral, kCall };

  Kind kind = Kind::kLiteral;
  DataType type;
  int column_index = -1;
  Value literal;
  std::string function_name;
  std::vector<ExpressionPtr> arguments;
  TimeZone time_zone;  // The job's zone, for calls that depend on it.

  // Computes a call from the values of all its arguments. It is nullptr for AND, OR and CASE, which skip arguments.
  std::shared_ptr<const Kernel> kernel;
  // Whether Flink holds a STRING result only as UTF-8 bytes. Two strings that it also holds as Java objects compare in
  // UTF-16 order, and all others in UTF-8 order.
  bool is_serialized = false;
  // Whether it is NULL only after a DECIMAL overflow. The simplifications that depend on it are part of the plan's
  // identity, so it must not come to cover further calls.
  bool is_not_null = false;
  // Those of the syntax that it was bound from. A rewrite need not keep them.
  TypeConstraints constraints;
  UndeclaredNull undeclared_null;
  // Of a literal: the literal that it was converted from, if Flink's planner can still see that one.
  ExpressionPtr original_literal;
  // It is the implicit cast between TIMESTAMP and TIMESTAMP_LTZ of an operand of <, <=, > or >=, outside UTC.
  bool is_implicit_zone_conversion = false;
  bool is_if = false;  // A CASE that was written as IF. Only the planner may depend on it.
  // It was written as CAST, FLOOR, CEIL or TRIM, whatever it resolved to. Only the planner may depend on it.
  bool is_explicit_conversion = false;
  // It is the call that such a conversion resolved to, and not the conversion's unchanged operand.
  bool is_conversion_call = false;
  // It was written as the cast of a timestamp column to its own type. Only the planner may depend on it.
  bool is_identity_cast = false;
  // Of COALESCE or a test for NULL: its first argument was declared NOT NULL, so Flink overlooks a DECIMAL overflow.
  bool overlooks_null = false;
  // The second argument of an IFNULL around it that `is_not_null` has removed, or a NULL literal if that is no literal.
  ExpressionPtr omitted_fallback;
  // Flink casts this value to its type with this length, and may merge that cast with one behind a column.
  std::optional<DeclaredLength> pending_cast_length;
  size_t node_count = 1;
  // Of the written call or cast that it was bound from, also if that was folded. Only the planner may depend on it.
  SqlLocation call_location;
  std::shared_ptr<const Refusal> refusal;  // For Query::refusals, or nullptr. Only the planner may depend on it.
};

// `is_serialized` is true for a column that has passed through an exchange or through state.
ExpressionPtr MakeColumnReference(int column_index, DataType type, bool is_serialized = false,
                                  bool is_not_null = false);
ExpressionPtr MakeLiteral(Value value, DataType type);

// Returns a copy of `expression` that has `constraints`.
ExpressionPtr AttachConstraints(const ExpressionPtr& expression, TypeConstraints constraints);

// Returns `replacement` with the Expression::omitted_fallback of `original`.
ExpressionPtr KeepOmittedFallback(const Expression& original, const ExpressionPtr& replacement);

// Resolves a function, inserts implicit casts and infers the result type as Flink does. Throws PlanError, without a
// location, for an unknown function or unsupported argument types.
//
// `function_name` is upper case. Syntax with keywords is a call too, and a keyword argument is a STRING literal:
//   + - * / %  NEGATE  = <> < <= > >=  AND OR NOT (AND and OR take two or more arguments)  ||
//   "IS NULL"  "IS NOT NULL"  "IS TRUE"  "IS NOT TRUE"  "IS FALSE"  "IS NOT FALSE"
//   "IS DISTINCT FROM"  "IS NOT DISTINCT FROM"  IN(value, candidate...)
//   CASE(condition, result, ..., else_result)  LIKE(text, pattern[, escape])  SIMILAR(text, pattern[, escape])
//   ITEM(array or map, index or key)  FIELD(row, 'name')  ROW(field...)  ARRAY(element...)  MAP(key, value, ...)
//   EXTRACT('UNIT', time)  FLOOR(time, 'UNIT')  CEIL(time, 'UNIT')  TIMESTAMPADD('UNIT', count, time)
//   TIMESTAMPDIFF('UNIT', from, to)  TRIM('BOTH' | 'LEADING' | 'TRAILING', characters, text)
//   POSITION(part, text)  SUBSTRING(text, from[, length])  OVERLAY(text, part, from[, length])
//   JSON_VALUE(text, path[, on_empty, default_on_empty, on_error, default_on_error]), where each behavior is 'NULL',
//     'ERROR' or 'DEFAULT' and both defaults are literals, possibly NULL, of the RETURNING type
ExpressionPtr MakeCall(const std::string& function_name, std::vector<ExpressionPtr> arguments,
                       const TimeZone& time_zone = {});

// The call CAST or TRY_CAST. Returns `argument` if it has that type. Throws PlanError if Flink has no such cast.
ExpressionPtr MakeCast(ExpressionPtr argument, const DataType& type, const TimeZone& time_zone = {},
                       bool is_try_cast = false);

// The type to which Flink converts the branches of a CASE or a UNION ALL. Throws PlanError if there is none.
DataType FindCommonType(const DataType& left, const DataType& right);
DataType FindCommonType(const std::vector<ExpressionPtr>& expressions);

// Whether Flink converts `source` to `target` in an INSERT without a CAST.
bool CanCastImplicitly(const DataType& source, const DataType& target);

// Whether evaluation can throw JobError for some row.
bool CanFail(const Expression& expression);

// Returns text that is equal for two expressions if and only if they are structurally equal. Columns print as $index.
std::string ToString(const Expression& expression);

// Returns the sorted, distinct indexes of the columns that `expression` reads.
std::vector<int> CollectColumns(const Expression& expression);

// Returns `expression` with each column reference replaced by an expression of the same type.
ExpressionPtr ReplaceColumns(const ExpressionPtr& expression,
                             const std::function<ExpressionPtr(const Expression& column)>& get_replacement);

}  // namespace lockstep
