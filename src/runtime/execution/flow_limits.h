#pragma once

#include <cstddef>

#include "runtime/engine.h"
#include "runtime/exchange/topology.h"

namespace lockstep {

// How much unfinished work a node accepts before it withholds its report, and with it the cluster's next epoch
// (journal/flow-control.md).
struct FlowLimits {
  // Reading, routing and the operators each need an epoch to work on, so no limit applies to this many.
  static constexpr size_t kMinEpochCount = 3;
  // Epochs without rows count toward no other limit.
  static constexpr size_t kMaxEpochCount = 32;

  static FlowLimits Compute(const PhysicalPlan& plan, const Topology& topology, const EngineOptions& options,
                            Duration epoch_interval);

  size_t batch_factor = 1;     // Multiplies the default number of rows that a node adds to an epoch.
  size_t epoch_bytes = 0;      // Of the source rows of one epoch.
  size_t result_bytes = 0;     // Of one step of firing in every shard.
  size_t in_flight_bytes = 0;  // Of the source rows and results of all unfinished epochs.
  Duration queue_time{};       // Of work that waits only for a thread or a shard. A checkpoint waits behind it.

  // Epochs are sized by past measurements. These bound them when rows abruptly expand, or many nodes send to one.
  size_t slice_bytes = 0;     // Of one call of a transform or an encoder, and of one task's frames and sink output.
  size_t computed_bytes = 0;  // After a producer's transforms retain this much in one step, its rows spill.
  size_t received_bytes = 0;  // Of other nodes' rows in unfinished epochs. Further ones spill.

  bool prioritizes_reads = false;  // They precede the node's other work, because all nodes wait for them.
  size_t extra_batch_count = 0;    // Reads continue for this many batches beyond the next epoch.

  // A channel's credit adapts between these, so that its receiver finishes an epoch within `channel_latency`.
  size_t min_channel_bytes = 0;
  size_t max_channel_bytes = 0;
  Duration channel_latency{};
};

}  // namespace lockstep
