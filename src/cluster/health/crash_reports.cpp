#include "cluster/health/crash_reports.h"

#include <fmt/format.h>
#include <re2/re2.h>

namespace lockstep {
namespace {

constexpr const char* kCrashReportPrefix = "crashes/";
// One crash can be the fault of its machine. A third could end a cluster of three nodes.
constexpr int kFailingCrashCount = 2;
constexpr int64_t kRetentionMs = 3'600'000;

}  // namespace

void WriteCrashReport(ObjectStore& store, uint64_t admission_id, uint64_t node_id, int64_t wall_time_ms,
                      const std::string& description) {
  CreateObject(store, fmt::format("{}{:016x}-{}-{:016x}", kCrashReportPrefix, admission_id, wall_time_ms, node_id),
               description);
}

std::map<uint64_t, std::string> FindCrashingJobs(ObjectStore& store, int64_t wall_time_ms) {
  static const RE2 kKeyPattern(R"(/([0-9a-f]{16})-(\d+)-)");
  std::map<uint64_t, int> crash_counts;
  std::map<uint64_t, std::string> errors;
  for (const ObjectInfo& report : store.List(kCrashReportPrefix, "")) {
    uint64_t admission_id = 0;
    int64_t crash_time_ms = 0;
    if (!RE2::PartialMatch(report.key, kKeyPattern, RE2::Hex(&admission_id), &crash_time_ms)) continue;
    if (crash_time_ms < wall_time_ms - kRetentionMs) {
      store.Delete(report.key);
    } else if (const int crash_count = ++crash_counts[admission_id]; crash_count >= kFailingCrashCount) {
      errors[admission_id] = fmt::format(
          "the job has crashed {} nodes within an hour, and is not restarted: {}. Its checkpoint is kept; remove the "
          "cause and submit the job again",
          crash_count, store.Read(report.key).value_or("see their logs"));
    }
  }
  return errors;
}

}  // namespace lockstep
