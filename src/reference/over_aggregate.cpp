// Section 15, whose terms this file uses.

#include <algorithm>
#include <set>

#include "expression/java_long_set.h"
#include "reference/operator_factories.h"
#include "reference/over_frame.h"
#include "reference/stateful_operator.h"

namespace lockstep {
namespace {

class OverAggregate final : public StatefulOperator {
 public:
  explicit OverAggregate(const LogicalNodePtr& node)
      : StatefulOperator(node), over_(std::get<OverAggregateNode>(node->operation)), aggregator_(*node) {}

  int64_t GetNextFireTime() const override {
    return timers_.empty() ? kMaxWatermark : timers_.begin()->first.fire_time;
  }

  // A key's value is (frame, waiting rows, last, cleanup, times), and each of its timers has an entry with its time.
  void ExportState(const StateConsumer& consume) const override {
    for (const auto& [key, state] : states_) {
      Row waiting_rows;
      for (const auto& [time, rows] : state.waiting_rows) {
        for (const Row& row : rows) waiting_rows.push_back({row});
      }
      consume(key, {Row{state.frame.Encode(),
                        {std::move(waiting_rows)},
                        {state.last},
                        {state.cleanup},
                        {state.times.Serialize()}}});
    }
    for (const auto& [timer, keys] : timers_) {
      for (const Row& key : keys) consume(key, {timer.end});
    }
  }

  void ImportState(const Row& key, const Value& value) override {
    if (const auto* time = std::get_if<int64_t>(&value.data)) return SetTimer(*time, key);
    const Row& fields = value.Get<Row>();
    KeyState& state = FindOrCreateState(key);
    state.frame.Decode(fields.at(0));
    for (const Value& row : fields.at(1).Get<Row>())
      state.waiting_rows[GetTime(row.Get<Row>())].push_back(row.Get<Row>());
    state.last = fields.at(2).Get<int64_t>();
    state.cleanup = fields.at(3).Get<int64_t>();
    state.times = JavaLongSet::Deserialize(fields.at(4).Get<std::string>());
  }

 private:
  struct KeyState {
    RowFrame frame;
    std::map<int64_t, std::vector<Row>> waiting_rows;
    int64_t last = 0;
    int64_t cleanup = kMinWatermark;
    JavaLongSet times;  // Of the frame's rows and the waiting ones, if the node retracts in hash order.
  };

  int64_t GetTime(const Row& row) const { return GetMillisOrZero(row[over_.time_column]); }

  KeyState& FindOrCreateState(const Row& key) {
    if (const auto entry = states_.find(key); entry != states_.end()) return entry->second;
    return states_.emplace(key, KeyState{RowFrame(over_, aggregator_)}).first->second;
  }

  // A timer at or behind the watermark waits for the next one.
  void SetTimer(int64_t time, const Row& key) {
    timers_[{.fire_time = std::max(time, watermark() + 1), .end = time, .start = time}].insert(key);
  }

  bool IsLate(const Row& key, int64_t time) const {
    if (!over_.frame.preceding) return time <= watermark();
    const auto entry = states_.find(key);
    return time <= (entry == states_.end() ? 0 : entry->second.last);
  }

  void AddRow(int /*input_index*/, const Row& row, RowCollector& collector) override {
    const Row key = SelectColumns(row, over_.key_columns);
    const int64_t time = GetTime(row);
    if (IsLate(key, time)) return collector.ReportLateRow(Lateness::kDropped);
    // The cleanup timer may have erased rows of this row's frame, and rows whose frame would include it.
    if (over_.frame.IsBoundedRange() && time < watermark()) collector.ReportLateRow(Lateness::kPartial);
    KeyState& state = FindOrCreateState(key);
    state.waiting_rows[time].push_back(row);
    if (over_.retracts_in_hash_order) state.times.Insert(time);
    SetTimer(time, key);
    if (over_.frame.IsBoundedRange() && state.cleanup <= time + *over_.frame.preceding) {
      state.cleanup = time + *over_.frame.preceding * 3 / 2 + 1;
      SetTimer(state.cleanup, key);
    }
  }

  void FireTimers(RowCollector& collector) override {
    while (!timers_.empty() && timers_.begin()->first.HasFired(watermark())) {
      const auto timer = timers_.extract(timers_.begin());
      const int64_t time = timer.key().end;
      for (const Row& key : timer.mapped()) {
        KeyState& state = states_.at(key);
        state.last = time;
        if (over_.frame.IsBoundedRange() && time == state.cleanup) {
          states_.erase(key);
        } else if (auto rows = state.waiting_rows.extract(time)) {
          over_.frame.is_rows ? AdvanceRowsFrame(state.frame, rows.mapped())
                              : AdvanceRangeFrame(state, time, rows.mapped());
          EmitResults(timer.key(), key, std::move(rows.mapped()), collector);
        }
      }
    }
  }

  // Both add `rows`, which have one time, to the frame, and append the results to each.
  void AdvanceRowsFrame(RowFrame& frame, std::vector<Row>& rows) const {
    for (Row& row : rows) {
      if (over_.frame.preceding && std::ssize(frame.rows()) > *over_.frame.preceding)
        frame.RemoveRow(frame.rows().begin());
      frame.AddRow(row);
      std::ranges::copy(frame.ComputeResults(), std::back_inserter(row));
    }
  }

  void AdvanceRangeFrame(KeyState& state, int64_t time, std::vector<Row>& rows) const {
    if (over_.frame.preceding) RetractRowsBefore(time - *over_.frame.preceding, state);
    for (const Row& row : rows) state.frame.AddRow(row);
    const Row results = state.frame.ComputeResults();
    for (Row& row : rows) std::ranges::copy(results, std::back_inserter(row));
  }

  void RetractRowsBefore(int64_t min_time, KeyState& state) const {
    const std::multimap<int64_t, Row>& rows = state.frame.rows();
    std::vector<int64_t> times;
    for (auto row = rows.begin(); row != rows.end() && row->first < min_time; row = rows.upper_bound(row->first)) {
      times.push_back(row->first);
    }
    if (over_.retracts_in_hash_order) {
      std::ranges::sort(times, {}, [&](int64_t time) { return state.times.GetRank(time); });
      for (const int64_t time : times) state.times.Remove(time);
    }
    for (const int64_t time : times) {
      while (rows.contains(time)) state.frame.RemoveRow(rows.lower_bound(time));
    }
  }

  const OverAggregateNode& over_;
  Aggregator aggregator_;
  std::map<Row, KeyState, KeyLess> states_;
  std::map<Window, std::set<Row, KeyLess>> timers_;
};

}  // namespace

std::unique_ptr<RowOperator> CreateOverAggregateRowOperator(const LogicalNodePtr& node) {
  return std::make_unique<OverAggregate>(node);
}

}  // namespace lockstep
