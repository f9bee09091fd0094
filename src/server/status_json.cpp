#include "server/status_json.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <numeric>

#include "checkpoint/manifest.h"

namespace lockstep {
namespace {

using Json = nlohmann::json;

double ToMilliseconds(int64_t nanoseconds) { return static_cast<double>(nanoseconds) / 1e6; }
double ToSeconds(int64_t nanoseconds) { return static_cast<double>(nanoseconds) / 1e9; }

Json FormatWatermark(int64_t watermark) { return watermark == kMinWatermark ? Json() : Json(watermark); }

uint64_t GetCount(const google::protobuf::RepeatedField<uint64_t>& counts, int index) {
  return index < counts.size() ? counts[index] : 0;
}

uint64_t SumCounts(const google::protobuf::RepeatedField<uint64_t>& counts) {
  return std::accumulate(counts.begin(), counts.end(), uint64_t{0});
}

Json FormatPartition(const JobStatus& status, int64_t partition_id, int64_t watermark) {
  const int table_index = GetTableIndex(partition_id);
  const int partition_index = GetPartitionIndex(partition_id);
  return {{"table", status.plan->logical_plan.tables.at(table_index)->name},
          {"partition", partition_index},
          {"partition_name", GetPartitions(*status.manifest, table_index).at(partition_index).name},
          {"watermark", FormatWatermark(watermark)}};
}

// Returns the least watermark of the sink's queries at the last checkpoint.
int64_t GetCheckpointedWatermark(const JobStatus& status, const TableDefinition& sink) {
  const std::vector<Query>& queries = status.plan->logical_plan.queries;
  int64_t watermark = kMaxWatermark;
  for (int index = 0; index < std::ssize(queries); ++index) {
    if (queries[index].sink->table_index != sink.table_index) continue;
    watermark = std::min(watermark, status.manifest->pending().rbegin()->query_watermarks(index));
  }
  return watermark;
}

Json FormatQuery(const JobStatus& status, int index) {
  const TableDefinition& sink = *status.plan->logical_plan.queries[index].sink;
  const proto::JobStatistics& statistics = status.manifest->statistics();
  Json query = {{"sink", sink.name},
                {"mode", status.plan->query_reports[index].is_native ? "native" : "reference"},
                {"output_rows", GetCount(statistics.output_row_counts(), index)},
                {"late_rows", GetCount(statistics.late_row_counts(), index)}};
  if (index < status.metrics.queries_size()) {
    const proto::AttemptMetrics::Query& metrics = status.metrics.queries(index);
    const int64_t complete_watermark = status.complete_watermarks.at(sink.table_index);
    // The metrics can be older than the last checkpoint.
    query["watermark"] = FormatWatermark(std::max(metrics.watermark(), complete_watermark));
    query["complete_watermark"] = FormatWatermark(complete_watermark);
    query["state_bytes"] = metrics.state_bytes();
    query["busy_seconds"] = ToSeconds(metrics.busy_time_ns());
  } else if (status.record.is_drained() && !status.manifest->pending().empty()) {
    query["watermark"] = FormatWatermark(status.manifest->pending().rbegin()->query_watermarks(index));
    query["complete_watermark"] = FormatWatermark(GetCheckpointedWatermark(status, sink));
  }
  return query;
}

Json FormatAttempt(const JobStatus& status) {
  const proto::AttemptMetrics& metrics = status.metrics;
  Json attempt = {{"id", status.record.attempt_id()},
                  {"input_events", metrics.input_row_count()},
                  {"input_bytes", metrics.input_byte_count()},
                  {"input_events_per_second", status.input_rows_per_second},
                  {"unread_bytes", metrics.unread_byte_count()},
                  {"unread_records", metrics.unread_record_count()},
                  {"open_groups", metrics.open_group_count()},
                  {"state_bytes", metrics.state_bytes()},
                  {"unpublished_bytes", metrics.unpublished_bytes()},
                  {"busy_seconds", ToSeconds(metrics.busy_time_ns())},
                  {"blocked_seconds", ToSeconds(metrics.blocked_time_ns())},
                  {"watermark_holders", Json::array()},
                  {"recent_outliers", Json::array()},
                  {"last_checkpoint", nullptr}};
  for (const auto& slowest : metrics.slowest_partitions()) {
    Json& holder =
        attempt["watermark_holders"].emplace_back(FormatPartition(status, slowest.partition_id(), slowest.watermark()));
    holder["stalled_seconds"] = ToSeconds(slowest.stall_duration_ns());
  }
  for (const proto::Override& outlier : metrics.recent_outliers()) {
    attempt["recent_outliers"].emplace_back(
        FormatPartition(status, outlier.partition_id(), outlier.watermark()))["offset"] = GetOffset(outlier.position());
  }
  if (const CheckpointTiming& timing = status.last_checkpoint; timing.wall_time_ms != 0) {
    attempt["last_checkpoint"] = {{"time", timing.wall_time_ms},
                                  {"duration_ms", ToMilliseconds(timing.duration.count())},
                                  {"written_bytes", timing.written_bytes}};
  }
  return attempt;
}

void AddCheckpointedFigures(const JobStatus& status, Json& job) {
  const proto::JobStatistics& statistics = status.manifest->statistics();
  const InputCounts input = CountInput(*status.manifest);
  job.update({{"input_events", input.row_count},
              {"malformed_records", input.malformed_record_count},
              {"skipped_records", input.skipped_record_count},
              {"partial_records", input.partial_record_count},
              {"outlier_records", input.outlier_count},
              {"output_rows", SumCounts(statistics.output_row_counts())},
              {"late_rows", SumCounts(statistics.late_row_counts())},
              {"peak_open_groups", statistics.peak_open_group_count()},
              {"peak_state_bytes", statistics.peak_state_bytes()},
              {"spilled_bytes", statistics.spilled_bytes()},
              {"checkpoint_count", status.manifest->checkpoint_id()},
              {"max_barrier_delay_ms", ToMilliseconds(statistics.max_barrier_delay_ns())}});
  for (int index = 0; index < std::ssize(status.plan->logical_plan.queries); ++index) {
    job["queries"].push_back(FormatQuery(status, index));
  }
}

}  // namespace

Json FormatJobStatus(const JobStatus& status) {
  const proto::JobRecord& record = status.record;
  const std::string& error = record.error().empty() ? status.last_failure : record.error();
  Json job = {{"name", record.name()},
              {"id", record.job_id()},
              {"state", absl::AsciiStrToLower(proto::JobRecord::State_Name(record.state()))},
              {"error", error.empty() ? Json() : Json(error)},
              {"recovery_count", record.recovery_count()},
              {"attempt", status.has_attempt ? FormatAttempt(status) : Json()}};
  if (status.manifest != nullptr) AddCheckpointedFigures(status, job);
  return job;
}

Json FormatClusterStatus(const ClusterStatus& status) {
  Json cluster = {{"term", status.term}, {"nodes", Json::array()}, {"jobs", Json::array()}};
  for (const proto::Member& member : status.members) {
    cluster["nodes"].push_back({{"id", fmt::format("{:016x}", member.node_id())},
                                {"address", member.address()},
                                {"api_url", member.api_url()},
                                {"weight", member.weight()},
                                {"is_leader", cluster["nodes"].empty()}});
  }
  for (const JobStatus& job : status.jobs) cluster["jobs"].push_back(FormatJobStatus(job));
  return cluster;
}

}  // namespace lockstep
