#include "cli/stored_job_options.h"

#include "checkpoint/plan_identity.h"
#include "cli/job_file.h"

namespace lockstep {

void StoredJobArguments::AddTo(CLI::App& command) {
  command.add_option("job", job_path, "The job's SQL file")->required()->type_name("JOB.sql");
  AddStoreOption(command, store);
  command.add_option("--name", job_name, "The job's name, if the store has several");
}

PhysicalPlan PlanStoredJob(const std::filesystem::path& job_path, const StoredJob& job) {
  PhysicalPlan plan = PlanJobFile(LoadJobFile(job_path), GetPlannerOptions(job.manifest.spec()));
  CheckPlanMatchesManifest(plan, job.manifest);
  return plan;
}

}  // namespace lockstep
