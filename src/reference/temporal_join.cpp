// Section 16.

#include <algorithm>
#include <map>
#include <set>

#include "plan/timed_deletions.h"
#include "plan/watermark_delay.h"
#include "reference/join_matcher.h"
#include "reference/operator_factories.h"
#include "reference/stateful_operator.h"

namespace lockstep {
namespace {

class TemporalJoin final : public StatefulOperator {
 public:
  explicit TemporalJoin(const LogicalNodePtr& node)
      : StatefulOperator(node),
        join_(std::get<TemporalJoinNode>(node->operation)),
        matcher_(*node, join_.condition),
        has_right_watermark_delay_(HasWatermarkDelay(*node->inputs[JoinMatcher::kRight])),
        has_timed_deletions_(HasTimedDeletions(*node->inputs[JoinMatcher::kRight])) {}

  int64_t GetNextFireTime() const override { return timers_.empty() ? kMaxWatermark : timers_.begin()->first; }

  // The value is (list of (arrival, left row), list of (time, version), previous right row, timer or NULL).
  void ExportState(const StateConsumer& consume) const override {
    for (const auto& [key, state] : states_) {
      Row left_rows;
      for (const auto& [time, waiting] : state.left_rows) left_rows.push_back({Row{{waiting.arrival}, {waiting.row}}});
      Row versions;
      for (const auto& [time, row] : state.versions) versions.push_back({Row{{time}, {row}}});
      consume(key, {Row{{std::move(left_rows)},
                        {std::move(versions)},
                        {state.previous_row},
                        state.timer ? Value{*state.timer} : Value{}}});
    }
  }

  void ImportState(const Row& key, const Value& value) override {
    const Row& fields = value.Get<Row>();
    KeyState& state = states_[key];
    for (const Value& entry : fields.at(0).Get<Row>()) {
      const WaitingRow waiting{entry.Get<Row>().at(0).Get<int64_t>(), entry.Get<Row>().at(1).Get<Row>()};
      state.left_rows.emplace(GetLeftTime(waiting.row), waiting);
      next_arrival_ = std::max(next_arrival_, waiting.arrival + 1);
    }
    for (const Value& entry : fields.at(1).Get<Row>())
      state.versions[entry.Get<Row>().at(0).Get<int64_t>()] = entry.Get<Row>().at(1).Get<Row>();
    state.previous_row = fields.at(2).Get<Row>();
    if (!fields.at(3).IsNull()) LowerTimer(fields[3].Get<int64_t>(), key);
  }

 private:
  struct WaitingRow {
    int64_t arrival = 0;
    Row row;
  };

  struct KeyState {
    std::multimap<int64_t, WaitingRow> left_rows;  // By time.
    std::map<int64_t, Row> versions;               // A deletion is an empty row.
    Row previous_row;                              // VersionRule::kNormalized only. Empty if there is none.
    std::optional<int64_t> timer;
  };

  int64_t GetLeftTime(const Row& row) const { return GetMillisOrZero(row[join_.left_time_column]); }
  int64_t GetRightTime(const Row& row) const { return GetMillisOrZero(row[join_.right_time_column]); }

  void AddRow(int side, const Row& row, RowCollector& collector) override {
    const Row key = matcher_.GetKey(side, row);
    if (side == JoinMatcher::kRight) return AddRightRow(key, row, collector);
    // The row's version may have expired if the watermark has reached a later one.
    const std::map<int64_t, Row>& versions = states_[key].versions;
    const auto next_version = versions.upper_bound(GetLeftTime(row));
    if (next_version != versions.end() && next_version->first <= watermark())
      collector.ReportLateRow(Lateness::kPartial);
    states_[key].left_rows.emplace(GetLeftTime(row), WaitingRow{next_arrival_++, row});
    LowerTimer(GetLeftTime(row), key);
  }

