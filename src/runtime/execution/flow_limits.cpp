#include "runtime/execution/flow_limits.h"

#include <algorithm>

#include "runtime/execution/exchange_sizes.h"
#include "runtime/memory_budget.h"

namespace lockstep {
namespace {

using std::chrono::milliseconds;

// A row in a reference operator's state is many times its size in a column, and state spills only between epochs.
constexpr size_t kReferenceExpansion = 8;

// The epochs in flight share one budget, so with little memory more of them would only be smaller.
constexpr size_t kMemoryPerFullEpoch = size_t{128} << 20;
constexpr size_t kFullEpochBytes = size_t{24} << 20;

constexpr size_t kMaxSliceBytes = size_t{64} << 20;

// On a grid an epoch waits for the slowest of many nodes in each hop, and their delays average out only over a queue.
constexpr int kGridQueueFactor = 4;
// With these, reads continue during a cut's round trip, and a node that is slow for a moment still has input for the
// next cuts. In the smallest clusters they would cost more memory than they gain.
constexpr size_t kExtraBatchCount = 2;
constexpr int kMinExtraBatchNodeCount = 4;
// An epoch must last longer than a cut's round trip and a ring's lap, which grow with the cluster.
constexpr int kMaxBatchFactor = 4;
constexpr int kNodesPerBatchFactor = 4;

// Enough to bridge the growth of a hash table, and within the delay that a checkpoint may have.
constexpr Duration kQueueTime = milliseconds(40);
// In any cluster, the queue must also last while a cut waits for the slowest reader.
constexpr int kClusterQueueFactor = 2;
constexpr Duration kMaxClusterQueueTime = milliseconds(200);
constexpr int kQueuesPerCheckpoint = 50;

constexpr Duration kMinChannelLatency = milliseconds(250);
constexpr Duration kMaxChannelLatency = milliseconds(5000);

}  // namespace

FlowLimits FlowLimits::Compute(const PhysicalPlan& plan, const Topology& topology, const EngineOptions& options,
                               Duration epoch_interval) {
  const size_t budget_bytes = MemoryBudget(options.memory_limit).epochs;
  const size_t row_budget_bytes =
      budget_bytes /
      (std::ranges::any_of(plan.query_reports, &QueryReport::has_reference_operators) ? kReferenceExpansion : 1);
  const size_t full_epoch_count =
      kMinEpochCount + std::min<size_t>(options.parallelism / 2, 1 + options.memory_limit / kMemoryPerFullEpoch);
  const bool is_grid = topology.hops.size() > 1;
  const bool is_cluster = topology.node_count > 1;
  const int queue_factor = is_grid ? kGridQueueFactor : std::min(topology.node_count, kClusterQueueFactor);
  const Duration queue_time = std::clamp(options.checkpoint_interval / kQueuesPerCheckpoint, kQueueTime,
                                         is_cluster ? kMaxClusterQueueTime : kQueueTime);
  size_t sender_count = 1;
  for (const Topology::Hop& hop : topology.hops) sender_count += hop.sender_count;
  const size_t max_channel_bytes = budget_bytes / sender_count;
  const size_t result_bytes = budget_bytes / full_epoch_count;
  const size_t frame_bytes = ExchangeSizes(options.batch_size).max_frame_bytes;
  const int batch_factor =
      std::clamp(std::min(options.parallelism, topology.node_count / kNodesPerBatchFactor), 1, kMaxBatchFactor);
  return {
      .batch_factor = static_cast<size_t>(batch_factor),
      .epoch_bytes = row_budget_bytes / full_epoch_count,
      .result_bytes = result_bytes,
      .in_flight_bytes = std::min(row_budget_bytes, full_epoch_count * kFullEpochBytes * queue_factor * batch_factor),
      .queue_time = is_grid ? queue_factor * std::max(epoch_interval, kQueueTime) : batch_factor * queue_time,
      .slice_bytes = std::clamp(2 * result_bytes, frame_bytes, kMaxSliceBytes),
      .computed_bytes = std::max(3 * result_bytes, frame_bytes),
      .received_bytes = std::max(budget_bytes, frame_bytes),
      .prioritizes_reads = is_cluster,
      .extra_batch_count = topology.node_count >= kMinExtraBatchNodeCount ? kExtraBatchCount : 0,
      .min_channel_bytes = std::min(frame_bytes, max_channel_bytes),
      .max_channel_bytes = max_channel_bytes,
      .channel_latency = std::clamp(options.checkpoint_interval / 2, kMinChannelLatency, kMaxChannelLatency)};
}

}  // namespace lockstep
