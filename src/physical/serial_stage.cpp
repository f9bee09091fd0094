#include "physical/serial_stage.h"

#include <algorithm>

#include "native/expression/column_evaluator.h"
#include "native/expression/result_calc_transform.h"
#include "native/join/interval_join.h"
#include "native/temporal_join/temporal_join.h"
#include "native/timestamp_truncation.h"
#include "native/unnest_transform.h"
#include "native/window_assign_transform.h"
#include "physical/node_properties.h"
#include "physical/spilling_row_operator.h"
#include "physical/state_estimate.h"
#include "physical/value_block.h"
#include "plan/state_ttl.h"
#include "reference/operator_tree.h"

namespace lockstep {
namespace {

// Walks one input's trace.
struct TraceCursor {
  static constexpr int64_t kEnd = std::numeric_limits<int64_t>::max();

  int64_t GetRowStep() const {
    return row < trace->rows.row_count ? trace->rows.order.positions->data<int64_t>()[row] : kEnd;
  }
  int64_t GetWatermarkStep() const {
    return change_index < trace->watermark_changes.size() ? trace->watermark_changes[change_index].step : kEnd;
  }

  const StepTrace* trace = nullptr;
  int64_t watermark = kMinWatermark;
  uint32_t row = 0;
  size_t change_index = 0;
  int64_t next_step = 0;
};

int64_t GetInitialWatermark(std::span<const StepTrace> inputs) {
  return std::ranges::min_element(inputs, {}, &StepTrace::initial_watermark)->initial_watermark;
}

// In the order of the steps, calls `visit_row(step, input_index, row)` for each row, and
// `visit_watermark(step, watermark)` whenever the minimum of the inputs' watermarks rises.
template <typename VisitRow, typename VisitWatermark>
void MergeTraces(std::span<const StepTrace> inputs, const VisitRow& visit_row, const VisitWatermark& visit_watermark) {
  std::vector<TraceCursor> cursors;
  for (const StepTrace& input : inputs) cursors.push_back({&input, input.initial_watermark});
  const auto find_next_step = [](TraceCursor& cursor) {
    cursor.next_step = std::min(cursor.GetRowStep(), cursor.GetWatermarkStep());
  };
  std::ranges::for_each(cursors, find_next_step);
  for (int64_t watermark = GetInitialWatermark(inputs);;) {
    TraceCursor& cursor = *std::ranges::min_element(cursors, {}, &TraceCursor::next_step);
    const int64_t step = cursor.next_step;
    if (step == TraceCursor::kEnd) return;
    while (cursor.GetRowStep() == step) visit_row(step, &cursor - cursors.data(), cursor.row++);
    if (cursor.GetWatermarkStep() == step) {
      cursor.watermark = cursor.trace->watermark_changes[cursor.change_index++].watermark;
      const int64_t minimum = std::ranges::min_element(cursors, {}, &TraceCursor::watermark)->watermark;
      if (minimum > std::exchange(watermark, minimum)) visit_watermark(step, minimum);
    }
    find_next_step(cursor);
  }
}

void TruncateAllTimestamps(Batch& rows) {
  for (ColumnPtr& column : rows.columns) column = TruncateTimestamps(column);
}

class TransformStage final : public SerialStage {
 public:
  explicit TransformStage(std::shared_ptr<const Transform> transform) : transform_(std::move(transform)) {}

  StepTrace Run(std::span<StepTrace> inputs, const LateRowReporter& /*report_late_row*/) override {
    StepTrace output = std::move(inputs.front());
    if (output.rows.row_count > 0) output.rows = transform_->Apply(output.rows);
    return output;
  }

 private:
  std::shared_ptr<const Transform> transform_;
};

class UnionStage final : public SerialStage {
 public:
  StepTrace Run(std::span<StepTrace> inputs, const LateRowReporter& /*report_late_row*/) override {
    std::vector<BatchSlice> slices;
    std::vector<uint32_t> first_rows = {0};
    for (const StepTrace& input : inputs) {
      if (input.rows.row_count > 0) slices.push_back({&input.rows, 0, input.rows.row_count});
      first_rows.push_back(first_rows.back() + input.rows.row_count);
    }
    StepTrace output{.initial_watermark = GetInitialWatermark(inputs)};
    std::vector<uint32_t> source_rows;
    MergeTraces(
        inputs,
        [&](int64_t /*step*/, size_t input_index, uint32_t row) {
          source_rows.push_back(first_rows[input_index] + row);
        },
        [&](int64_t step, int64_t watermark) { output.RaiseWatermark(step, watermark); });
    if (!slices.empty()) output.rows = ConcatenateSlices(slices, source_rows);
    TruncateAllTimestamps(output.rows);
    return output;
  }
};

class JoinStage final : public SerialStage, private OperatorOutput {
 public:
  JoinStage(const LogicalNode& node, const std::shared_ptr<PageAllocator>& pages)
      : join_(CreateSerialJoin(node, /*keeps_timer_order=*/true, pages)) {}

