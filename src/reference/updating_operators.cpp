#include <map>

#include "reference/aggregator.h"
#include "reference/operator_factories.h"
#include "reference/per_window_operator.h"
#include "reference/sorted_rows.h"

namespace lockstep {
namespace {

// Section 17. It has one `State` for each key, and emits each change at once.
template <typename State, Value (*kEncode)(const State&), State (*kDecode)(const Value&)>
class PerKeyOperator : public StatefulOperator {
 public:
  using StatefulOperator::StatefulOperator;

  int64_t GetNextFireTime() const final { return kMaxWatermark; }

  void ExportState(const StateConsumer& consume) const final {
    for (const auto& [key, state] : states_) consume(key, kEncode(state));
  }

  void ImportState(const Row& key, const Value& value) final { states_[key] = kDecode(value); }

 protected:
  State& FindOrCreateState(const Row& key) { return states_[key]; }

 private:
  void FireTimers(RowCollector& /*collector*/) final {}

  std::map<Row, State, KeyLess> states_;
};

class GroupAggregate final : public PerKeyOperator<Accumulators, EncodeAccumulators, DecodeAccumulators> {
 public:
  explicit GroupAggregate(const LogicalNodePtr& node) : PerKeyOperator(node), aggregator_(*node) {}

 private:
  void AddRow(int /*input_index*/, const Row& row, RowCollector& collector) override {
    Row result = SelectColumns(row, std::get<GroupAggregateNode>(node().operation).key_columns);
    Accumulators& accumulators = FindOrCreateState(result);
    aggregator_.Fold(row, accumulators);
    aggregator_.AppendResults(accumulators, result);
    collector.Emit(std::move(result), nullptr);
  }

  Aggregator aggregator_;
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
    std::vector<Row>& rows = FindOrCreateState(SelectColumns(row, top_.key_columns));
    const auto index = static_cast<int64_t>(FindIndex(rows, row));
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
  return std::make_unique<GroupAggregate>(node);
}

std::unique_ptr<RowOperator> CreateTopNRowOperator(const LogicalNodePtr& node) { return std::make_unique<TopN>(node); }

}  // namespace lockstep
