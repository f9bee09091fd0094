#include "physical/derived_interval_join.h"

#include <algorithm>
#include <array>

#include "native/join/interval_join.h"
#include "native/timestamp_truncation.h"
#include "physical/reference_subtree.h"

namespace lockstep {
namespace {

// The byte after a header's prefix is the index of an input, or this.
constexpr char kJoinTag = 2;
// Bounds the join's work that the caller's row budget has not yet been charged for.
constexpr size_t kMaxPendingStepCount = 1024;

bool HasOneScan(const LogicalNodePtr& node) {
  return node->inputs.empty() || (node->inputs.size() == 1 && HasOneScan(node->inputs.front()));
}

// Keeps the batch that an input emits, and passes its late rows on.
class InputCollector final : public OperatorOutput {
 public:
  explicit InputCollector(OperatorOutput& output) : output_(output) {}

  void Emit(int /*output_index*/, Batch rows) override {
    rows_ = std::move(rows);
    for (ColumnPtr& column : rows_.columns) column = TruncateTimestamps(column);
  }

  void ReportLateRows(int output_index, const Batch& input, std::span<const uint32_t> rows) override {
    output_.ReportLateRows(output_index, input, rows);
  }

  const Batch& rows() const { return rows_; }

 private:
  OperatorOutput& output_;
  Batch rows_;
};

// The native join needs batches, so this class records how the inputs' rows and watermarks interleave, and replays that
// sequence once the inputs have emitted their batches. With one scan, an input's step is rows and then one watermark.
class DerivedIntervalJoin final : public SerialComputation {
 public:
  explicit DerivedIntervalJoin(const LogicalNode& root)
      : inputs_{CreateReferenceSubtree(root.inputs[0]), CreateReferenceSubtree(root.inputs[1])},
        join_(CreateIntervalJoin(root, /*keeps_timer_order=*/true)) {}

  size_t ProcessRow(size_t side, const Batch& input, uint32_t row, OperatorOutput& output) override {
    return AddStep({side, inputs_[side]->ProcessRow(0, input, row, output)}, output);
  }

  size_t ProcessWatermark(int table_index, int64_t watermark, int64_t min_watermark, OperatorOutput& output) override {
    size_t work_count = 0;
    for (size_t side = 0; side < inputs_.size(); ++side) {
      const int64_t old_watermark = GetInputWatermark();
      Step step{side, inputs_[side]->ProcessWatermark(table_index, watermark, min_watermark, output)};
      if (GetInputWatermark() > old_watermark) step.new_watermark = GetInputWatermark();
      work_count += AddStep(step, output);
    }
    return work_count;
  }

  void FinishSteps(OperatorOutput& output) override { ReplaySteps(output); }

  int64_t GetOutputWatermark() const override { return join_->GetOutputWatermark(); }

  void Snapshot(const std::string& header_prefix, BlockIdSequence& block_ids, StateWriter& writer) override {
    for (size_t side = 0; side < inputs_.size(); ++side) {
      inputs_[side]->Snapshot(header_prefix + static_cast<char>(side), block_ids, writer);
    }
    join_->Snapshot(header_prefix + kJoinTag, block_ids, writer);
  }

  void Restore(ByteReader& header, const Batch& rows) override {
    const char tag = header.Read<char>();
    (tag == kJoinTag ? join_ : inputs_.at(tag))->Restore(header, rows);
  }

  OperatorMetrics GetMetrics() const override {
    OperatorMetrics metrics = join_->GetMetrics();
    for (const auto& input : inputs_) {
      const OperatorMetrics input_metrics = input->GetMetrics();
      metrics.state_bytes += input_metrics.state_bytes;
      metrics.open_group_count += input_metrics.open_group_count;
    }
    return metrics;
  }

 private:
  struct Step {
    size_t side = 0;
    size_t row_count = 0;
    int64_t new_watermark = kMinWatermark;  // The join's, if it rises after the rows.
  };

  int64_t GetInputWatermark() const {
    return std::min(inputs_[0]->GetOutputWatermark(), inputs_[1]->GetOutputWatermark());
  }

  size_t AddStep(const Step& step, OperatorOutput& output) {
    if (step.row_count > 0 || step.new_watermark != kMinWatermark) steps_.push_back(step);
    return step.row_count + (steps_.size() >= kMaxPendingStepCount ? ReplaySteps(output) : 0);
  }

  size_t ReplaySteps(OperatorOutput& output) {
    std::array collectors = {InputCollector(output), InputCollector(output)};
    for (size_t side = 0; side < inputs_.size(); ++side) inputs_[side]->FinishSteps(collectors[side]);
    std::array<uint32_t, 2> next_rows = {};
    size_t work_count = 0;
    for (const auto& [side, row_count, new_watermark] : steps_) {
      for (size_t index = 0; index < row_count; ++index) {
        work_count += join_->ProcessRow(side, collectors[side].rows(), next_rows[side]++, output);
      }
      if (new_watermark != kMinWatermark) {
        work_count += join_->ProcessWatermark(/*table_index=*/-1, new_watermark, new_watermark, output);
      }
    }
    steps_.clear();
    join_->FinishSteps(output);
    return work_count;
  }

  std::array<std::unique_ptr<SerialComputation>, 2> inputs_;
  std::unique_ptr<SerialComputation> join_;
  std::vector<Step> steps_;
};

}  // namespace

bool CanCreateDerivedIntervalJoin(const LogicalNode& node) {
  return std::holds_alternative<IntervalJoinNode>(node.operation) && std::ranges::all_of(node.inputs, HasOneScan);
}

std::unique_ptr<SerialComputation> CreateDerivedIntervalJoin(const LogicalNode& root) {
  return std::make_unique<DerivedIntervalJoin>(root);
}

}  // namespace lockstep
