#include <spdlog/spdlog.h>

#include <csignal>

#include "cli/commands.h"
#include "cli/exit_status.h"
#include "cli/logging.h"

namespace {

int RunCommand(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  lockstep::EnableTextLogs();

  CLI::App app("Runs Flink SQL window queries with exactly the reference engine's answers.", "lockstep");
  app.set_version_flag("--version", "lockstep " LOCKSTEP_VERSION);
  app.require_subcommand(1);
  lockstep::AddRunCommand(app);
  lockstep::AddClusterCommand(app);
  lockstep::AddNodeCommand(app);
  lockstep::AddSubmitCommand(app);
  lockstep::AddStatusCommand(app);
  lockstep::AddStopCommand(app);
  lockstep::AddDeleteCommand(app);
  lockstep::AddVerifyCommand(app);
  lockstep::AddAuditCommand(app);
  lockstep::AddSavepointCommand(app);
  lockstep::AddDiffCommand(app);
  lockstep::AddReconcileCommand(app);
  lockstep::AddExplainCommand(app);
  lockstep::AddReferenceCommand(app);
  lockstep::AddGenerateCommand(app);
  // Set last, because a command would inherit it.
  app.footer("Examples:\n  lockstep explain job.sql\n  lockstep run job.sql\n  lockstep run --help");

  try {
    app.parse(argc, argv);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : lockstep::kRefusedStatus;
  } catch (const std::exception& error) {
    lockstep::PrintOutcome(spdlog::level::err, error.what());
    return lockstep::GetExitStatus(error);
  }
  return 0;
}

}  // namespace

int main(int argc, char** argv) {
  const int status = RunCommand(argc, argv);
  // A node's threads may still be running, so static objects must not be destroyed.
  std::cout.flush();
  std::fflush(nullptr);
  std::quick_exit(status);
}
