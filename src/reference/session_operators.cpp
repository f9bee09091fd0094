// Section 4: SESSION as an aggregate and as a table function.

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "reference/aggregator.h"
#include "reference/operator_factories.h"
#include "reference/stateful_operator.h"

namespace lockstep {
namespace {

// The bucket of a session in the 16-bucket hash set from which Flink takes the merge target.
uint32_t ComputeHashBucket(const Window& session) {
  const uint32_t odd = 2 * static_cast<uint32_t>(session.end) + 1;
  uint32_t inverse = odd;  // Correct in 3 bits. Each Newton step doubles that number.
  for (int step = 0; step < 4; ++step) inverse *= 2 - odd * inverse;
  const uint32_t hash = static_cast<uint32_t>(session.start) + inverse;
  return (hash ^ (hash >> 16)) & 15;
}

// Forms the sessions of each key. Subclasses define what a session keeps.
template <typename State>
class SessionOperator : public StatefulOperator {
 public:
  SessionOperator(LogicalNodePtr node, WindowSpec spec) : StatefulOperator(std::move(node)), spec_(std::move(spec)) {}

  int64_t GetNextFireTime() const final { return timers_.empty() ? kMaxWatermark : timers_.begin()->first.fire_time; }

  void ExportState(const StateConsumer& consume) const final {
    for (const auto& [key, sessions] : sessions_by_key_) {
      for (const auto& [window, state] : sessions)
        consume(key, {Row{{window.start}, {window.end}, EncodeState(state)}});
    }
  }

  void ImportState(const Row& key, const Value& value) final {
    const Row& fields = value.Get<Row>();
    const Window window = MakeWindow(spec_, fields[0].Get<int64_t>(), fields[1].Get<int64_t>());
    sessions_by_key_[key][window] = DecodeState(fields[2]);
    timers_[window].insert(key);
  }

 protected:
  virtual void MergeStates(const State& other, State& target) const = 0;
  virtual std::vector<Row> ComputeResults(const Window& window, const Row& key, State& state) const = 0;
  virtual Value EncodeState(const State& state) const = 0;
  virtual State DecodeState(const Value& value) = 0;

  // Returns the state of the session that a row belongs to, after merging. Reports a late row and returns nullptr if
  // the row touches no open session and its own would have fired.
  State* FindOrCreateSession(const Row& key, const Value& event_time, RowCollector& collector) {
    const int64_t time = clock_.ToLocalTime(event_time);
    Sessions& sessions = sessions_by_key_[key];

    std::vector<std::pair<Window, State>> touched;
    auto session = sessions.lower_bound(Window{.end = time});
    while (session != sessions.end() && session->first.start <= time + spec_.size) {
      DeleteTimer(session->first, key);
      touched.emplace_back(session->first, std::move(session->second));
      session = sessions.erase(session);
    }

    if (touched.empty()) {
      const Window window = MakeWindow(spec_, time, time + spec_.size);
      if (window.HasFired(watermark())) {
        if (sessions.empty()) sessions_by_key_.erase(key);
        collector.ReportLateRow(Lateness::kDropped);
        return nullptr;
      }
      touched.emplace_back(window, State());
    }
    // A row behind the watermark may belong to a session that has fired. A window fires at its end minus 1.
    if (MakeWindow(spec_, time, time + 2).HasFired(watermark())) collector.ReportLateRow(Lateness::kPartial);
    const Window merged = MakeWindow(spec_, std::min(time, touched.front().first.start),
                                     std::max(time + spec_.size, touched.back().first.end));
    if (touched.size() == 2) {
      if (ComputeHashBucket(touched[1].first) <= ComputeHashBucket(touched[0].first)) std::swap(touched[0], touched[1]);
      MergeStates(touched[1].second, touched[0].second);
    }
    timers_[merged].insert(key);
    return &(sessions[merged] = std::move(touched[0].second));
  }

 private:
  struct EndLess {
    bool operator()(const Window& left, const Window& right) const { return left.end < right.end; }
  };

  // The open sessions of one key. They neither overlap nor touch, and each is at least one gap long.
  using Sessions = std::map<Window, State, EndLess>;

  void DeleteTimer(const Window& window, const Row& key) {
    const auto timer = timers_.find(window);
    timer->second.erase(key);
    if (timer->second.empty()) timers_.erase(timer);
  }

