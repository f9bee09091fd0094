#pragma once

#include <absl/strings/match.h>

#include "plan/logical_plan.h"
#include "types/failing_results.h"

namespace lockstep {

inline bool SkipsFailingResults(const LogicalPlan& plan) {
  const auto setting = plan.settings.find(kSkipFailingResultsKey);
  return setting != plan.settings.end() && absl::EqualsIgnoreCase(setting->second.value, "true");
}

}  // namespace lockstep
