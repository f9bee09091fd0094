#include <algorithm>
#include <map>
#include <set>

#include "plan/state_ttl.h"
#include "reference/aggregator.h"
#include "reference/operator_factories.h"
#include "reference/per_window_operator.h"
#include "reference/sorted_rows.h"
#include "reference/stored_clock.h"

namespace lockstep {
namespace {

// Section 17. It has one `State` for each key, and emits each change at once. With a TTL, each part of that state has
// the clock of its last write as a stamp. Expired parts stay until they are read.
template <typename State, Value (*kEncode)(const State&), State (*kDecode)(const Value&)>
class PerKeyOperator : public StatefulOperator {
 public:
  explicit PerKeyOperator(const LogicalNodePtr& node) : StatefulOperator(node), ttl_ms_(GetStateTtl(*node)) {}

  void ProcessTick(const ClockTick& tick) final {
    ttl_clock_.ApplyTick(tick, watermark());
    RaiseClock(ttl_clock_.GetTime(watermark()));
  }

  int64_t GetNextFireTime() const final { return kMaxWatermark; }

  // A stamp is the value of its part's id. The clocks are a key with a BOOLEAN value.
  void ExportState(const StateConsumer& consume) const override {
    if (HasTtl()) consume(AppendClockState(Row{{first_clock_}, {clock_}}, ttl_clock_), {true});
    for (const auto& [part_id, stamp] : stamps_) consume(part_id, {stamp});
    for (const auto& [key, state] : states_) consume(key, kEncode(state));
  }

  void ImportState(const Row& key, const Value& value) override {
    if (const auto* has_ticks = std::get_if<bool>(&value.data)) {
      ttl_clock_ = ReadClockState(key, 2, *has_ticks);
      first_clock_ = key.at(0).Get<int64_t>();
      clock_ = key.at(1).Get<int64_t>();
    } else if (const auto* stamp = std::get_if<int64_t>(&value.data)) {
      stamps_[key] = *stamp;
    } else {
      states_[key] = kDecode(value);
    }
  }

 protected:
  State& FindOrCreateState(const Row& key) {
    if (!IsUnexpired(key)) states_.erase(key);
    return states_[key];
  }

  bool HasState(const Row& key) const { return states_.contains(key); }
  bool HasTtl() const { return ttl_ms_ != 0; }

  // The id of a part is its key, or starts with that.
  bool IsUnexpired(const Row& part_id) const {
    if (!HasTtl()) return true;
    const auto stamp = stamps_.find(part_id);
    return stamp != stamps_.end() && clock_ < Int128{std::max(stamp->second, first_clock_)} + ttl_ms_;
  }

  void RenewStamp(const Row& part_id) {
    if (HasTtl()) stamps_[part_id] = clock_;
  }

 private:
  void FireTimers(RowCollector& /*collector*/) final { RaiseClock(ttl_clock_.GetTime(watermark())); }

  void RaiseClock(int64_t clock) {
    if (first_clock_ == kMinWatermark) first_clock_ = clock;
    clock_ = std::max(clock_, clock);
  }

  const int64_t ttl_ms_;
  std::map<Row, State, KeyLess> states_;
  std::map<Row, int64_t, KeyLess> stamps_;
  int64_t first_clock_ = kMinWatermark;
  int64_t clock_ = kMinWatermark;
  TtlClock ttl_clock_;
};

// Java's ==, for which 0.0 equals -0.0 and NaN equals nothing.
bool IsEqualInJava(const Value& left, const Value& right) {
  const auto* number = std::get_if<double>(&left.data);
  return number == nullptr || right.IsNull() ? CompareKeys(left, right) == 0 : *number == right.Get<double>();
}

class GroupAggregate final : public PerKeyOperator<Accumulators, EncodeAccumulators, DecodeAccumulators> {
 public:
  GroupAggregate(const LogicalNodePtr& node, bool repeats_rows)
      : PerKeyOperator(node),
        aggregate_(std::get<GroupAggregateNode>(node->operation)),
        aggregator_(*node),
        repeats_rows_(repeats_rows) {}

  // An element of `omitting_keys_` has a DOUBLE value.
  void ExportState(const StateConsumer& consume) const override {
    PerKeyOperator::ExportState(consume);
    for (const Row& key : omitting_keys_) consume(key, {0.0});
  }

  void ImportState(const Row& key, const Value& value) override {
    if (std::get_if<double>(&value.data) == nullptr) return PerKeyOperator::ImportState(key, value);
    omitting_keys_.insert(key);
  }

