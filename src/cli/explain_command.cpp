#include <memory>

#include "cli/commands.h"
#include "cli/job_file.h"

namespace lockstep {

void AddExplainCommand(CLI::App& app) {
  struct Arguments {
    std::filesystem::path job_path;
    std::string operators = "native";
  };
  auto arguments = std::make_shared<Arguments>();
  CLI::App* command = app.add_subcommand("explain", "Show how each query of a job runs, without reading any input");
  command->add_option("job", arguments->job_path, "The job's SQL file")->required();
  command->add_option("--operators", arguments->operators, "Which operators to plan")
      ->check(CLI::IsMember({"native", "reference"}))
      ->capture_default_str();
  command->footer("Example:\n  lockstep explain job.sql");
  command->callback([arguments] {
    const PlannerOptions options{.reference_fraction = arguments->operators == "reference" ? 1.0 : 0.0};
    const JobFile job = LoadJobFile(arguments->job_path, {.allows_limit = true});
    EnforceRefusals(job);
    fmt::print("{}", ExplainPlan(PlanJobFile(job, options)));
  });
}

}  // namespace lockstep
