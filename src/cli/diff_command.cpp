#include <filesystem>
#include <map>
#include <memory>
#include <vector>

#include "cli/commands.h"
#include "cli/committed_files.h"
#include "cli/exit_status.h"
#include "cli/shadow_diff.h"
#include "cli/text_table.h"
#include "common/error.h"
#include "reference/driver/row_comparison.h"

namespace lockstep {
namespace {

struct DiffArguments {
  std::array<std::filesystem::path, 2> paths;
  size_t max_row_count = 10;
  ShadowDiffOptions shadow;
};

// The committed files of each side, by their directory relative to the root: one entry for each sink.
using SinkFiles = std::map<std::string, std::array<std::vector<std::filesystem::path>, 2>>;

void AddCommittedFiles(const std::filesystem::path& root, int side, SinkFiles& files) {
  for (const std::filesystem::path& path : ListCommittedFiles(root)) {
    files[path.parent_path().lexically_relative(root)][side].push_back(path);
  }
}

void PrintDifference(const std::string& sink_name, const RowComparison& comparison) {
  fmt::print("{}: {} of {} rows only in the first directory, {} of {} only in the second\n", sink_name,
             comparison.left_only_count, comparison.left_row_count, comparison.right_only_count,
             comparison.right_row_count);
  for (const auto& [row, excess_count] : comparison.examples) {
    const std::string repetition = std::abs(excess_count) > 1 ? fmt::format(" ({} times)", std::abs(excess_count)) : "";
    fmt::print("  {} {}{}\n", excess_count > 0 ? '<' : '>', MakePrintable(row), repetition);
  }
}

// Parquet files with different bytes can have the same rows, and only the job declares how to compare those.
void RefuseParquetFiles(const std::vector<std::filesystem::path>& paths) {
  for (const std::filesystem::path& path : paths) {
    if (path.extension() != ".parquet") continue;
    throw PlanError("'{}' has no lines to compare; use 'lockstep diff JOB.sql DIRECTORY --all-windows'", path.string());
  }
}

void CompareDirectories(const DiffArguments& arguments) {
  SinkFiles files;
  for (const int side : {0, 1}) AddCommittedFiles(std::filesystem::canonical(arguments.paths[side]), side, files);
  int64_t row_count = 0;
  int different_sink_count = 0;
  for (const auto& [sink_name, paths] : files) {
    const RowComparison comparison =
        CompareRows(CreateLineScanner(paths[0]), CreateLineScanner(paths[1]), arguments.max_row_count);
    row_count += comparison.left_row_count;
    if (comparison.IsEqual()) continue;
    for (const int side : {0, 1}) RefuseParquetFiles(paths[side]);
    ++different_sink_count;
    PrintDifference(sink_name, comparison);
  }
  if (different_sink_count > 0) {
    fmt::print("different: {} of {} sinks\n", different_sink_count, files.size());
    throw CLI::RuntimeError(kDifferentStatus);
  }
  fmt::print("equal: {} rows in {} sinks\n", row_count, files.size());
}

void RunDiffCommand(const DiffArguments& arguments, const CLI::App& shadow_options) {
  const auto& [first, second] = arguments.paths;
  if (!is_directory(first)) {
    if (!RunShadowDiff(first, second, arguments.shadow, arguments.max_row_count))
      throw CLI::RuntimeError(kDifferentStatus);
    return;
  }
  if (!is_directory(second) || shadow_options.count_all() > 0) {
    throw PlanError("'{}' is a directory; a comparison with a Flink job takes Lockstep's SQL file first",
                    first.string());
  }
  CompareDirectories(arguments);
}

}  // namespace

void AddDiffCommand(CLI::App& app) {
  auto arguments = std::make_shared<DiffArguments>();
  CLI::App* command = app.add_subcommand(
      "diff", "Compare two output directories, or a job's output with Flink's; exit status 1 if they differ");
  command->add_option("first", arguments->paths[0], "An output directory, or the SQL file of the Lockstep job")
      ->required()
      ->check(CLI::ExistingPath);
  command->add_option("second", arguments->paths[1], "An output directory, or the SQL file of the Flink job")
      ->required()
      ->check(CLI::ExistingPath);
  command->add_option("--max-rows", arguments->max_row_count, "Differences to show per sink")->capture_default_str();
  CLI::App* shadow_options = command->add_option_group("With a job");
  arguments->shadow.AddTo(*shadow_options);
  command->footer(
      "With a job, only windows that both sides have completed are compared, and differences that the input explains\n"
      "give exit status 0.\n\nExamples:\n  lockstep diff expected output\n"
      "  lockstep diff shadow.sql flink.sql --store .lockstep");
  command->callback([arguments, shadow_options] { RunDiffCommand(*arguments, *shadow_options); });
}

}  // namespace lockstep
