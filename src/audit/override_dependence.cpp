#include "audit/override_dependence.h"

#include <algorithm>
#include <set>

namespace lockstep {
namespace {

// Leaves those that describe the input: its orders, its ends, and when a partition was added. In watermark order,
// LateRecord::depends_on_override is exact, so its overrides stay too. Returns whether it has removed any.
bool RemoveTimingDecisions(std::vector<WatermarkOverride>& overrides) {
  using enum WatermarkOverride::Kind;
  std::set<int64_t> added_partition_ids;
  std::map<int64_t, int64_t> first_active_steps;  // By partition id.
  for (const WatermarkOverride& entry : overrides) {
    if (entry.kind == kIdle && entry.step == kMinWatermark) added_partition_ids.insert(entry.partition_id);
    if (entry.kind != kActive) continue;
    int64_t& step = first_active_steps.try_emplace(entry.partition_id, entry.step).first->second;
    step = std::min(step, entry.step);
  }
  const auto is_timing_decision = [&](const WatermarkOverride& entry) {
    switch (entry.kind) {
      case kAdvance:
      case kOutlier:
      case kStartAppendOrder:
      case kEndPartition:
      case kEndLegacyClock:
        return false;
      case kRaiseClock:
        return entry.step != MakeStep(kMaxClock);  // That one marks the checkpoint's position.
      case kPassTable:
        return entry.delayed_step != kMinWatermark;
      case kIdle:
        return entry.step != kMinWatermark;
      case kActive:
        return !added_partition_ids.contains(entry.partition_id) ||
               entry.step != first_active_steps.at(entry.partition_id);
      default:
        return true;
    }
  };
  return std::erase_if(overrides, is_timing_decision) != 0;
}

}  // namespace

OverrideDependence::ReportKey OverrideDependence::GetReportKey(const LateRecord& record) {
  return {record.query_index, record.partition_id, record.position, record.lateness};
}

void OverrideDependence::AddLateRecord(const LateRecord& record) {
  const std::scoped_lock lock(mutex_);
  if (record.depends_on_override) {
    dependent_records_.push_back(record);
  } else {
    ++report_counts_[GetReportKey(record)];
  }
}

std::vector<LateRecord> OverrideDependence::FindDependentRecords(const LogicalPlan& plan,
                                                                 const JobConnectors& connectors,
                                                                 ReferenceOptions options) {
  if (report_counts_.empty() || !RemoveTimingDecisions(options.overrides)) return dependent_records_;
  std::set<int> query_indexes;
  for (const auto& [key, count] : report_counts_) query_indexes.insert(std::get<0>(key));
  options.query_indexes.assign(query_indexes.begin(), query_indexes.end());
  options.skips_failing_results = true;
  options.consume_late_record = [this](const LateRecord& record) {
    const std::scoped_lock lock(mutex_);
    const auto entry = report_counts_.find(GetReportKey(record));
    if (entry != report_counts_.end() && --entry->second == 0) report_counts_.erase(entry);
  };
  RunReference(plan, connectors, std::move(options), [](int /*query_index*/, const std::string& /*staged_bytes*/) {});
  for (const auto& [key, count] : report_counts_) {
    const auto& [query_index, partition_id, position, lateness] = key;
    dependent_records_.push_back({query_index, partition_id, position, lateness, /*depends_on_override=*/true});
  }
  return dependent_records_;
}

}  // namespace lockstep
