#include "audit/missing_input.h"

#include <algorithm>

#include "audit/replay_input.h"
#include "plan/lookback.h"
#include "replay/omitted_input.h"

namespace lockstep {
namespace {

// Admission has judged the expired records by earlier ones than those that are left now.
std::string DescribeOmittedInput(const std::optional<OmittedInput>& omitted) {
  if (!omitted || omitted->is_expired) return "";
  return fmt::format("the first windows after the cutover may lack records: {}. --from selects later windows",
                     omitted->cause);
}

}  // namespace

std::map<int, std::string> FindMissingInput(ObjectStore& store, const StoredJob& job, const LogicalPlan& plan,
                                            const JobConnectors& connectors, const std::map<int, TableInput>& inputs,
                                            const std::map<int, std::optional<int64_t>>& min_window_starts,
                                            int thread_count) {
  const RowCountsByPartition counts = ReadRowCounts(store, job.record, job.manifest, connectors);
  std::map<int, std::optional<std::string>> removals;        // By table index.
  std::map<std::pair<int, int64_t>, std::string> omissions;  // By table index and least event time.
  std::map<int, std::string> reasons;
  for (const auto& [query_index, min_window_start] : min_window_starts) {
    const LogicalNode& root = *plan.queries[query_index].root;
    const std::map<int, int64_t> cutover_event_times = FindCutoverEventTimes(plan, {query_index});
    for (const auto& [index, table] : ListScannedTables(root)) {
      if (!inputs.contains(index)) continue;
      const Source& source = *connectors.sources.at(index);
      if (!removals.contains(index)) {
        removals[index] = FindRemovedStoredInput(counts, *table, source, inputs.at(index), thread_count);
      }
      if (const std::optional<std::string>& cause = removals[index]) {
        reasons.emplace(query_index, *cause + ". The topic's min.compaction.lag.ms keeps records for a replay");
      }
      if (!cutover_event_times.contains(index)) continue;
      int64_t min_time = cutover_event_times.at(index);
      if (min_window_start)
        min_time = std::max(min_time, FindMinEventTimesByWindowStart(root, *min_window_start).at(index));
      const auto [omission, is_new] = omissions.try_emplace({index, min_time});
      if (is_new)
        omission->second = DescribeOmittedInput(FindOmittedInput(*table, source, inputs.at(index).partitions, min_time,
                                                                 FindMaxRequiredEventTime(plan, *table)));
      if (!omission->second.empty()) reasons.emplace(query_index, omission->second);
    }
  }
  return reasons;
}

}  // namespace lockstep
