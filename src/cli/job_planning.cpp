#include "cli/job_file.h"

namespace lockstep {

PhysicalPlan PlanJobFile(const JobFile& job, const PlannerOptions& options) {
  try {
    return CreatePhysicalPlan(job.plan, job.connectors, options);
  } catch (const PlanError& error) {
    throw QuoteJobFile(job, error);
  }
}

}  // namespace lockstep
