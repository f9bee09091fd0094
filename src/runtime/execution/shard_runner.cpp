#include "runtime/execution/shard_runner.h"

#include <algorithm>

#include "runtime/execution/input_merger.h"

namespace lockstep {
namespace {

// Small enough that a step of firing delays a checkpoint by only a few milliseconds.
constexpr size_t kMaxRowBudget = 8192;
constexpr size_t kMinRowBudget = 16;
constexpr size_t kMinResultBytes = 256;

// Passes what an operator emits to a Router.
class RoutingOutput : public OperatorOutput {
 public:
  RoutingOutput(Router& router, int operator_index) : router_(router), operator_index_(operator_index) {}

  void Emit(int output_index, Batch rows) override { router_.Route({operator_index_, output_index}, rows); }

  void ReportLateRows(int output_index, const Batch& input, std::span<const uint32_t> rows) override {
    router_.ReportLateRows({operator_index_, output_index}, input, rows);
  }

 private:
  Router& router_;
  int operator_index_;
};

}  // namespace

std::vector<ShardState<SnapshotBlock>> ShardRunner::RunEpoch(const EpochPlan& plan, Duration now,
                                                             std::vector<RoutedBatch> batches, Router& router) {
  RoutingOutput output(router, operator_index_);
  MergeOperatorInputs(graph_.GetStep<OperatorStep>(operator_index_), std::move(batches), call_row_count_,
                      [&](std::span<const Batch> inputs) { shard_->AddInput(inputs, output); });
  const size_t row_budget =
      std::clamp(result_byte_budget_ / std::max(result_width_.bytes(), kMinResultBytes), kMinRowBudget, kMaxRowBudget);
  shard_->Run(plan, row_budget, now, output);
  result_width_.Record(router.max_row_bytes());
  if (!plan.is_checkpoint) return {};
  return shard_->Snapshot(plan.rewrites_all_blocks);
}

std::string ShardRunner::ExportRingState() {
  std::string frame;
  ByteWriter writer(frame);
  writer.Write(FrameKind::kRingState);
  writer.Write(operator_index_);
  for (const ShardState<SnapshotBlock>& state : shard_->Snapshot(true)) {
    for (const SnapshotBlock& block : state.blocks) frame += block.serialize();
  }
  return frame;
}

void ShardRunner::ImportRingState(std::string state, Duration now) {
  const ShardState<BlockLoader> stored{.key_groups = graph_.GetLayout(operator_index_).shard_ranges.front(),
                                       .watermark = kMinWatermark,
                                       .blocks = {[&state] { return std::move(state); }}};
  shard_->Restore({&stored}, now);
}

}  // namespace lockstep