  void AddRightRow(const Row& key, const Row& row, RowCollector& collector) {
    KeyState& state = states_[key];
    const bool is_tombstone = join_.tombstone_column >= 0 && row[join_.tombstone_column].Get<bool>();
    int64_t time = GetRightTime(row);
    if (join_.version_rule == VersionRule::kKeepLast && !state.versions.empty() &&
        time < state.versions.rbegin()->first)
      return collector.ReportLateRow(Lateness::kDropped);
    const Row version = is_tombstone ? Row() : row;
    if (join_.version_rule == VersionRule::kNormalized) {
      if (CompareKeys(version, state.previous_row) == 0) return;
      if (is_tombstone) time = GetRightTime(state.previous_row);
      state.previous_row = version;
    }
    // Left rows from `time` on may have been emitted.
    if ((!is_tombstone || has_timed_deletions_) &&
        (time < watermark() || (time == watermark() && has_right_watermark_delay_)))
      collector.ReportLateRow(Lateness::kPartial);
    state.versions[time] = version;
    LowerTimer(time, key);
  }

  void LowerTimer(int64_t time, const Row& key) {
    std::optional<int64_t>& timer = states_.at(key).timer;
    if (timer && *timer <= time) return;
    if (timer) {
      timers_.at(*timer).erase(key);
      if (timers_.at(*timer).empty()) timers_.erase(*timer);
    }
    timer = time;
    timers_[time].insert(key);
  }

  void FireTimers(RowCollector& collector) override {
    while (!timers_.empty() && timers_.begin()->first <= watermark()) {
      const auto timer = timers_.extract(timers_.begin());
      std::map<int64_t, std::vector<Row>> results_by_first_arrival;
      for (const Row& key : timer.mapped()) {
        KeyState& state = states_.at(key);
        const std::map<int64_t, Row> due_rows = ExtractDueRows(state);
        for (const auto& [arrival, row] : due_rows) {
          if (std::optional<Row> result = JoinRow(row, state))
            results_by_first_arrival[due_rows.begin()->first].push_back(*std::move(result));
        }
        while (state.versions.size() > 1 && std::next(state.versions.begin())->first <= watermark())
          state.versions.erase(state.versions.begin());
        state.timer.reset();
        if (!state.left_rows.empty()) {
          LowerTimer(state.left_rows.begin()->first, key);
        } else if (state.versions.empty()) {
          states_.erase(key);
        }
      }
      for (auto& [arrival, results] : results_by_first_arrival) {
        for (Row& result : results) collector.Emit(std::move(result), nullptr);
      }
    }
  }

  // Returns them by arrival.
  std::map<int64_t, Row> ExtractDueRows(KeyState& state) const {
    std::map<int64_t, Row> due_rows;
    for (auto entry = state.left_rows.begin(); entry != state.left_rows.end() && entry->first <= watermark();
         entry = state.left_rows.erase(entry)) {
      due_rows[entry->second.arrival] = std::move(entry->second.row);
    }
    return due_rows;
  }

  std::optional<Row> JoinRow(const Row& row, const KeyState& state) const {
    const auto next = state.versions.upper_bound(GetLeftTime(row));
    if (next != state.versions.begin() && !std::prev(next)->second.empty()) {
      if (std::optional<Row> joined = matcher_.JoinRows(JoinMatcher::kLeft, row, std::prev(next)->second))
        return joined;
    }
    if (!matcher_.IsOuterSide(JoinMatcher::kLeft)) return std::nullopt;
    return matcher_.PadRow(JoinMatcher::kLeft, row);
  }

  const TemporalJoinNode& join_;
  JoinMatcher matcher_;
  bool has_right_watermark_delay_;
  bool has_timed_deletions_;
  std::map<Row, KeyState, KeyLess> states_;
  std::map<int64_t, std::set<Row, KeyLess>> timers_;
  int64_t next_arrival_ = 0;
};

}  // namespace

std::unique_ptr<RowOperator> CreateTemporalJoinRowOperator(const LogicalNodePtr& node) {
  return std::make_unique<TemporalJoin>(node);
}

}  // namespace lockstep