  void FireTimers(RowCollector& collector) final {
    while (!timers_.empty() && timers_.begin()->first.HasFired(watermark())) {
      const auto timer = timers_.extract(timers_.begin());
      const Window& window = timer.key();
      for (const Row& key : timer.mapped()) {
        const auto entry = sessions_by_key_.find(key);
        EmitResults(window, key, ComputeResults(window, key, entry->second.at(window)), collector);
        entry->second.erase(window);
        if (entry->second.empty()) sessions_by_key_.erase(entry);
      }
    }
  }

  WindowSpec spec_;
  MergedWindowClock clock_{spec_};
  std::map<Row, Sessions, KeyLess> sessions_by_key_;
  std::map<Window, std::set<Row, KeyLess>> timers_;
};

class SessionAggregate final : public SessionOperator<Accumulators> {
 public:
  SessionAggregate(const LogicalNodePtr& node, const WindowAggregateNode& aggregate)
      : SessionOperator(node, aggregate.window.spec), aggregate_(aggregate), aggregator_(*node) {}

 private:
  void AddRow(int /*input_index*/, const Row& row, RowCollector& collector) override {
    Accumulators* state =
        FindOrCreateSession(SelectColumns(row, aggregate_.key_columns), row[aggregate_.time_column], collector);
    if (state != nullptr) aggregator_.Fold(row, *state);
  }

  void MergeStates(const Accumulators& other, Accumulators& target) const override { aggregator_.Merge(other, target); }

  std::vector<Row> ComputeResults(const Window& window, const Row& key, Accumulators& state) const override {
    return {aggregator_.ComputeResult(window, key, state)};
  }

  Value EncodeState(const Accumulators& state) const override { return EncodeAccumulators(state); }
  Accumulators DecodeState(const Value& value) override { return DecodeAccumulators(value); }

  const WindowAggregateNode& aggregate_;
  Aggregator aggregator_;
};

// The rows of a session, by a number that grows in canonical order.
using NumberedRows = std::map<int64_t, Row>;

// Emits a session's rows in canonical order when it fires.
class SessionAssign final : public SessionOperator<NumberedRows> {
 public:
  SessionAssign(const LogicalNodePtr& node, const WindowAssignNode& assign)
      : SessionOperator(node, assign.window), assign_(assign) {}

 private:
  void AddRow(int /*input_index*/, const Row& row, RowCollector& collector) override {
    const Value& event_time = row[assign_.time_column];
    if (event_time.IsNull()) return;
    NumberedRows* rows = FindOrCreateSession(SelectColumns(row, assign_.key_columns), event_time, collector);
    if (rows != nullptr) rows->emplace(next_row_number_++, row);
  }

  void MergeStates(const NumberedRows& other, NumberedRows& target) const override {
    target.insert(other.begin(), other.end());
  }

  std::vector<Row> ComputeResults(const Window& window, const Row& /*key*/, NumberedRows& rows) const override {
    std::vector<Row> results;
    for (auto& [number, row] : rows) {
      AppendWindowColumns(assign_.window, window, row);
      results.push_back(std::move(row));
    }
    return results;
  }

  Value EncodeState(const NumberedRows& rows) const override {
    Row encoded;
    for (const auto& [number, row] : rows) encoded.push_back({Row{{number}, {row}}});
    return {std::move(encoded)};
  }

  NumberedRows DecodeState(const Value& value) override {
    NumberedRows rows;
    for (const Value& entry : value.Get<Row>()) {
      const int64_t number = entry.Get<Row>()[0].Get<int64_t>();
      rows.emplace(number, entry.Get<Row>()[1].Get<Row>());
      next_row_number_ = std::max(next_row_number_, number + 1);
    }
    return rows;
  }

  const WindowAssignNode& assign_;
  int64_t next_row_number_ = 0;
};

}  // namespace

std::unique_ptr<RowOperator> CreateSessionAggregateRowOperator(const LogicalNodePtr& node) {
  return std::make_unique<SessionAggregate>(node, std::get<WindowAggregateNode>(node->operation));
}

std::unique_ptr<RowOperator> CreateSessionAssignRowOperator(const LogicalNodePtr& node) {
  return std::make_unique<SessionAssign>(node, std::get<WindowAssignNode>(node->operation));
}

}  // namespace lockstep
