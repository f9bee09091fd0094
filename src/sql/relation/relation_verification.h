#pragma once

#include <string_view>

#include "sql/relation/relation.h"

namespace lockstep {

// Asserts that each expression in `relation` reads columns of its inputs with their types, and that projections,
// filters and unions have the types that they compute. Throws InternalError that names `producer`.
void VerifyRelation(const Relation& relation, std::string_view producer);

}  // namespace lockstep
