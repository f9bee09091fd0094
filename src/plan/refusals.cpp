#include "plan/refusals.h"

#include <fmt/ranges.h>

#include <tuple>

namespace lockstep {

void EnforceRefusals(const Query& query) {
  if (!query.refusals.empty()) throw PlanError(query.refusals.front().location, "{}", query.refusals.front().message);
}

std::string DescribeRefusals(const LogicalPlan& plan) {
  std::map<std::tuple<int, int, std::string_view>, std::vector<std::string_view>> sink_names;
  for (const Query& query : plan.queries) {
    for (const auto& [location, message] : query.refusals)
      sink_names[{location.line, location.column, message}].push_back(query.sink->name);
  }
  std::vector<std::string> lines;
  for (const auto& [refusal, names] : sink_names) {
    const auto& [line, column, message] = refusal;
    lines.push_back(fmt::format(
        "the stored query of '{}'{} continues, but a new or edited one would be refused at line {}, column {}: {}",
        names.front(), names.size() > 1 ? fmt::format(" (and {} more)", names.size() - 1) : "", line, column, message));
  }
  return fmt::to_string(fmt::join(lines, "\n"));
}

}  // namespace lockstep
