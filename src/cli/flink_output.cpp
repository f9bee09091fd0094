#include "cli/flink_output.h"

#include <absl/strings/str_replace.h>
#include <absl/time/civil_time.h>
#include <absl/time/time.h>

#include <algorithm>
#include <set>

#include "cli/committed_files.h"
#include "connectors/filesystem/file_sink_reader.h"
#include "connectors/line_joiner.h"
#include "connectors/payload_layout.h"
#include "connectors/sink_reader.h"
#include "formats/bulk_format.h"
#include "plan/option_reader.h"
#include "reference/driver/output_writer.h"
#include "store/object_store.h"

namespace lockstep {
namespace {

// Flink creates a sink's directory with its first row.
std::vector<std::filesystem::path> ListSinkFiles(const std::filesystem::path& directory) {
  return is_directory(directory) ? ListCommittedFiles(directory) : std::vector<std::filesystem::path>();
}

RowScanner CreateFileScanner(const TableDefinition& sink, std::vector<std::filesystem::path> paths) {
  const PayloadLayout layout = DescribeSinkPayload(sink);
  if (layout.bulk_format) {
    return [layout, paths = std::move(paths)](const TextConsumer& consume) {
      for (const std::filesystem::path& path : paths) {
        if (path.filename() == kReferenceFileName) {  // Already in the text format.
          CreateLineScanner({path})(consume);
          continue;
        }
        const std::string content = OpenObjectStore(path.parent_path())->Read(path.filename()).value_or("");
        ReadFileRecords(*layout.bulk_format, path.native(), content, consume);
      }
    };
  }
  RowScanner scan_lines = CreateLineScanner(std::move(paths));
  const std::shared_ptr<const Format> format = layout.format;
  if (!format->GetFileHeader().empty()) return scan_lines;
  return [format, scan_lines](const TextConsumer& consume) { JoinRecordLines(*format, scan_lines, consume); };
}

std::optional<std::string> FindNormalizedPath(const TableDefinition& table) {
  const std::optional<std::string> path = OptionReader(table).FindString("path");
  if (!path) return std::nullopt;
  std::string location = NormalizeLocation(path->starts_with("file:") ? path->substr(path->find(':') + 1) : *path);
  while (location.ends_with('/')) location.pop_back();
  return location;
}

}  // namespace

FlinkOutput::FlinkOutput(std::filesystem::path path, const std::vector<TablePtr>& sinks, JobConnectors connectors)
    : path_(std::move(path)), connectors_(std::move(connectors)) {
  if (!is_directory(path_)) {
    job_ = LoadJobFile(path_);
  } else if (!sinks.empty() &&
             std::ranges::none_of(sinks, [&](const TablePtr& sink) { return is_directory(path_ / sink->name); })) {
    throw PlanError(
        "'{}' has no subdirectory with the name of a selected sink, such as '{}'; give the directory that has each "
        "sink's files under SINK/, or the Flink job's SQL file",
        path_.string(), (path_ / sinks.front()->name).string());
  }
}

RowScanner FlinkOutput::CreateScanner(const TableDefinition& sink) const {
  if (job_) return CreateSinkScanner(job_->connectors, GetSink(sink.name));
  return CreateFileScanner(sink, ListSinkFiles(path_ / sink.name));
}

const Sink* FlinkOutput::FindConnector(const TableDefinition& sink) const {
  return job_ ? job_->connectors.sinks.at(GetSink(sink.name).table_index).get() : nullptr;
}

bool FlinkOutput::IsInFiles(const TableDefinition& sink) const {
  return !job_ || FindNormalizedPath(GetSink(sink.name)).has_value();
}

bool FlinkOutput::SharesDestination(const TableDefinition& sink) const {
  if (!job_) return false;
  const TableDefinition& flink_sink = GetSink(sink.name);
  const std::optional<std::string> path = FindNormalizedPath(sink);
  return (path && path == FindNormalizedPath(flink_sink)) ||
         connectors_.sinks.at(sink.table_index)->GetReader().HasEquivalentUrl(FindConnector(sink)->GetReader());
}

RowScanner FlinkOutput::CreateScannerWithoutSink(const TableDefinition& sink) const {
  if (job_) return SharesDestination(sink) ? CreateLineScanner({}) : CreateScanner(sink);
  // Both engines put a random id in a file's name.
  const auto identify_file = [](const std::filesystem::path& file) {
    return std::pair(weakly_canonical(file).filename(), file_size(file));
  };
  std::set<std::pair<std::filesystem::path, uintmax_t>> own_files;
  if (const std::optional<std::string> path = FindNormalizedPath(sink)) {
    for (const std::filesystem::path& file : ListSinkFiles(*path)) own_files.insert(identify_file(file));
  }
  std::vector<std::filesystem::path> paths = ListSinkFiles(path_ / sink.name);
  std::erase_if(paths, [&](const std::filesystem::path& file) { return own_files.contains(identify_file(file)); });
  return CreateFileScanner(sink, std::move(paths));
}

std::string FlinkOutput::GetLocation(const TableDefinition& sink) const {
  std::string path = path_ / sink.name;
  if (job_) {
    if (std::optional<std::string> url = FindConnector(sink)->GetReader().GetUrl()) return *std::move(url);
    path = OptionReader(GetSink(sink.name)).FindString("path").value_or(path);
  }
  return NormalizeLocation(path);
}

std::string NormalizeLocation(const std::string& location) {
  if (location.empty() || location.find("://") != std::string::npos) return location;
  return (weakly_canonical(std::filesystem::absolute(location)) / "").parent_path();
}

const TableDefinition& FlinkOutput::GetSink(const std::string& name) const {
  const std::vector<Query>& queries = job_->plan.queries;
  const auto query = std::ranges::find(queries, name, [](const Query& entry) { return entry.sink->name; });
  if (query == queries.end()) {
    throw PlanError("no query of '{}' writes to `{}`; select the sinks with --sink", path_.string(), name);
  }
  return *query->sink;
}

RowScanner CreateSinkScanner(const JobConnectors& connectors, const TableDefinition& sink) {
  return [connector = connectors.sinks.at(sink.table_index)](const auto& consume) {
    connector->GetReader().ReadCommitted(consume);
  };
}

std::vector<TablePtr> ListReadableSinks(const LogicalPlan& plan, const JobConnectors& connectors,
                                        const std::vector<int>& query_indexes) {
  std::vector<TablePtr> sinks;
  for (const int query_index : query_indexes) {
    const TablePtr& sink = plan.queries[query_index].sink;
    const bool keeps_rows = connectors.sinks.at(sink->table_index)->GetProperties().keeps_rows;
    if (keeps_rows && std::ranges::count(sinks, sink) == 0) sinks.push_back(sink);
  }
  return sinks;
}

std::optional<int64_t> ParseLocalTime(const char* option_name, const std::string& text) {
  if (text.empty()) return std::nullopt;
  if (absl::Time time; absl::ParseTime("%Y-%m-%d %H:%M:%E*S", text, &time, nullptr)) return absl::ToUnixMillis(time);
  absl::CivilSecond time;
  if (!absl::ParseLenientCivilTime(absl::StrReplaceAll(text, {{" ", "T"}}), &time)) {
    throw PlanError("{}: '{}' is not a time such as '2024-01-01 10:00:00'", option_name, text);
  }
  return (time - absl::CivilSecond(1970)) * 1000;
}

}  // namespace lockstep
