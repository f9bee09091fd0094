#pragma once

#include <CLI/CLI.hpp>

#include <filesystem>
#include <string>

#include "audit/stored_job.h"
#include "cli/cluster_options.h"

namespace lockstep {

// The arguments that name a job's SQL file and its entry in a store.
struct StoredJobArguments {
  std::filesystem::path job_path;
  std::string store = kDefaultStore;
  std::string job_name;

  void AddTo(CLI::App& command);
};

// Plans the SQL file as the job runs it. Throws PlanError if the file is not that job's.
PhysicalPlan PlanStoredJob(const std::filesystem::path& job_path, std::shared_ptr<ObjectStore> store,
                           const StoredJob& job);

}  // namespace lockstep
