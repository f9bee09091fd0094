#include "reference/aggregator.h"
#include "reference/operator_factories.h"
#include "reference/per_window_operator.h"

namespace lockstep {
namespace {

// Section 3: TUMBLE, and any aggregate over rows that already carry their window. Each window folds its own rows.
class SingleWindowAggregate final : public PerWindowOperator<Accumulators> {
 public:
  SingleWindowAggregate(const LogicalNodePtr& node, const WindowAggregateNode& aggregate)
      : PerWindowOperator(node, aggregate.window.spec), aggregate_(aggregate), aggregator_(*node) {}

 private:
  Window GetWindow(const Row& row) const {
    if (aggregate_.time_column < 0) return ReadAttachedWindow(aggregate_.window, row);
    const WindowSpec& spec = aggregate_.window.spec;
    const int64_t start = AlignDown(GetLocalTime(spec, row[aggregate_.time_column]), spec.size, spec.offset);
    return MakeWindow(spec, start, start + spec.size);
  }

  void AddRow(int /*input_index*/, const Row& row, RowCollector& collector) override {
    Accumulators* state = FindOrCreateState(GetWindow(row), SelectColumns(row, aggregate_.key_columns), collector);
    if (state != nullptr) aggregator_.Fold(row, *state);
  }

  std::vector<Row> ComputeResults(const Window& window, const Row& key, Accumulators& state) const override {
    return {aggregator_.ComputeResult(window, key, state)};
  }

  Value EncodeState(const Accumulators& state) const override { return EncodeAccumulators(state); }
  Accumulators DecodeState(const Value& value) const override { return DecodeAccumulators(value); }

  const WindowAggregateNode& aggregate_;
  Aggregator aggregator_;
};

}  // namespace

std::unique_ptr<RowOperator> CreateSingleWindowAggregateRowOperator(const LogicalNodePtr& node) {
  return std::make_unique<SingleWindowAggregate>(node, std::get<WindowAggregateNode>(node->operation));
}

}  // namespace lockstep
