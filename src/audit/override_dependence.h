#pragma once

#include <map>
#include <mutex>
#include <tuple>
#include <vector>

#include "reference/driver/reference_engine.h"

namespace lockstep {

// Finds the records that overrides have made late, by comparing a replay with one that lacks the timing decisions.
class OverrideDependence {
 public:
  // Takes each report of the replay with all overrides. Thread-safe.
  void AddLateRecord(const LateRecord& record);

  // `options` are those of that replay, which has ended. It runs the reference again if a record is still in doubt, and
  // then throws as RunReference does.
  std::vector<LateRecord> FindDependentRecords(const LogicalPlan& plan, const JobConnectors& connectors,
                                               ReferenceOptions options);

 private:
  using ReportKey = std::tuple<int, int64_t, int64_t, Lateness>;  // The first fields of a LateRecord.

  static ReportKey GetReportKey(const LateRecord& record);

  std::mutex mutex_;
  std::vector<LateRecord> dependent_records_;
  std::map<ReportKey, int64_t> report_counts_;  // Of the others. A record has a report for each window that it misses.
};

}  // namespace lockstep
