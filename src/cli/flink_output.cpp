#include "cli/flink_output.h"

#include <absl/strings/str_replace.h>
#include <absl/time/civil_time.h>
#include <absl/time/time.h>

#include <algorithm>

#include "cli/committed_files.h"
#include "connectors/kafka/message_layout.h"
#include "connectors/line_joiner.h"
#include "plan/option_reader.h"

namespace lockstep {

FlinkOutput::FlinkOutput(std::filesystem::path path, const std::vector<TablePtr>& sinks) : path_(std::move(path)) {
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
  // Flink creates a sink's directory with its first row.
  const std::filesystem::path directory = path_ / sink.name;
  RowScanner scan_lines =
      CreateLineScanner(is_directory(directory) ? ListCommittedFiles(directory) : std::vector<std::filesystem::path>());
  OptionReader options(sink);
  const std::shared_ptr<const Format> format = ReadMessageLayout(options).value.format;
  if (!format->GetFileHeader().empty()) return scan_lines;
  return [format, scan_lines](const TextConsumer& consume) { JoinRecordLines(*format, scan_lines, consume); };
}

const Sink* FlinkOutput::FindConnector(const TableDefinition& sink) const {
  return job_ ? job_->connectors.sinks.at(GetSink(sink.name).table_index).get() : nullptr;
}

bool FlinkOutput::SharesDestination(const TableDefinition& sink) const {
  const auto get_destination = [](const TableDefinition& table) {
    OptionReader options(table);
    return std::array{options.FindString("path"), options.FindString("topic"),
                      options.FindString("properties.bootstrap.servers")};
  };
  return job_ && get_destination(GetSink(sink.name)) == get_destination(sink);
}

std::string FlinkOutput::GetLocation(const TableDefinition& sink) const {
  std::string path = path_ / sink.name;
  if (job_) {
    OptionReader options(GetSink(sink.name));
    if (const std::optional<std::string> topic = options.FindString("topic")) {
      return fmt::format("kafka://{}/{}", options.FindString("properties.bootstrap.servers").value_or(""), *topic);
    }
    path = options.FindString("path").value_or(path);
  }
  if (path.find("://") != std::string::npos) return path;
  return (weakly_canonical(std::filesystem::absolute(path)) / "").parent_path();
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
  return
      [connector = connectors.sinks.at(sink.table_index)](const auto& consume) { connector->ReadCommitted(consume); };
}

std::vector<TablePtr> ListReadableSinks(const LogicalPlan& plan, const std::vector<int>& query_indexes) {
  std::vector<TablePtr> sinks;
  for (const int query_index : query_indexes) {
    const TablePtr& sink = plan.queries[query_index].sink;
    const std::string& connector = sink->options.at("connector").value;
    if (connector != "print" && connector != "blackhole" && std::ranges::count(sinks, sink) == 0) sinks.push_back(sink);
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