  StepTrace Run(std::span<StepTrace> inputs, const LateRowReporter& report_late_row) override {
    for (StepTrace& input : inputs) {
      input.rows.columns = CopyRows(input.rows.columns, MakeRowRange(0, input.rows.row_count)).columns;
      TruncateAllTimestamps(input.rows);
    }
    StepTrace output{.initial_watermark = join_->GetOutputWatermark()};
    const auto process_row = [&](int64_t step, size_t side, uint32_t row) {
      call_steps_.push_back(step);
      join_->ProcessRow(side, inputs[side].rows, row, *this);
      if (const auto lateness = std::exchange(lateness_, {})) report_late_row(inputs[side].rows, row, *lateness);
    };
    MergeTraces(inputs, process_row, [&](int64_t step, int64_t watermark) {
      call_steps_.push_back(step);
      join_->ProcessWatermark(/*table_index=*/-1, watermark, watermark, *this);
      output.RaiseWatermark(step, join_->GetOutputWatermark());
    });
    join_->FinishSteps(*this);
    output.rows = ConcatenateBatches(std::exchange(batches_, {}));
    call_steps_.clear();
    return output;
  }

  int64_t GetOutputWatermark(int64_t /*input_watermark*/) const override { return join_->GetOutputWatermark(); }
  MarkerBound FindMarkerBound() override { return join_->FindMarkerBound(); }

  void Snapshot(const std::string& header_prefix, BlockIdSequence& block_ids, StateWriter& writer) override {
    join_->Snapshot(header_prefix, block_ids, writer);
  }
  void Restore(ByteReader& header, const StateBlock& block) override { join_->Restore(header, block); }
  OperatorMetrics GetMetrics() const override { return join_->GetMetrics(); }

 private:
  void Emit(int /*output_index*/, Batch rows) override {
    const auto* call_indexes = rows.order.positions->data<int64_t>();
    std::vector<int64_t> steps(rows.row_count);
    for (size_t row = 0; row < rows.row_count; ++row) steps[row] = call_steps_[call_indexes[row]];
    rows.order = {.partition_ids = MakeBigIntColumn(std::vector(rows.row_count, StepTrace::kResultId)),
                  .positions = MakeBigIntColumn(steps)};
    batches_.push_back(std::move(rows));
  }

  void ReportLateRows(int /*output_index*/, const Batch& /*input*/, std::span<const uint32_t> rows,
                      Lateness lateness) override {
    LOCKSTEP_CHECK(rows.size() == 1, "a serial join reported {} late rows in one step", rows.size());
    lateness_ = lateness;
  }

  std::unique_ptr<SerialComputation> join_;
  std::vector<int64_t> call_steps_;
  std::vector<Batch> batches_;
  std::optional<Lateness> lateness_;  // Of the row that is being processed.
};

class ReferenceStage final : public SerialStage, private RowCollector {
 public:
  ReferenceStage(const LogicalNodePtr& node, std::shared_ptr<PageAllocator> pages)
      : pages_(std::move(pages)),
        tree_(
            node, [&](const LogicalNode& other) { return &other != node.get(); },
            std::bind_front(&ReferenceStage::CreateOperator, this)),
        output_types_(GetColumnTypes(node->schema)),
        is_stateful_(IsStateful(*node)) {}

  StepTrace Run(std::span<StepTrace> inputs, const LateRowReporter& report_late_row) override {
    StepTrace output{.initial_watermark = tree_.GetOutputWatermark()};
    std::vector<int64_t> row_steps;
    std::vector<int64_t> partition_ids;
    const auto label_rows = [&](int64_t step, int64_t partition_id) {
      row_steps.resize(rows_.size(), step);
      partition_ids.resize(rows_.size(), is_stateful_ ? StepTrace::kResultId : partition_id);
    };
    size_t input_row_count = 0;
    const auto process_row = [&](int64_t step, size_t input_index, uint32_t row) {
      const Batch& input = inputs[input_index].rows;
      tree_.ProcessRow(static_cast<int>(input_index), input.GetRow(row), *this);
      ++input_row_count;
      label_rows(step, input.order.partition_ids->data<int64_t>()[row]);
      if (const auto lateness = std::exchange(lateness_, {})) report_late_row(input, row, *lateness);
    };
    MergeTraces(inputs, process_row, [&](int64_t step, int64_t watermark) {
      for (int index = 0; index < std::ssize(inputs); ++index) tree_.ProcessWatermark(index, watermark, *this);
      label_rows(step, StepTrace::kResultId);
      output.RaiseWatermark(step, tree_.GetOutputWatermark());
    });
    state_estimate_.RecordRows(input_row_count, rows_.size(), [&](const auto& count_entry) {
      if (spilling_operator_ == nullptr) return tree_.ExportState(count_entry);
      spilling_operator_->ExportResidentState([&](const Row& key, const Value& value) { count_entry(value, key); });
    });
    SpillIfLarge();
    output.rows = MakeBatch(output_types_, std::exchange(rows_, {}));
    output.rows.order = {.partition_ids = MakeBigIntColumn(partition_ids), .positions = MakeBigIntColumn(row_steps)};
    return output;
  }

  void ProcessTick(const ClockTick& tick) override { row_operator_->ProcessTick(tick); }

