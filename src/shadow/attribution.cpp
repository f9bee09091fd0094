#include "shadow/attribution.h"

#include <algorithm>
#include <deque>
#include <map>

#include "expression/row_evaluator.h"
#include "reference/window.h"

namespace lockstep {
namespace {

// Passes the rows of one query's scans to the replays of the groups to which they can contribute.
class ReplayRouter final : public RowCollector {
 public:
  explicit ReplayRouter(const SinkLayout& layout) : plan_(layout) {
    for (const QueryInput& input : layout.lineage.inputs) {
      inputs_.push_back({OperatorTree(input.node), CompileRowEvaluator(input.event_time)});
      for (const ExpressionPtr& key : input.keys) inputs_.back().keys.push_back(CompileRowEvaluator(key));
    }
  }

  void AddDifference(Difference& difference) {
    replays_by_key_[difference.group.key].push_back(&replays_.emplace_back(plan_, difference.group));
    differences_.push_back(&difference);
  }

  void RouteRow(int input_index, const Row& row, const OrderKey& order_key) {
    input_index_ = input_index;
    order_key_ = order_key;
    inputs_[input_index].calcs.ProcessRow(0, row, *this);
  }

  void AttributeAll() {
    for (Difference* difference : differences_) {
      difference->attribution = replays_.front().AttributeDifference();
      replays_.pop_front();
    }
  }

 private:
  struct Input {
    OperatorTree calcs;
    RowEvaluator event_time;
    std::vector<RowEvaluator> keys;
  };

  void Emit(Row row, const Firing* /*firing*/) override {
    const Input& input = inputs_[input_index_];
    Row key;
    for (const RowEvaluator& evaluate : input.keys) key.push_back(evaluate(row));
    const auto entry = replays_by_key_.find(key);
    const Value event_time = input.event_time(row);
    if (entry == replays_by_key_.end() || event_time.IsNull()) return;
    const int64_t time = GetLocalTime(plan_.layout.lineage.window->spec, event_time);
    const int64_t latest_start = time + plan_.layout.lineage.inputs[input_index_].lookback_ms;
    const auto get_end = [](const GroupReplay* replay) { return replay->group().window->end; };
    for (auto replay = std::ranges::upper_bound(entry->second, time, {}, get_end);
         replay != entry->second.end() && (*replay)->group().window->start <= latest_start; ++replay) {
      (*replay)->AddRow(input_index_, row, time, order_key_);
    }
  }

  void ReportLateRow() override {}

  ReplayPlan plan_;
  std::vector<Input> inputs_;
  std::deque<GroupReplay> replays_;
  std::vector<Difference*> differences_;                              // One for each replay.
  std::map<Row, std::vector<GroupReplay*>, KeyLess> replays_by_key_;  // Each list by ascending start and end.
  int input_index_ = 0;                                               // Of the row that is being routed.
  OrderKey order_key_;
};

// Returns why the difference cannot be replayed, or nullptr.
const char* FindReplayObstacle(const Difference& difference) {
  const SinkLayout& sink = *difference.sink;
  if (!sink.lineage.window) return "the sink has no columns that identify a window";
  if (!difference.group.window) return "the row is malformed or has no window";
  if (sink.query_indexes.size() > 1) return "several queries write to the sink";
  const bool has_event_times = std::ranges::all_of(
      sink.lineage.inputs, [](const QueryInput& input) { return input.event_time && !CanFail(*input.event_time); });
  return has_event_times ? nullptr : "the sink's windows cannot be traced to the event times of its input";
}

}  // namespace

void AttributeDifferences(const LogicalPlan& plan, const JobConnectors& connectors, ReferenceOptions options,
                          std::vector<Difference>& differences) {
  std::map<int, ReplayRouter> routers;  // By query index.
  for (Difference& difference : differences) {
    if (const char* obstacle = FindReplayObstacle(difference)) {
      difference.attribution.evidence = obstacle;
    } else {
      routers.try_emplace(difference.sink->query_indexes[0], *difference.sink).first->second.AddDifference(difference);
    }
  }
  if (routers.empty()) return;
  for (const auto& [query_index, router] : routers) options.query_indexes.push_back(query_index);
  options.intercept_row = [&](int query_index, int leaf_index, const Row& row, const OrderKey& order_key) {
    routers.at(query_index).RouteRow(leaf_index, row, order_key);
  };
  RunReference(plan, connectors, std::move(options), [](int /*query_index*/, const std::string& /*staged_bytes*/) {});
  for (auto& [query_index, router] : routers) router.AttributeAll();
}

}  // namespace lockstep
