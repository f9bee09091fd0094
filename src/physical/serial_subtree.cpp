#include "physical/serial_subtree.h"

#include <algorithm>

#include "connectors/connector.h"
#include "physical/node_properties.h"
#include "physical/serial_stage.h"
#include "plan/check_nodes.h"
#include "plan/state_ttl.h"

namespace lockstep {
namespace {

// Bounds the work that the caller's row budget has not yet been charged for.
constexpr size_t kMaxPendingStepCount = 2048;

class SerialSubtree final : public SerialComputation {
 public:
  SerialSubtree(const LogicalNodePtr& root, bool has_native_stages, const std::shared_ptr<PageAllocator>& pages,
                NodeNumbering numbering)
      : numbering_(numbering), step_cost_(has_native_stages && HasOnlyNativeStages(*root) ? 0 : 1) {
    AddNode(root, has_native_stages, pages);
    for (Node& node : nodes_) {
      if (!IsStateful(*node.logical)) continue;
      node.scan_index = scans_.size();
      scans_.push_back({.table_index = -1});
    }
  }

  size_t ProcessRow(size_t input_index, const Batch& input, uint32_t row, OperatorOutput& output) override {
    Scan& scan = scans_[input_index];
    const size_t work_count = row == 0 && !scan.row_steps.empty() ? RunSteps(output) : 0;
    if (scan.row_steps.empty()) {
      scan.input = input;
      // Pending rows that a release up to 0.3.0 saved lack the fields that only checks read.
      for (size_t index = input.columns.size(); index < scan.node->fields.size(); ++index)
        scan.input.columns.push_back(input.columns.at(FindOriginalField(*scan.node, index)));
      scan.first_row = row;
    }
    scan.row_steps.push_back(step_count_++);
    return work_count + FinishStep(output);
  }

  size_t ProcessWatermark(int table_index, int64_t watermark, int64_t /*min_watermark*/,
                          OperatorOutput& output) override {
    for (Scan& scan : scans_) {
      if (scan.table_index == table_index) scan.trace.RaiseWatermark(step_count_++, watermark);
    }
    return FinishStep(output);
  }

  size_t ProcessScanWatermark(size_t scan_index, int64_t watermark, int64_t /*min_watermark*/,
                              OperatorOutput& output) override {
    scans_.at(scan_index).trace.RaiseWatermark(step_count_++, watermark);
    return FinishStep(output);
  }

  void ProcessTick(int table_index, const ClockTick& tick, OperatorOutput& output) override {
    RunSteps(output);
    for (const Node& node : nodes_) {
      if (GetStateTtl(*node.logical) != 0 && ListScannedTables(*node.logical).contains(table_index))
        node.stage->ProcessTick(tick);
    }
  }

  void FinishSteps(OperatorOutput& output) override { RunSteps(output); }

  int64_t GetOutputWatermark() const override { return GetWatermark(nodes_.back()); }
  MarkerBound FindMarkerBound() override { return FindNodeMarkerBound(nodes_.back()); }

  void Snapshot(const std::string& header_prefix, BlockIdSequence& block_ids, StateWriter& writer) override {
    for (size_t index = 0; index < saved_indexes_.size(); ++index) {
      const Node& node = nodes_[saved_indexes_[index]];
      std::string header = header_prefix;
      ByteWriter(header).WriteVarint(index);
      if (node.stage) {
        node.stage->Snapshot(header, block_ids, writer);
      } else {
        ByteWriter(header).Write(GetWatermark(node));
        writer.Add(block_ids.GenerateId(), {header});
      }
    }
    for (size_t index = 0; index < saved_indexes_.size(); ++index) {
      const Node& node = nodes_[saved_indexes_[index]];
      if (GetFloor(node) == kMinWatermark) continue;
      std::string header = header_prefix;
      ByteWriter(header).WriteVarint(saved_indexes_.size() + index);
      ByteWriter(header).Write(GetFloor(node));
      writer.Add(block_ids.GenerateId(), {header});
    }
  }

