#include "shadow/attribution.h"

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "connectors/lost_input_error.h"
#include "shadow/input_tracer.h"
#include "shadow/maximal_sessions.h"

namespace lockstep {
namespace {

// Passes the rows of one query's scans to the replays of the groups to which they can contribute.
class ReplayRouter {
 public:
  ReplayRouter(const SinkLayout& layout, const JobConnectors& connectors)
      : plan_(layout, *connectors.sinks.at(layout.table->table_index)),
        tracer_(layout, [this](const TracedRow& row) { RouteRow(row); }) {}

  InputTracer& tracer() { return tracer_; }

  void AddDifference(Difference& difference) {
    keys_[difference.group.key].replays.push_back(&replays_.emplace_back(plan_, difference.group));
    differences_.push_back(&difference);
  }

  void AttributeAll() {
    for (Difference* difference : differences_) {
      const RowGroup& group = difference->group;
      const std::optional<TimeRange> session = keys_.at(group.key).sessions.FindSession(group.window->end - 1);
      difference->is_open = session && session->end > group.max_complete_end;
      if (!difference->is_open) difference->attribution = replays_.front().AttributeDifference();
      replays_.pop_front();
    }
  }

 private:
  struct KeyState {
    std::vector<GroupReplay*> replays;  // By ascending start and end.
    MaximalSessions sessions;
  };

  void RouteRow(const TracedRow& row) {
    const auto entry = keys_.find(row.key);
    if (entry == keys_.end()) return;
    auto& [replays, sessions] = entry->second;
    const QueryLineage& lineage = plan_.layout.lineage;
    if (plan_.layout.HasSessions()) sessions.AddRecord(row.local_time, lineage.window->spec.size);
    const int64_t latest_start = row.local_time + lineage.inputs[row.input_index].lookback_ms;
    const auto get_end = [](const GroupReplay* replay) { return replay->group().window->end; };
    for (auto replay = std::ranges::upper_bound(replays, row.local_time, {}, get_end);
         replay != replays.end() && (*replay)->group().window->start <= latest_start; ++replay) {
      (*replay)->AddRow(row.input_index, row.values, row.local_time, row.context);
    }
  }

  ReplayPlan plan_;
  InputTracer tracer_;
  std::deque<GroupReplay> replays_;
  std::vector<Difference*> differences_;  // One for each replay.
  std::map<Row, KeyState, KeyLess> keys_;
};

bool HasPayloadWithOtherAttributes(const RowGroup& group) {
  std::set<std::string_view> payloads;
  for (const SinkRow& row : group.rows[kLockstepSide]) {
    if (!row.is_shared) payloads.insert(row.payload);
  }
  return std::ranges::any_of(group.rows[kFlinkSide],
                             [&](const SinkRow& row) { return !row.is_shared && payloads.contains(row.payload); });
}

// Returns why the difference cannot be replayed, or nullptr.
const char* FindReplayObstacle(const Difference& difference) {
  const SinkLayout& sink = *difference.sink;
  if (!sink.lineage.window) return "the sink has no columns that identify a window";
  if (!difference.group.window) return "the row is malformed or has no window";
  if (sink.query_indexes.size() > 1) return "several queries write to the sink";
  return CanTraceInput(sink) ? nullptr : "the sink's windows cannot be traced to the event times of its input";
}

void ReplayDifferences(const LogicalPlan& plan, const JobConnectors& connectors, ReferenceOptions options,
                       std::vector<Difference>& differences) {
  std::map<int, ReplayRouter> routers;  // By query index.
  for (Difference& difference : differences) {
    if (const char* obstacle = FindReplayObstacle(difference)) {
      difference.attribution.evidence = obstacle;
    } else {
      routers.try_emplace(difference.sink->query_indexes[0], *difference.sink, connectors)
          .first->second.AddDifference(difference);
    }
  }
  if (routers.empty()) return;
  for (const auto& [query_index, router] : routers) options.query_indexes.push_back(query_index);
  options.intercept_row = [&](int query_index, int leaf_index, const Row& row, const RowContext& context) {
    routers.at(query_index).tracer().TraceRow(leaf_index, row, context);
  };
  ReplayConsumedInput("Differences cannot be explained without those records", [&] {
    RunReference(plan, connectors, std::move(options), [](int /*query_index*/, const std::string& /*staged_bytes*/) {});
  });
  for (auto& [query_index, router] : routers) router.AttributeAll();
}

}  // namespace

void AttributeDifferences(const LogicalPlan& plan, const JobConnectors& connectors, ReferenceOptions options,
                          std::vector<Difference>& differences) {
  ReplayDifferences(plan, connectors, std::move(options), differences);
  for (Difference& difference : differences) {
    if (difference.attribution.cause == DifferenceCause::kUnexplained &&
        HasPayloadWithOtherAttributes(difference.group)) {
      difference.attribution.evidence.insert(0, "the same value has another key or other headers; ");
    }
  }
}

}  // namespace lockstep
