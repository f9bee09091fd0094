#pragma once

#include <CLI/CLI.hpp>

#include <string>
#include <vector>

#include "plan/logical_plan.h"

namespace lockstep {

// The options that say which queries the reference engine runs, and on how many threads.
struct QuerySelection {
  std::vector<std::string> sink_names;
  int thread_count = 1;

  void AddTo(CLI::App& command);

  // Returns query indexes. Throws PlanError for an unknown sink.
  std::vector<int> SelectFrom(const LogicalPlan& plan) const;
};

}  // namespace lockstep