  void Restore(ByteReader& header, const StateBlock& block) override {
    const size_t index = header.ReadVarint();
    const bool is_floor = index >= saved_indexes_.size();
    const Node& node = nodes_[saved_indexes_.at(is_floor ? index - saved_indexes_.size() : index)];
    if (node.stage && !is_floor) return node.stage->Restore(header, block);
    scans_[node.scan_index].trace.initial_watermark = header.Read<int64_t>();
  }

  OperatorMetrics GetMetrics() const override {
    OperatorMetrics metrics;
    for (const Node& node : nodes_) {
      if (node.stage) metrics += node.stage->GetMetrics();
    }
    return metrics;
  }

 private:
  struct Node {
    LogicalNodePtr logical;
    std::unique_ptr<SerialStage> stage;  // nullptr for a scan.
    std::vector<size_t> input_indexes;
    size_t scan_index = 0;  // For a stateful node, the entry has no rows and the changes of its floor.
  };

  // The pending steps of one scan.
  struct Scan {
    int table_index = 0;
    const ScanNode* node = nullptr;
    StepTrace trace;  // Without rows.
    Batch input;
    uint32_t first_row = 0;
    std::vector<int64_t> row_steps;
  };

  size_t AddNode(const LogicalNodePtr& logical, bool has_native_stages, const std::shared_ptr<PageAllocator>& pages) {
    Node node{.logical = logical, .scan_index = scans_.size()};
    for (const LogicalNodePtr& input : logical->inputs)
      node.input_indexes.push_back(AddNode(input, has_native_stages, pages));
    const bool is_saved = !IsScanCheck(*logical) && (numbering_ == NodeNumbering::kAllNodes || !IsCheckNode(*logical));
    if (const auto* scan = std::get_if<ScanNode>(&logical->operation)) {
      scans_.push_back({scan->table->table_index, scan});
    } else {
      // The reference stage of a Calc saves its watermark, whereas the native one has no state.
      node.stage = CreateSerialStage(logical, has_native_stages || !is_saved, pages);
    }
    if (is_saved) saved_indexes_.push_back(nodes_.size());
    nodes_.push_back(std::move(node));
    return nodes_.size() - 1;
  }

  // Excludes the pending steps.
  int64_t GetWatermark(const Node& node) const {
    if (!node.stage) return scans_[node.scan_index].trace.initial_watermark;
    int64_t watermark = kMaxWatermark;
    for (const size_t index : node.input_indexes) watermark = std::min(watermark, GetWatermark(nodes_[index]));
    return node.stage->GetOutputWatermark(std::max(watermark, GetFloor(node)));
  }

  int64_t GetFloor(const Node& node) const {
    return IsStateful(*node.logical) ? scans_[node.scan_index].trace.initial_watermark : kMinWatermark;
  }

  static void ApplyFloor(const StepTrace& floor, StepTrace& trace) {
    std::vector<StepTrace::WatermarkChange> changes;
    std::ranges::merge(std::exchange(trace.watermark_changes, {}), floor.watermark_changes, std::back_inserter(changes),
                       {}, &StepTrace::WatermarkChange::step, &StepTrace::WatermarkChange::step);
    trace.initial_watermark = std::max(trace.initial_watermark, floor.initial_watermark);
    for (const auto [step, watermark] : changes) trace.RaiseWatermark(step, watermark);
  }

  MarkerBound FindNodeMarkerBound(const Node& node) {
    MarkerBound bound;
    if (!HasTrailingRows(*node.logical)) return bound;
    for (const size_t index : node.input_indexes) bound.Merge(FindNodeMarkerBound(nodes_[index]));
    if (const auto* join = std::get_if<IntervalJoinNode>(&node.logical->operation)) {
      // A trailing input row can match a cached row that precedes it by the join's reach.
      if (bound.limit != kMaxWatermark)
        bound.limit = AddSaturating(bound.limit, -std::max(-join->lower_bound, join->upper_bound));
      bound.Merge(node.stage->FindMarkerBound());
    } else if (IsStateful(*node.logical)) {
      bound.AddBuffer(GetWatermark(node), GetWatermark(node));
    }
    return bound;
  }

  size_t FinishStep(OperatorOutput& output) {
    return step_cost_ + (std::cmp_less(step_count_, kMaxPendingStepCount) ? 0 : RunSteps(output));
  }

