#include <filesystem>
#include <fstream>
#include <map>
#include <memory>
#include <vector>

#include "cli/commands.h"
#include "cli/exit_status.h"
#include "common/error.h"
#include "reference/driver/row_comparison.h"

namespace lockstep {
namespace {

struct DiffArguments {
  std::array<std::filesystem::path, 2> directories;
  size_t max_row_count = 10;
};

// The committed files of each side, by their directory relative to the root: one entry for each sink.
using SinkFiles = std::map<std::string, std::array<std::vector<std::filesystem::path>, 2>>;

void AddCommittedFiles(const std::filesystem::path& root, int side, SinkFiles& files) {
  constexpr auto kOptions = std::filesystem::directory_options::follow_directory_symlink;
  for (auto entry = std::filesystem::recursive_directory_iterator(root, kOptions); entry != end(entry); ++entry) {
    const std::string name = entry->path().filename();
    if (name.starts_with('.') || name.starts_with('_')) {
      entry.disable_recursion_pending();
    } else if (entry->is_regular_file()) {
      files[entry->path().parent_path().lexically_relative(root)][side].push_back(entry->path());
    }
  }
}

RowScanner CreateLineScanner(const std::vector<std::filesystem::path>& paths) {
  return [&paths](const std::function<void(std::string_view)>& consume) {
    for (const std::filesystem::path& path : paths) {
      std::ifstream file(path, std::ios::binary);
      for (std::string line; std::getline(file, line);) consume(line);
      if (!file.eof()) throw JobError("cannot read '{}': {}", path.string(), std::generic_category().message(errno));
    }
  };
}

void PrintDifference(const std::string& sink_name, const RowComparison& comparison) {
  fmt::print("{}: {} of {} rows only in the first directory, {} of {} only in the second\n", sink_name,
             comparison.left_only_count, comparison.left_row_count, comparison.right_only_count,
             comparison.right_row_count);
  for (const auto& [row, excess_count] : comparison.examples) {
    const std::string repetition = std::abs(excess_count) > 1 ? fmt::format(" ({} times)", std::abs(excess_count)) : "";
    fmt::print("  {} {}{}\n", excess_count > 0 ? '<' : '>', row, repetition);
  }
}

void RunDiffCommand(const DiffArguments& arguments) {
  SinkFiles files;
  for (const int side : {0, 1}) AddCommittedFiles(std::filesystem::canonical(arguments.directories[side]), side, files);
  int64_t row_count = 0;
  int different_sink_count = 0;
  for (const auto& [sink_name, paths] : files) {
    const RowComparison comparison =
        CompareRows(CreateLineScanner(paths[0]), CreateLineScanner(paths[1]), arguments.max_row_count);
    row_count += comparison.left_row_count;
    if (comparison.IsEqual()) continue;
    ++different_sink_count;
    PrintDifference(sink_name, comparison);
  }
  if (different_sink_count > 0) {
    fmt::print("different: {} of {} sinks\n", different_sink_count, files.size());
    throw CLI::RuntimeError(kDifferentStatus);
  }
  fmt::print("equal: {} rows in {} sinks\n", row_count, files.size());
}

}  // namespace

void AddDiffCommand(CLI::App& app) {
  auto arguments = std::make_shared<DiffArguments>();
  CLI::App* command = app.add_subcommand(
      "diff", "Compare the committed rows of two output directories as multisets; exit status 1 if they differ");
  command->add_option("first", arguments->directories[0])->required()->check(CLI::ExistingDirectory);
  command->add_option("second", arguments->directories[1])->required()->check(CLI::ExistingDirectory);
  command->add_option("--max-rows", arguments->max_row_count, "Differing rows to show per sink")->capture_default_str();
  command->footer("Example:\n  lockstep diff expected output");
  command->callback([arguments] { RunDiffCommand(*arguments); });
}

}  // namespace lockstep
