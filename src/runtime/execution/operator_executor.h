#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "runtime/execution/load_meter.h"
#include "runtime/execution/row_exchange.h"
#include "runtime/execution/shard_runner.h"

namespace lockstep {

// What decides on a node whether a shard takes a further step of firing within an epoch.
struct FiringConditions {
  bool has_room_for_results = false;
  bool has_unfinished_checkpoint = false;
  uint64_t started_epoch_count = 0;
};

// What the operators of one node share. It and everything that it refers to outlive them.
struct ExecutionContext {
  const DataflowGraph& graph;
  const FlowLimits& limits;
  const ExchangeSizes sizes;
  const OperatorContext operator_context;
  const std::shared_ptr<StateMemory> memory;
  TaskScheduler& scheduler;
  RowExchange& exchange;
  EngineMetrics& metrics LOCKSTEP_CONTROL_STATE;
  const std::function<FiringConditions()> get_firing_conditions;
};

// The estimated time for the rows that wait in the queues of some shards.
struct QueueTimes {
  Duration longest{};
  Duration total{};
  bool is_ring_full = false;
};

// Runs the shards of one operator on one node. Each takes the epochs in order, at its own pace.
class OperatorExecutor {
 public:
  // Creates a shard for each of `ranges`.
  OperatorExecutor(const ExecutionContext& context, int operator_index, std::span<const KeyGroupRange> ranges);
  virtual ~OperatorExecutor() = default;

  // Adds a function for each shard. They block, may run at once, and must have returned before Start.
  void AddRestoreTasks(const std::shared_ptr<const RestoredState>& state, std::vector<Task>& tasks) LOCKSTEP_IN_EVENT;
  virtual void Start() LOCKSTEP_IN_EVENT;

  // Takes the operator's complete input from `epoch`, in any order of epochs, and later finishes it in its progress.
  void AddEpoch(Epoch& epoch) LOCKSTEP_IN_EVENT;

  // Divides each shard whose recent task time per source row is at least `max_nanos_per_row`.
  void BalanceLoad(double max_nanos_per_row, double decay_factor) LOCKSTEP_IN_EVENT;

  virtual void AddQueueTimes(QueueTimes& times) const LOCKSTEP_IN_EVENT;
  void AddQueryMetrics(std::vector<QueryMetrics>& queries) const LOCKSTEP_IN_EVENT;
  Duration GetKeyedTime() const LOCKSTEP_IN_EVENT {
    return step_.distribution == Distribution::kLocal ? Duration{} : busy_time_;
  }

 protected:
  struct ShardInput {
    Epoch* epoch = nullptr;
    std::vector<RoutedBatch> batches;
    size_t row_count = 0;
    size_t step_count = 0;  // The tasks that have run for it.
  };

  struct ShardSlot {
    ShardRunner runner;  // Belongs to a task while `is_running`.
    std::deque<ShardInput> queue;
    bool is_running = false;
    size_t part_count = 1;           // If greater, the shard is to be divided into this many.
    std::vector<ShardRunner> parts;  // During a split.
    size_t restored_part_count = 0;
    OperatorMetrics metrics;
    LoadMeter input_load;
    LoadMeter source_load;  // Per source row of this node, which makes it comparable between operators.
    size_t queued_row_count = 0;
  };

  // Starts a task for the first input of the idle `slot`, or finishes that input. Returns false if it has to wait.
  virtual bool StartInput(ShardSlot& slot) LOCKSTEP_IN_EVENT;

  // Returns the task for one step of the first input. Its event finishes that input unless firing continues.
  RowExchange::RouteFunction PrepareStep(ShardSlot& slot) LOCKSTEP_IN_EVENT;
  void RecordTask(ShardSlot& slot, Duration busy_time) LOCKSTEP_IN_EVENT;
  void FinishInput(ShardSlot& slot, int64_t output_watermark) LOCKSTEP_IN_EVENT;
  void ResumeShard(ShardSlot& slot) LOCKSTEP_IN_EVENT;

  const ExecutionContext& context_;
  const int operator_index_;
  const OperatorStep& step_;
  const DataflowGraph::OperatorLayout& layout_;
  std::list<ShardSlot> slots_ LOCKSTEP_CONTROL_STATE;  // By key group.

 private:
  struct OpenEpoch {
    size_t unfinished_shard_count = 0;
    int64_t output_watermark = kMaxWatermark;
  };

  ShardRunner CreateRunner(KeyGroupRange range) const;
  void RestoreShard(Shard& shard, const RestoredState& state) const;
  void EnqueueInputs(Epoch& epoch) LOCKSTEP_IN_EVENT;
  void FinishStep(ShardSlot& slot) LOCKSTEP_IN_EVENT;
  std::optional<uint64_t> GetNextStepPriority(const ShardSlot& slot) const LOCKSTEP_IN_EVENT;
  void RecordMetrics(ShardSlot& slot, const OperatorMetrics& metrics) LOCKSTEP_IN_EVENT;
  bool CanSplit(const ShardSlot& slot) const LOCKSTEP_IN_EVENT;
  void StartSplit(ShardSlot& slot) LOCKSTEP_IN_EVENT;
  void RestoreParts(ShardSlot& slot, std::span<const KeyGroupRange> ranges,
                    const std::shared_ptr<const RestoredState>& state) LOCKSTEP_IN_EVENT;
  void FinishSplit(ShardSlot& slot) LOCKSTEP_IN_EVENT;
  void AddCombiner() LOCKSTEP_IN_EVENT;
  void AnnounceShards() LOCKSTEP_IN_EVENT;

  size_t max_shard_count_;
  std::map<uint64_t, Epoch*> early_epochs_ LOCKSTEP_CONTROL_STATE;  // Complete before their predecessors.
  uint64_t next_epoch_number_ LOCKSTEP_CONTROL_STATE = 0;
  std::map<uint64_t, OpenEpoch> open_epochs_ LOCKSTEP_CONTROL_STATE;
  size_t added_shard_count_ LOCKSTEP_CONTROL_STATE = 0;  // By the splits that are running.
  Duration busy_time_ LOCKSTEP_CONTROL_STATE{};
};

}  // namespace lockstep
