#pragma once

#include <filesystem>
#include <string>

#include "common/error.h"
#include "connectors/connector.h"
#include "physical/physical_plan.h"
#include "sql/compile_job.h"

namespace lockstep {

// A job's SQL file, compiled and with validated table options.
struct JobFile {
  std::filesystem::path path;
  std::string sql;
  LogicalPlan plan;
  JobConnectors connectors;
};

// Throws PlanError if the file cannot be read.
std::string ReadSqlFile(const std::filesystem::path& path);

// Returns `error` with the file, the line and the column in its text, and the line quoted.
PlanError QuoteJobFile(const JobFile& job, const PlanError& error);

// Calls `function`, and applies QuoteJobFile to a PlanError that has a location.
template <typename Function>
auto QuoteLocatedErrors(const JobFile& job, const Function& function) {
  try {
    return function();
  } catch (const PlanError& error) {
    if (error.location().line == 0) throw;
    throw QuoteJobFile(job, error);
  }
}

// Both throw PlanError whose text names the file, line and column and quotes the line.
JobFile LoadJobFile(const std::filesystem::path& path, const CompileOptions& options = {});
PhysicalPlan PlanJobFile(const JobFile& job, const PlannerOptions& options);

// Throws such an error for the first of Query::refusals. For a command that has no stored job.
void EnforceRefusals(const JobFile& job);

}  // namespace lockstep