 private:
  void AddRow(int /*input_index*/, const Row& row, RowCollector& collector) override {
    Row result = SelectColumns(row, aggregate_.key_columns);
    const bool may_omit_row = !HasTtl() && HasState(result);
    Accumulators& accumulators = FindOrCreateState(result);
    RenewStamp(result);
    Row old_values;
    if (may_omit_row) aggregator_.AppendResults(accumulators, old_values);
    HasTtl() ? FoldWithTtl(result, row, accumulators) : aggregator_.Fold(row, accumulators);
    Row values;
    aggregator_.AppendResults(accumulators, values);
    // Flink omits every unchanged row. In a table, that shows only from a change of a zero's sign until the next
    // emitted row.
    const bool is_omitted = may_omit_row && std::ranges::equal(old_values, values, IsEqualInJava) &&
                            (!repeats_rows_ || CompareKeys(old_values, values) != 0 || omitting_keys_.contains(result));
    if (is_omitted) return void(omitting_keys_.insert(std::move(result)));
    omitting_keys_.erase(result);
    std::ranges::move(values, std::back_inserter(result));
    collector.Emit(std::move(result), nullptr);
  }

  // The stamps take the place of the accumulators' DISTINCT values.
  void FoldWithTtl(const Row& key, const Row& row, Accumulators& accumulators) {
    aggregator_.Merge({}, accumulators);
    std::map<size_t, Row> new_value_ids;  // By call.
    for (size_t index = 0; index < accumulators.size(); ++index) {
      const AggregateCall& call = aggregate_.aggregates[index];
      if (!call.is_distinct) continue;
      Row value_id = key;
      value_id.insert(value_id.end(), {{static_cast<int64_t>(index)}, row[call.argument_column]});
      if (IsUnexpired(value_id)) {
        accumulators[index].distinct_values[value_id.back()] = 0;
      } else {
        new_value_ids[index] = std::move(value_id);
      }
    }
    aggregator_.Fold(row, accumulators);
    for (const auto& [index, value_id] : new_value_ids) {
      if (!accumulators[index].distinct_values.empty()) RenewStamp(value_id);
    }
    for (RowAccumulator& accumulator : accumulators) accumulator.distinct_values.clear();
  }

  const GroupAggregateNode& aggregate_;
  Aggregator aggregator_;
  const bool repeats_rows_;
  std::set<Row, KeyLess> omitting_keys_;
};

// The state is the best rows so far, by rank.
class TopN final : public PerKeyOperator<std::vector<Row>, EncodeRows, DecodeRows> {
 public:
  explicit TopN(const LogicalNodePtr& node) : PerKeyOperator(node), top_(std::get<TopNNode>(node->operation)) {}

 private:
  size_t FindIndex(const std::vector<Row>& rows, const Row& row) const {
    if (!top_.keeps_last) return FindRankIndex(rows, row, top_.sort_columns);
    const int column = top_.sort_columns.front().column;
    return rows.empty() || GetMillisOrZero(rows.front()[column]) <= GetMillisOrZero(row[column]) ? 0 : 1;
  }

  void AddRow(int /*input_index*/, const Row& row, RowCollector& collector) override {
    const Row key = SelectColumns(row, top_.key_columns);
    std::vector<Row>& rows = FindOrCreateState(key);
    const auto index = static_cast<int64_t>(FindIndex(rows, row));
    if (index < top_.last_rank) RenewStamp(key);
    rows.insert(rows.begin() + index, row);
    if (std::ssize(rows) > top_.last_rank) rows.pop_back();
    for (int64_t rank = std::max(top_.first_rank, index + 1); rank <= std::ssize(rows); ++rank) {
      Row result = rows[rank - 1];
      result.push_back({rank});
      collector.Emit(std::move(result), nullptr);
    }
  }

  const TopNNode& top_;
};

}  // namespace

std::unique_ptr<RowOperator> CreateGroupAggregateRowOperator(const LogicalNodePtr& node) {
  return std::make_unique<GroupAggregate>(node, /*repeats_rows=*/true);
}

std::unique_ptr<RowOperator> CreateChangelogRowOperator(const LogicalNodePtr& node) {
  if (!std::holds_alternative<GroupAggregateNode>(node->operation)) return CreateRowOperator(node);
  return std::make_unique<GroupAggregate>(node, /*repeats_rows=*/false);
}

std::unique_ptr<RowOperator> CreateTopNRowOperator(const LogicalNodePtr& node) { return std::make_unique<TopN>(node); }

}  // namespace lockstep
