#include "cluster/jobs/job_monitor.h"

#include <algorithm>

#include "checkpoint/cluster_log.h"
#include "checkpoint/manifest.h"
#include "cluster/backoff.h"

namespace lockstep {
namespace {

constexpr Duration kActivePollInterval = std::chrono::seconds(2);
constexpr Duration kInactivePollInterval = std::chrono::seconds(5);
constexpr Duration kMaxPollInterval = std::chrono::seconds(30);

}  // namespace

void JobMonitor::HandleTick(JobStatus status, proto::JobRecord& record) {
  if (status.has_all_metrics) RecordWatermarks(status, record);
  AddStoredJob(status);
  if (status.manifest == nullptr) {
    if (!IsJobActive(status.record)) LoadEndedJob(record.manifest_key());
  } else if (!status.manifest->is_final()) {
    PollOffsets(status);
  }
}

bool JobMonitor::BeginPoll(Poll& poll) const {
  if (context_.environment.GetMonotonicTime() < poll.next_time) return false;
  poll.next_time = Duration::max();
  return true;
}

FailureHandler JobMonitor::CreateFailureHandler(Poll& poll) const {
  return [this, &poll](const proto::Failure& failure) {
    poll.error = failure.message();
    poll.next_time = context_.environment.GetMonotonicTime() +
                     ComputeBackoff(++poll.failure_count, kActivePollInterval, kMaxPollInterval);
  };
}

void JobMonitor::LoadEndedJob(const std::string& manifest_key) {
  if (!BeginPoll(load_poll_)) return;
  scope_.RunBlocking(
      [store = context_.store, plan_provider = context_.plan_provider, manifest_key] {
        auto manifest = std::make_shared<const proto::Manifest>(ReadManifest(*store, manifest_key));
        return std::pair(plan_provider(manifest->spec()), manifest);
      },
      [this](auto job) { std::tie(stored_plan_, stored_manifest_) = std::move(job); },
      CreateFailureHandler(load_poll_));
}

void JobMonitor::PollOffsets(const JobStatus& status) {
  const Duration interval = IsJobActive(status.record) ? kActivePollInterval : kInactivePollInterval;
  for (const auto& [table_index, source] : status.plan->connectors.sources) {
    const std::shared_ptr<SourceOffsets> offsets = source->GetOffsets();
    const bool is_listed =
        std::ranges::count(status.manifest->tables(), table_index, &proto::TablePartitions::table_index) != 0;
    if (offsets == nullptr || !is_listed) continue;
    Table& table = tables_[table_index];
    if (!BeginPoll(table.poll)) continue;
    scope_.RunBlocking([offsets, manifest = status.manifest,
                        table_index] { return offsets->ListOffsetRanges(GetPartitions(*manifest, table_index)); },
                       [this, &table, interval](std::vector<OffsetRange> ranges) {
                         table = {{.next_time = context_.environment.GetMonotonicTime() + interval}, std::move(ranges)};
                       },
                       CreateFailureHandler(table.poll));
  }
}

// A new attempt starts from the checkpoint's watermark. That counts as an advance only beyond the recorded one.
void JobMonitor::RecordWatermarks(const JobStatus& status, proto::JobRecord& record) const {
  std::map<int, proto::WatermarkAdvance> previous_advances;
  for (const proto::WatermarkAdvance& advance : record.watermark_advances()) {
    previous_advances[GetTableIndex(advance.partition_id())] = advance;
  }
  record.clear_watermark_advances();
  for (const auto& slowest : status.metrics.slowest_partitions()) {
    proto::WatermarkAdvance& advance = *record.add_watermark_advances();
    const auto previous = previous_advances.find(GetTableIndex(slowest.partition_id()));
    if (previous != previous_advances.end() && previous->second.watermark() >= slowest.watermark()) {
      advance = previous->second;
    } else {
      advance.set_watermark(slowest.watermark());
      advance.set_wall_time_ms(context_.environment.GetWallTimeMs());
    }
    advance.set_partition_id(slowest.partition_id());
  }
}

void JobMonitor::AddStoredJob(JobStatus& status) const {
  if (status.manifest != nullptr) return;
  status.plan = stored_plan_;
  status.manifest = stored_manifest_;
  if (stored_manifest_ == nullptr && !load_poll_.error.empty()) {
    status.last_failure = fmt::format("the job's checkpoint cannot be described: {}", load_poll_.error);
  }
}

void JobMonitor::AddBacklog(JobStatus& status) const {
  for (const auto& [table_index, table] : tables_) {
    // A change that was rolled back may have had other tables.
    if (!status.plan->connectors.sources.contains(table_index)) continue;
    if (table.poll.failure_count > 0) {
      status.backlog_errors[table_index] = table.poll.error;
      continue;
    }
    const std::vector<int64_t> offsets = GetResumeOffsets(*status.manifest, table_index);
    for (size_t index = 0; index < std::min(offsets.size(), table.ranges.size()); ++index) {
      const auto [begin, end] = table.ranges[index];
      status.backlog_record_counts[table_index] += std::max<int64_t>(end - std::max(begin, offsets[index]), 0);
    }
  }
}

void JobMonitor::AddFigures(JobStatus& status) const {
  AddStoredJob(status);
  if (status.manifest == nullptr || status.manifest->is_final()) return;
  AddBacklog(status);
  status.metrics.clear_slowest_partitions();
  for (const proto::WatermarkAdvance& advance : status.record.watermark_advances()) {
    const auto partition_count = std::ssize(GetPartitions(*status.manifest, GetTableIndex(advance.partition_id())));
    if (GetPartitionIndex(advance.partition_id()) >= partition_count) continue;
    const std::chrono::milliseconds stall_duration(context_.environment.GetWallTimeMs() - advance.wall_time_ms());
    auto& slowest = *status.metrics.add_slowest_partitions();
    slowest.set_partition_id(advance.partition_id());
    slowest.set_watermark(advance.watermark());
    slowest.set_stall_duration_ns(std::max<Duration>(stall_duration, {}).count());
  }
}

}  // namespace lockstep
