#include "native/consumer_watermark.h"

#include <algorithm>
#include <deque>

#include "common/bytes.h"
#include "native/reordering_operator.h"
#include "native/row_store.h"
#include "native/sort_key.h"

namespace lockstep {
namespace {

class BoundaryRowFilter final : public Transform {
 public:
  explicit BoundaryRowFilter(bool keeps_boundary_rows) : keeps_boundary_rows_(keeps_boundary_rows) {}

  Batch Apply(const Batch& input) const override {
    std::vector<uint32_t> rows;
    for (uint32_t row = 0; row < input.row_count; ++row) {
      const std::string_view sort_key = input.order.sort_keys->data<StringRef>()[row].view();
      if ((DecodeFireTime(sort_key) != DecodeWindowEnd(sort_key)) == keeps_boundary_rows_) rows.push_back(row);
    }
    return rows.size() == input.row_count ? input : TakeRows(input, rows);
  }

 private:
  bool keeps_boundary_rows_;
};

// Receives a row only after the watermark change that fired it.
class ConsumerWatermarkOperator final : public Operator {
 public:
  ConsumerWatermarkOperator(std::vector<WatermarkNode> nodes, size_t deduplication_index)
      : tree_(std::move(nodes)), deduplication_index_(deduplication_index) {}

  void Process(std::span<const Batch> inputs, OperatorOutput& output) override {
    const Batch& changes = inputs[1];
    for (size_t row = 0; row < changes.row_count; ++row) {
      const int64_t time = tree_.GetWatermark(deduplication_index_);
      const bool is_consumer_behind = tree_.GetWatermark(tree_.root_index()) < time;
      tree_.ApplyChange(changes, row);
      if (is_consumer_behind && tree_.GetWatermark(deduplication_index_) > time) early_times_.push_back(time);
    }
    if (inputs[0].row_count != 0) output.Emit(0, AssignWatermarks(inputs[0]));
  }

  void Advance(int64_t watermark, size_t /*row_budget*/, OperatorOutput& /*output*/) override {
    early_times_.erase(early_times_.begin(), std::ranges::lower_bound(early_times_, watermark));
  }

  bool HasDueWork(int64_t /*watermark*/) const override { return false; }

  int64_t GetOutputWatermark(int64_t watermark) const override { return watermark - (IsEarly(watermark) ? 1 : 0); }

  void Snapshot(StateWriter& writer) override {
    std::string header;
    tree_.WriteFloors(ByteWriter(header));
    const std::vector times(early_times_.begin(), early_times_.end());
    writer.Add(0, {std::move(header), {times.size(), {MakeBigIntColumn(times)}}});
  }

  void Restore(const StateBlock& block) override {
    tree_.ReadFloors(ByteReader(block.header));
    for (size_t row = 0; row < block.rows.row_count; ++row) {
      early_times_.push_back(block.rows.columns.front()->data<int64_t>()[row]);
    }
  }

  OperatorMetrics GetMetrics() const override { return {.state_bytes = early_times_.size() * sizeof(int64_t)}; }

 private:
  bool IsEarly(int64_t time) const { return std::ranges::binary_search(early_times_, time); }

  Batch AssignWatermarks(Batch rows) const {
    const int64_t* times = rows.order.watermarks->data<int64_t>();
    std::vector<int64_t> watermarks(rows.row_count);
    auto sort_keys = std::make_shared<Column>(DataType{TypeKind::kBytes}, rows.row_count);
    for (size_t row = 0; row < rows.row_count; ++row) {
      std::string sort_key(rows.order.sort_keys->data<StringRef>()[row].view());
      // It stays after the rows that fire at its time, and before all later ones.
      if (IsEarly(times[row])) ReplaceTimes(times[row], times[row] + 1, sort_key);
      sort_keys->SetString(row, sort_key);
      watermarks[row] = GetOutputWatermark(times[row]);
    }
    rows.order = {.watermarks = MakeBigIntColumn(watermarks), .sort_keys = std::move(sort_keys)};
    return rows;
  }

  WatermarkTree tree_;
  const size_t deduplication_index_;
  // The watermarks that the deduplication passed while its consumer was behind them, in ascending order.
  std::deque<int64_t> early_times_;
};

}  // namespace

std::shared_ptr<const Transform> CreateBoundaryRowFilter(bool keeps_boundary_rows) {
  return std::make_shared<BoundaryRowFilter>(keeps_boundary_rows);
}

std::unique_ptr<Operator> CreateConsumerWatermarkOperator(const std::vector<WatermarkNode>& nodes,
                                                          size_t deduplication_index) {
  return CreateReorderingOperator(std::make_unique<ConsumerWatermarkOperator>(nodes, deduplication_index), {{}, {}},
                                  /*keeps_sort_keys=*/true);
}

}  // namespace lockstep
