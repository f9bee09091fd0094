#pragma once

#include <algorithm>
#include <cstddef>

#include "common/environment.h"
#include "runtime/exchange/topology.h"

namespace lockstep {

// The units in which an epoch's rows move, small enough for the L2 cache (journal/data-path.md).
struct ExchangeSizes {
  // They shrink with EngineOptions::batch_size, so that small tests reach every boundary.
  explicit ExchangeSizes(size_t batch_size)
      : batch_row_count(batch_size == 0 ? kMaxBatchRowCount : std::min(batch_size / 64 + 1, kMaxBatchRowCount)) {}

  // Of the batches in which a source's rows pass through their transforms: enough for one RoutedBatch for each peer.
  size_t GetSourceRowCount(const Topology& topology) const {
    return std::max(call_row_count,
                    topology.hops.empty() ? 0 : batch_row_count * topology.hops.front().peer_nodes.size());
  }

  static constexpr size_t kMaxBatchRowCount = 2048;

  size_t batch_row_count;                       // The mean of a RoutedBatch that results from dividing a larger one.
  size_t call_row_count = 3 * batch_row_count;  // Of an ordered input of Operator::Process.
  size_t min_run_row_count = batch_row_count / 256 + 1;  // Shorter runs, on average, cost more than order columns.
  size_t min_frame_bytes = 16 * batch_row_count + 256;
  size_t max_frame_bytes = 16 * min_frame_bytes;     // A frame ends with the batch that exceeds it.
  size_t max_step_count = 2 + batch_row_count / 32;  // Of one shard's firing in one epoch.
  // The task time of each thread between two evaluations of the shards' load.
  Duration balance_interval = batch_row_count * std::chrono::microseconds(10);
};

}  // namespace lockstep