  // Returns the number of rows that it emits.
  size_t RunSteps(OperatorOutput& output) {
    StepTrace trace = RunNode(nodes_.back(), [&](const Batch& rows, uint32_t row, Lateness lateness) {
      ReportLateRow(rows, row, lateness, output);
    });
    for (Scan& scan : scans_)
      scan = {scan.table_index, scan.node, {.initial_watermark = scan.trace.GetFinalWatermark()}};
    step_count_ = 0;
    const size_t row_count = trace.rows.row_count;
    if (row_count == 0) return 0;
    trace.rows.order = {.watermarks = ComputeRowWatermarks(trace)};
    output.Emit(0, std::move(trace.rows));
    return row_count;
  }

  StepTrace RunNode(const Node& node, const SerialStage::LateRowReporter& report_late_row) {
    if (!node.stage) {
      const Scan& scan = scans_[node.scan_index];
      StepTrace trace = scan.trace;
      const std::vector<uint32_t> rows = MakeRowRange(scan.first_row, scan.first_row + scan.row_steps.size());
      trace.rows = TakeRows({scan.input.row_count, scan.input.columns}, rows);
      trace.rows.order = {.partition_ids = MakeBigIntColumn(std::vector<int64_t>(rows.size())),
                          .positions = MakeBigIntColumn(scan.row_steps)};
      return trace;
    }
    std::vector<StepTrace> inputs;
    inputs.reserve(node.input_indexes.size());
    for (const size_t index : node.input_indexes) inputs.push_back(RunNode(nodes_[index], report_late_row));
    if (IsStateful(*node.logical)) {
      for (StepTrace& input : inputs) ApplyFloor(scans_[node.scan_index].trace, input);
    }
    return node.stage->Run(inputs, report_late_row);
  }

  static ColumnPtr ComputeRowWatermarks(const StepTrace& trace) {
    const auto* steps = trace.rows.order.positions->data<int64_t>();
    std::vector<int64_t> watermarks(trace.rows.row_count);
    int64_t watermark = trace.initial_watermark;
    auto change = trace.watermark_changes.begin();
    for (size_t row = 0; row < watermarks.size(); ++row) {
      for (; change != trace.watermark_changes.end() && change->step < steps[row]; ++change)
        watermark = change->watermark;
      watermarks[row] = watermark;
    }
    return MakeBigIntColumn(watermarks);
  }

  // A result is reported with its values, and any other row as the record of its step.
  void ReportLateRow(const Batch& trace_rows, uint32_t row, Lateness lateness, OperatorOutput& output) const {
    if (trace_rows.order.partition_ids->data<int64_t>()[row] == StepTrace::kResultId) {
      return output.ReportLateRows(0, {trace_rows.row_count, trace_rows.columns}, std::array{row}, lateness);
    }
    const int64_t step = trace_rows.order.positions->data<int64_t>()[row];
    for (const Scan& scan : scans_) {
      const auto found = std::ranges::lower_bound(scan.row_steps, step);
      if (found == scan.row_steps.end() || *found != step) continue;
      return output.ReportLateRows(0, scan.input,
                                   std::array{static_cast<uint32_t>(scan.first_row + (found - scan.row_steps.begin()))},
                                   lateness);
    }
  }

  const NodeNumbering numbering_;
  const size_t step_cost_;             // A step of a reference operator takes about as long as emitting a row.
  std::vector<Node> nodes_;            // Inputs precede their consumers.
  std::vector<Scan> scans_;            // By the index of the WatermarkNode.
  std::vector<size_t> saved_indexes_;  // Into `nodes_`, by the index in the saved state.
  int64_t step_count_ = 0;
};

}  // namespace

std::unique_ptr<SerialComputation> CreateSerialSubtree(const LogicalNodePtr& root, bool has_native_stages,
                                                       const std::shared_ptr<PageAllocator>& pages,
                                                       NodeNumbering numbering) {
  return std::make_unique<SerialSubtree>(root, has_native_stages, pages, numbering);
}

bool HasOnlyNativeStages(const LogicalNode& root) {
  return HasNativeStage(root) &&
         std::ranges::all_of(root.inputs, [](const LogicalNodePtr& input) { return HasOnlyNativeStages(*input); });
}

}  // namespace lockstep
