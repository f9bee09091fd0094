#include "sql/planner/selectivity.h"

#include <algorithm>

namespace lockstep {

double EstimateSelectivity(const Expression& conjunct) {
  const std::string& name = conjunct.function_name;
  if (name == "=") return 0.15;
  if (name == "IS NOT NULL") return 0.9;
  return name.starts_with('<') || name.starts_with('>') ? 0.5 : 0.25;
}

bool HasUnstableSelectivity(const ExpressionPtr& conjunct) {
  const std::string& name = conjunct->function_name;
  if (name == "OR") return std::ranges::any_of(conjunct->arguments, HasUnstableSelectivity);
  if (name == "IS TRUE") return HasUnstableSelectivity(conjunct->arguments[0]);
  return name == "IS NULL" || name == "LIKE" || name == "CASE" || name == "AND" || IsColumn(*conjunct);
}

}  // namespace lockstep
