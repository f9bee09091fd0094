#include "native/idle_input_operator.h"

#include <algorithm>
#include <map>

#include "native/reordering_operator.h"
#include "native/row_store.h"
#include "native/sort_key.h"
#include "native/window_assigner.h"

namespace lockstep {
namespace {

// Receives a row only after the watermark change that fired it.
class IdleInputOperator final : public Operator {
 public:
  explicit IdleInputOperator(const IdleInput& input) : input_(input), tree_(input.watermark_nodes) {}

  void Process(std::span<const Batch> inputs, OperatorOutput& output) override {
    for (size_t row = 0; row < inputs[1].row_count; ++row) {
      const int64_t previous_watermark = tree_.GetWatermark(input_.producer_index);
      tree_.ApplyChange(inputs[1], row);
      const int64_t watermark = tree_.GetWatermark(input_.producer_index);
      if (watermark > previous_watermark) past_floors_[watermark] = tree_.GetFloor(tree_.root_index());
    }
    if (inputs[0].row_count != 0) ProcessRows(inputs[0], output);
  }

  void Advance(int64_t watermark, size_t /*row_budget*/, OperatorOutput& /*output*/) override {
    past_floors_.erase(past_floors_.begin(), past_floors_.upper_bound(watermark));
  }

  bool HasDueWork(int64_t /*watermark*/) const override { return false; }

  int64_t GetOutputWatermark(int64_t watermark) const override { return std::max(watermark, GetFloorAfter(watermark)); }

  void Snapshot(StateWriter& writer) override {
    std::string header;
    tree_.WriteFloors(ByteWriter(header));
    std::vector<int64_t> values;
    for (const auto& [watermark, floor] : past_floors_) values.insert(values.end(), {watermark, floor});
    writer.Add(0, {std::move(header), {values.size(), {MakeBigIntColumn(values)}}});
  }

  void Restore(const StateBlock& block) override {
    tree_.ReadFloors(ByteReader(block.header));
    for (size_t row = 0; row < block.rows.row_count; row += 2) {
      const int64_t* values = block.rows.columns.front()->data<int64_t>();
      past_floors_[values[row]] = values[row + 1];
    }
  }

  OperatorMetrics GetMetrics() const override { return {.state_bytes = past_floors_.size() * kEntryBytes}; }

 private:
  static constexpr size_t kEntryBytes = 48;

  // Returns the floor that the producer's first row with a fire time above `watermark` meets.
  int64_t GetFloorAfter(int64_t watermark) const {
    const auto entry = past_floors_.upper_bound(watermark);
    return entry != past_floors_.end() ? entry->second : tree_.GetFloor(tree_.root_index());
  }

  std::vector<int64_t> ComputeWindowEnds(const Batch& rows) const {
    std::vector<int64_t> window_ends(rows.row_count);
    if (input_.time_column >= 0) {
      WindowAssigner(input_.window.spec).AssignSliceEnds(*rows.columns[input_.time_column], window_ends);
    } else {
      const std::span ends(rows.columns[input_.window.end_column]->data<Timestamp>(), rows.row_count);
      std::ranges::transform(ends, window_ends.begin(), &Timestamp::millis);
    }
    return window_ends;
  }

  // A kept row that is behind the floor moves to just after it, so that the consumer sees no row behind its watermark.
  void ProcessRows(Batch rows, OperatorOutput& output) const {
    LOCKSTEP_CHECK(rows.order.sort_keys, "{} rows of node {} have no sort keys", rows.row_count, input_.producer_index);
    const std::vector<int64_t> window_ends = ComputeWindowEnds(rows);
    auto sort_keys = std::make_shared<Column>(DataType{TypeKind::kBytes}, rows.row_count);
    std::vector<int64_t> watermarks;
    std::vector<uint32_t> kept_rows;
    std::vector<uint32_t> late_rows;
    for (uint32_t row = 0; row < rows.row_count; ++row) {
      const std::string_view sort_key = rows.order.sort_keys->data<StringRef>()[row].view();
      const int64_t fire_time = DecodeFireTime(sort_key);
      LOCKSTEP_CHECK(fire_time <= tree_.GetWatermark(input_.producer_index),
                     "a row with fire time {} precedes its watermark change; the producer is at {}", fire_time,
                     tree_.GetWatermark(input_.producer_index));
      const int64_t floor = GetFloorAfter(fire_time - 1);
      (input_.window.spec.GetFireTime(window_ends[row]) > floor ? kept_rows : late_rows).push_back(row);
      if (fire_time > floor) {
        sort_keys->SetString(row, sort_key);
      } else {
        sort_keys->SetString(row, DelaySortKey(sort_key, floor + 1));
      }
      if (rows.order.watermarks) watermarks.push_back(std::max(rows.order.watermarks->data<int64_t>()[row], floor));
    }
    if (!late_rows.empty()) output.ReportLateRows(0, rows, late_rows, Lateness::kDropped);
    rows.order.sort_keys = std::move(sort_keys);
    if (rows.order.watermarks) rows.order.watermarks = MakeBigIntColumn(watermarks);
    if (!kept_rows.empty()) output.Emit(0, late_rows.empty() ? std::move(rows) : TakeRows(rows, kept_rows));
  }

  const IdleInput input_;
  WatermarkTree tree_;
  std::map<int64_t, int64_t> past_floors_;  // The consumer's floor when the producer reached each watermark.
};

}  // namespace

std::unique_ptr<Operator> CreateIdleInputOperator(const IdleInput& input) {
  return CreateReorderingOperator(std::make_unique<IdleInputOperator>(input), {{}, {}}, /*keeps_sort_keys=*/true);
}

}  // namespace lockstep