  int64_t GetOutputWatermark(int64_t /*input_watermark*/) const override { return tree_.GetOutputWatermark(); }

  MarkerBound FindMarkerBound() override {
    const std::optional<int64_t> time = row_operator_->FindMinUnmatchedTime();
    return {.limit = std::min(tree_.GetOutputWatermark(), time ? *time - 1 : kMaxWatermark)};
  }

  void Snapshot(const std::string& header_prefix, BlockIdSequence& block_ids, StateWriter& writer) override {
    ValueBlockWriter block_writer(header_prefix, {}, block_ids, writer);
    tree_.ExportState([&](const Value& entry) { block_writer.AddEntry({}, entry); });
    block_writer.Flush();
  }

  void Restore(ByteReader& /*header*/, const StateBlock& block) override {
    ReadValueBlock(block.rows, [&](const Row& /*key*/, const Value& entry) {
      tree_.ImportState(entry);
      state_estimate_.AddEntry(entry);
    });
    SpillIfLarge();
  }

  OperatorMetrics GetMetrics() const override {
    OperatorMetrics metrics = state_estimate_.metrics();
    return spilling_operator_ != nullptr ? metrics += spilling_operator_->GetSpilledMetrics() : metrics;
  }

 private:
  // Of the node's memory for tables. A job can have several such stages, and spilling copies the state.
  static constexpr size_t kResidentShareDivisor = 4;

  std::unique_ptr<RowOperator> CreateOperator(const LogicalNodePtr& node) {
    if (!IsStateful(*node) || IsSerialJoin(*node) || GetStateTtl(*node) != 0) {
      std::unique_ptr<RowOperator> row_operator = CreateRowOperator(node);
      row_operator_ = row_operator.get();
      return row_operator;
    }
    auto row_operator = std::make_unique<SpillingRowOperator>(node, pages_);
    row_operator_ = spilling_operator_ = row_operator.get();
    return row_operator;
  }

  void SpillIfLarge() {
    const size_t max_bytes = pages_->manager()->GetTableLimit() / kResidentShareDivisor + 2 * unspilled_bytes_;
    if (spilling_operator_ == nullptr || state_estimate_.metrics().state_bytes <= max_bytes) return;
    spilling_operator_->SpillResidentKeys();
    state_estimate_ = {};
    spilling_operator_->ExportResidentState(
        [&](const Row& key, const Value& value) { state_estimate_.AddEntry(value, key); });
    unspilled_bytes_ = state_estimate_.metrics().state_bytes;
  }

  void Emit(Row row, const Firing* /*firing*/) override { rows_.push_back(std::move(row)); }
  void ReportLateRow(Lateness lateness) override { lateness_ = lateness; }

  std::shared_ptr<PageAllocator> pages_;
  RowOperator* row_operator_ = nullptr;               // The operator of `tree_`.
  SpillingRowOperator* spilling_operator_ = nullptr;  // The same, unless it cannot spill.
  OperatorTree tree_;
  std::vector<DataType> output_types_;
  bool is_stateful_;
  std::vector<Row> rows_;
  std::optional<Lateness> lateness_;  // Of the row that is being processed.
  StateEstimate state_estimate_;      // Of the resident state.
  size_t unspilled_bytes_ = 0;        // What the last spill left.
};

}  // namespace

std::unique_ptr<SerialComputation> CreateSerialJoin(const LogicalNode& node, bool keeps_timer_order,
                                                    const std::shared_ptr<PageAllocator>& pages) {
  return HasOperation<TemporalJoinNode>(node) ? CreateTemporalJoin(node, keeps_timer_order, pages)
                                              : CreateIntervalJoin(node, keeps_timer_order, pages);
}

bool HasNativeStage(const LogicalNode& node) {
  return !IsStateful(node) || (IsSerialJoin(node) && !DeduplicatesByArrival(node));
}

std::unique_ptr<SerialStage> CreateSerialStage(const LogicalNodePtr& node, bool prefers_native,
                                               const std::shared_ptr<PageAllocator>& pages) {
  if (!prefers_native || !HasNativeStage(*node)) return std::make_unique<ReferenceStage>(node, pages);
  if (IsSerialJoin(*node)) return std::make_unique<JoinStage>(*node, pages);
  if (HasOperation<UnionNode>(*node)) return std::make_unique<UnionStage>();
  if (HasOperation<UnnestNode>(*node)) return std::make_unique<TransformStage>(CreateUnnestTransform(*node));
  const auto* calc = std::get_if<CalcNode>(&node->operation);
  if (calc == nullptr)
    return std::make_unique<TransformStage>(CreateWindowAssignTransform(*node, /*has_window_time=*/true));
  const std::shared_ptr<const Transform> transform = ContainsStatefulNode(*node)
                                                         ? CreateResultCalcTransform(calc->filter, calc->projections)
                                                         : CreateCalcTransform(calc->filter, calc->projections);
  return std::make_unique<TransformStage>(
      calc->checks.empty() ? transform : CreateCheckTransform(calc->checks, ContainsStatefulNode(*node), transform));
}

}  // namespace lockstep
