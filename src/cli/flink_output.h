#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "cli/job_file.h"
#include "reference/driver/row_comparison.h"

namespace lockstep {

// The sinks of a Flink job, given as its SQL file or as a directory with each sink's lines under SINK/. They are paired
// with a Lockstep job's sinks by table name. Methods throw PlanError.
class FlinkOutput {
 public:
  // A directory must have the subdirectory of at least one of `sinks`.
  FlinkOutput(std::filesystem::path path, const std::vector<TablePtr>& sinks, JobConnectors connectors);

  RowScanner CreateScanner(const TableDefinition& sink) const;

  // Returns the connector of Flink's sink with the name of `sink`, or nullptr if the output is a directory.
  const Sink* FindConnector(const TableDefinition& sink) const;

  // Whether the rows of `sink` are read from files, which unlike a topic keep no trace of deleted rows.
  bool IsInFiles(const TableDefinition& sink) const;

  // Whether Flink writes to the path or topic of `sink`. Blocks.
  bool SharesDestination(const TableDefinition& sink) const;

  // As CreateScanner, without the topic of `sink` itself, its files and copies of them. Blocks.
  RowScanner CreateScannerWithoutSink(const TableDefinition& sink) const;

  // Returns the absolute path, the URL or the topic from which CreateScanner reads.
  std::string GetLocation(const TableDefinition& sink) const;

 private:
  const TableDefinition& GetSink(const std::string& name) const;

  std::filesystem::path path_;
  JobConnectors connectors_;  // Of the Lockstep job.
  std::optional<JobFile> job_;
};

// Returns a URL unchanged, and a path in canonical form.
std::string NormalizeLocation(const std::string& location);

RowScanner CreateSinkScanner(const JobConnectors& connectors, const TableDefinition& sink);

// Returns the distinct sinks of the queries, except those that keep no rows.
std::vector<TablePtr> ListReadableSinks(const LogicalPlan& plan, const JobConnectors& connectors,
                                        const std::vector<int>& query_indexes);

// Returns milliseconds, or nothing for an empty `text`. Throws PlanError.
std::optional<int64_t> ParseLocalTime(const char* option_name, const std::string& text);

}  // namespace lockstep
