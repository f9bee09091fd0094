#pragma once

#include <CLI/CLI.hpp>

// Each function adds one subcommand. Its callback throws PlanError for exit status 2, JobError for 3, or
// CLI::RuntimeError for any other status.
namespace lockstep {

void AddAuditCommand(CLI::App& app);
void AddClusterCommand(CLI::App& app);
void AddSavepointCommand(CLI::App& app);
void AddDiffCommand(CLI::App& app);
void AddGenerateCommand(CLI::App& app);
void AddExplainCommand(CLI::App& app);
void AddNodeCommand(CLI::App& app);
void AddReconcileCommand(CLI::App& app);
void AddReferenceCommand(CLI::App& app);
void AddRunCommand(CLI::App& app);
void AddStatusCommand(CLI::App& app);
void AddStopCommand(CLI::App& app);
void AddDeleteCommand(CLI::App& app);
void AddSubmitCommand(CLI::App& app);
void AddVerifyCommand(CLI::App& app);

}  // namespace lockstep
