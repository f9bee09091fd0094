#pragma once

#include "expression/expression.h"

// Flink's cast of a MAP fills a java.util.HashMap with the converted entries.
namespace lockstep {

// Whether Flink converts the values of `source` for a cast to `target`, if lengths are left aside.
bool ConvertsValues(const DataType& source, const DataType& target);

// Keeps the last value of each key and puts `entries` in the order of that table. `key_type` is not nested or BYTES.
void ApplyMapCastOrder(const DataType& key_type, Row& entries);

bool HasMapType(const DataType& type);

// Whether the value of `expression` can hold a MAP that it converts.
bool HasMapCast(const ExpressionPtr& expression);

bool ListsMapEntries(const Expression& call);

// Whether `call` lists the entries of a converted MAP. Release 0.2.0 kept their order, so state that such a call has
// fed has another meaning.
bool DependsOnMapCastOrder(const Expression& call);

}  // namespace lockstep
