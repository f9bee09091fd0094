#pragma once

#include <CLI/CLI.hpp>

#include <filesystem>
#include <string>

#include "cli/query_selection.h"

namespace lockstep {

// The options of `lockstep diff JOB.sql FLINK`.
struct ShadowDiffOptions {
  QuerySelection queries;
  std::string from;
  std::string until;
  bool includes_all_windows = false;
  bool skips_input = false;
  std::string store;
  std::string job_name;
  std::filesystem::path override_path;

  void AddTo(CLI::App& command);
};

// Compares a job's sinks with those of a Flink job, given as SQL or as an output directory, and prints the result.
// Returns whether rows were compared and every difference is explained.
bool RunShadowDiff(const std::filesystem::path& job_path, const std::filesystem::path& flink_path,
                   const ShadowDiffOptions& options, size_t max_example_count);

}  // namespace lockstep
