#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "runtime/engine.h"
#include "runtime/execution/epoch_exchange.h"
#include "runtime/execution/output_collector.h"
#include "runtime/execution/shard_runner.h"
#include "runtime/task_scheduler.h"

namespace lockstep {

// What the sources contribute to one epoch on one node.
struct EpochInput {
  std::map<int, TableEpoch> tables;              // By the index of their SourceStep.
  std::vector<int64_t> watermarks;               // Likewise.
  std::vector<PartitionState> partition_states;  // Only for a checkpoint.
};

// Moves one node's epochs through the stages of the plan. Several epochs are in flight: each shard takes them in order,
// and everything else in any order. Except for RestoreShard, every method requires the scheduler's mutex.
class EpochExecutor {
 public:
  EpochExecutor(const DataflowGraph& graph, const Topology& topology, const OperatorContext& operator_context,
                const EngineOptions& options, size_t max_epochs_in_flight, TaskScheduler& scheduler, EngineHost& host);

  // Must have returned for each shard before the first epoch. Blocks. Different shards can be restored at once.
  void RestoreShard(int shard_index, const RestoredState& state);

  // Call it before the first epoch, with the restored partitions of all nodes.
  void SetStartPositions(const std::vector<PartitionState>& partitions);

  void StartEpoch(const EpochPlan& plan, EpochInput input);

  // `frame` is a FrameKind::kData frame. It can arrive before its epoch has started here.
  void ReceiveFrame(std::string frame);

  // `reader` is past the kind of a FrameKind::kRingState frame.
  void ReceiveRingState(ByteReader& reader);

  // Starts whatever the events since the last call have made possible.
  void MakeProgress();

  uint64_t started_epoch_count() const { return started_epoch_count_; }
  uint64_t finished_epoch_count() const { return finished_epoch_count_; }
  uint8_t report_flags() const { return report_flags_; }             // As of the last finished epoch.
  size_t source_row_bytes() const { return source_width_.bytes(); }  // After the widest transform.
  void SetMemoryLimit(size_t limit_bytes) { memory_->SetLimit(limit_bytes); }

  EngineMetrics GetMetrics() const;

  // Tasks of earlier epochs and later stages come first, so that rows leave memory before more enter it.
  static uint64_t GetPriority(uint64_t epoch_number, int stage) { return (epoch_number + 1) * 1024 - stage; }

 private:
  struct ShardSlot {
    ShardRunner runner;  // Belongs to a task while `is_running`.
    uint64_t next_epoch_number = 0;
    bool is_running = false;
    OperatorMetrics metrics;
    Duration busy_time{};
    std::optional<std::string> ring_state;  // Present when it is this node's turn in the operator's ring.
  };

  struct Epoch {
    uint64_t number = 0;
    EpochExchange exchange;
    EpochPlan plan;
    std::shared_ptr<OutputCollector> collector;
    Duration start_time{};
    int stage = 0;
    int unfinished_count = 0;                // The sources, shards or relay tasks that the current stage waits for.
    bool is_stage_open = true;               // False while the stage waits for its exchange.
    std::vector<int64_t> input_watermarks;   // By step index: the least that any node has reported so far.
    std::vector<int64_t> output_watermarks;  // By step index: the least of this node's shards.
    std::vector<std::vector<RoutedBatch>> shard_batches;
    std::map<int, std::vector<RoutedBatch>> relay_batches;  // By stage.
    std::map<int, WatermarkSpan> spans;                     // By source index.
    uint8_t report_flags = 0;
    NodeSnapshot snapshot;
  };

  using RouteFunction = std::function<Task(Router& router)>;

  Epoch& GetEpoch(uint64_t number);
  // Runs `route` in a task, adds its output to the epoch, and then runs the function that it returned.
  void ScheduleRouting(Epoch& epoch, int stage, RouteFunction route);
  void AddOutput(Epoch& epoch, RoutedOutput& output);
  void StartSource(Epoch& epoch, int source_index, TableEpoch table);
  void RouteSourceRows(int source_index, std::vector<ChunkSlice> slices, Router& router) const;
  bool AdvanceEpoch(Epoch& epoch);
  bool AdvanceExchange(Epoch& epoch);
  void CloseOutputs(Epoch& epoch, HopId hop);
  void StartShard(Epoch& epoch, int shard_index);
  Task RunShard(Epoch& epoch, ShardSlot& slot, std::vector<RoutedBatch> batches, Router& router);
  void RecordShardMetrics(ShardSlot& slot, const OperatorMetrics& metrics);
  void FinishShard(Epoch& epoch, ShardSlot& slot, bool has_due_work);
  void FinishEpoch(Epoch& epoch);

  // In epoch_executor_ring.cpp.
  void StartRings();
  void StartRingTurn(Epoch& epoch, int shard_index);
  Task RunRingTurn(Epoch& epoch, ShardSlot& slot, std::string state, std::vector<RoutedBatch> batches, Router& router);

  const DataflowGraph& graph_;
  const Topology& topology_;
  TaskScheduler& scheduler_;
  EngineHost& host_;
  const std::shared_ptr<StateMemory> memory_;
  const ExchangeSizes sizes_;
  RowWidth source_width_{4096};  // The first epochs are small, because nothing has been measured.
  std::vector<ShardSlot> shards_;
  std::vector<std::vector<std::unique_ptr<SinkEncoder>>> encoders_;  // By worker index and query index.

  std::deque<Epoch> epochs_;  // From the first that has not finished.
  uint64_t started_epoch_count_ = 0;
  uint64_t finished_epoch_count_ = 0;
  uint64_t next_checkpoint_id_;
  std::shared_ptr<OutputCollector> collector_;  // For the next checkpoint.
  std::map<int, WatermarkSpan> spans_;          // Of the last started epoch.
  bool has_events_ = false;
  uint8_t report_flags_ = EpochReport::kIsUnfinished;
  EngineMetrics metrics_;
};

}  // namespace lockstep
