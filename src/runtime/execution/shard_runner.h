#pragma once

#include <memory>
#include <string>
#include <vector>

#include "runtime/execution/router.h"
#include "runtime/execution/row_width.h"
#include "runtime/execution/shard.h"

namespace lockstep {

// The work of one shard in one epoch: it merges the input, runs the operator, routes the results and takes the
// snapshot. One task at a time uses it, without the mutex.
class ShardRunner {
 public:
  // The results of one epoch take about `result_byte_budget` bytes at most.
  ShardRunner(const DataflowGraph& graph, int operator_index, std::unique_ptr<Shard> shard, size_t call_row_count,
              size_t result_byte_budget)
      : graph_(graph),
        operator_index_(operator_index),
        shard_(std::move(shard)),
        call_row_count_(call_row_count),
        result_byte_budget_(result_byte_budget) {}

  int operator_index() const { return operator_index_; }
  Shard& shard() const { return *shard_; }

  // Returns the snapshot if the epoch is a checkpoint.
  std::vector<ShardState<SnapshotBlock>> RunEpoch(const EpochPlan& plan, Duration now, std::vector<RoutedBatch> batches,
                                                  Router& router);

  // For a member of an OperatorRing: returns a FrameKind::kRingState frame, and takes what follows its operator index.
  std::string ExportRingState();
  void ImportRingState(std::string state, Duration now);

 private:
  const DataflowGraph& graph_;
  const int operator_index_;
  std::unique_ptr<Shard> shard_;
  const size_t call_row_count_;
  const size_t result_byte_budget_;
  RowWidth result_width_{0};
};

}  // namespace lockstep
