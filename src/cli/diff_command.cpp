#include <filesystem>
#include <map>
#include <memory>
#include <vector>

#include "cli/commands.h"
#include "cli/committed_files.h"
#include "cli/exit_status.h"
#include "cli/row_files.h"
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

struct SinkFiles {
  std::optional<RowFileFormat> format;                      // If `reference` has written one of the sides.
  std::array<std::vector<std::filesystem::path>, 2> paths;  // The committed files of each side.
};

// Returns the sinks by their directory relative to the roots. Without a recorded format, each partition counts as one.
std::map<std::filesystem::path, SinkFiles> GroupFilesBySink(const std::array<std::filesystem::path, 2>& roots) {
  std::map<std::filesystem::path, SinkFiles> directories;
  for (const int side : {0, 1}) {
    for (const std::filesystem::path& path : ListCommittedFiles(roots[side])) {
      SinkFiles& files = directories[path.parent_path().lexically_relative(roots[side])];
      if (files.paths[side].empty() && !files.format) files.format = ReadRowFileFormat(path.parent_path());
      files.paths[side].push_back(path);
    }
  }
  std::map<std::filesystem::path, SinkFiles> sinks;
  for (const auto& [directory, files] : directories) {
    std::filesystem::path root = directory;
    while (root.filename().native().find('=') != std::string::npos) root = root.parent_path();
    const auto outer = directories.find(root.empty() ? "." : root);
    const bool is_partition = !files.format && outer != directories.end() && outer->second.format &&
                              outer->second.format->partition_key_count != 0;
    SinkFiles& sink = sinks[is_partition ? outer->first : directory];
    if (files.format) sink.format = files.format;
    for (const int side : {0, 1}) std::ranges::copy(files.paths[side], std::back_inserter(sink.paths[side]));
  }
  return sinks;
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
  const std::array roots = {canonical(arguments.paths[0]), canonical(arguments.paths[1])};
  const std::map<std::filesystem::path, SinkFiles> files = GroupFilesBySink(roots);
  int64_t row_count = 0;
  int different_sink_count = 0;
  for (const auto& [sink_name, sink] : files) {
    const RowFileFormat format = sink.format.value_or(InferRowFileFormat(sink.paths));
    const auto create_scanner = [&](int side) {
      return CreateRowScanner(format, (roots[side] / sink_name).lexically_normal(), sink.paths[side]);
    };
    const RowComparison comparison = CompareRows(create_scanner(0), create_scanner(1), arguments.max_row_count);
    row_count += comparison.left_row_count;
    if (comparison.IsEqual()) continue;
    for (const int side : {0, 1}) {
      if (!sink.format) RefuseParquetFiles(sink.paths[side]);
    }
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
