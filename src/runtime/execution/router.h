#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "runtime/epoch_messages.h"
#include "runtime/execution/late_rows.h"
#include "runtime/execution/routed_batch.h"

namespace lockstep {

// The units in which an epoch's rows move, small enough for the L2 cache (journal/data-path.md).
struct ExchangeSizes {
  // They shrink with EngineOptions::batch_size, so that small tests reach every boundary.
  explicit ExchangeSizes(size_t batch_size)
      : batch_row_count(batch_size == 0 ? kMaxBatchRowCount : std::min(batch_size / 64 + 1, kMaxBatchRowCount)) {}

  // Of the batches in which a source's rows pass through their transforms: enough for one RoutedBatch for each target.
  size_t GetSourceRowCount(const Topology& topology) const {
    return std::max(call_row_count,
                    topology.hops.empty() ? 0 : batch_row_count * topology.hops.front().target_nodes.size());
  }

  static constexpr size_t kMaxBatchRowCount = 2048;

  size_t batch_row_count;                       // The mean of a RoutedBatch that results from dividing a larger one.
  size_t call_row_count = 3 * batch_row_count;  // Of an ordered input of Operator::Process.
  size_t min_frame_bytes = 16 * batch_row_count + 256;
  size_t max_frame_bytes = 16 * min_frame_bytes;  // A frame ends with the batch that exceeds it.
};

struct EncodedRows {
  int query_index = 0;
  size_t row_count = 0;
  std::string staged_bytes;
};

// Everything that one task produced, already in the form that its destination needs.
struct RoutedOutput {
  std::vector<std::pair<int, RoutedBatch>> shard_batches;  // With the index among all shards of the node.
  std::vector<RoutedBatch> relay_batches;
  std::map<std::pair<HopId, int>, std::vector<std::string>> frame_payloads;  // By hop and target node.
  std::vector<EncodedRows> encoded_rows;
  std::vector<LateRows> late_rows;
};

// Carries rows from their producer through transforms to sinks, local shards and other nodes, within the producer's
// task. One task uses it, without the mutex.
class Router {
 public:
  // `encoders` has an element, possibly null, for each query, and belongs to the task's worker.
  // `spans` is by source index, and is read only for rows that leave the node, so after their epoch has started.
  Router(const DataflowGraph& graph, const Topology& topology, const ExchangeSizes& sizes, uint64_t epoch_number,
         const std::map<int, WatermarkSpan>& spans, std::vector<std::unique_ptr<SinkEncoder>>& encoders,
         RoutedOutput& output)
      : graph_(graph),
        topology_(topology),
        sizes_(sizes),
        epoch_number_(epoch_number),
        spans_(spans),
        encoders_(encoders),
        output_(output) {}

  void Route(StreamId stream, const Batch& rows);
  void ReportLateRows(StreamId stream, const Batch& input, std::span<const uint32_t> rows);
  size_t max_row_bytes() const { return max_row_bytes_; }  // Of the batches that were routed.

  // Routes the DataFrame::payload that another node sent in `hop`.
  void ReceivePayload(HopId hop, std::string payload);

  // Sends on the rows that reached this node in the first of two hops.
  void Relay(std::vector<RoutedBatch> batches);

 private:
  RoutedBatch::Header CreateHeader(const DataflowGraph::Consumer& consumer) { return {consumer, batch_count_++}; }
  void SendToNodes(const DataflowGraph::Consumer& consumer, const Batch& batch, size_t hop_index);
  void SendWholeBatch(const DataflowGraph::Consumer& consumer, const Batch& batch, size_t hop_index, int target_node);
  void SendRows(const DataflowGraph::Consumer& consumer, const Batch& batch, std::span<const uint32_t> rows,
                size_t hop_index, int target_node);
  void DispatchBatch(RoutedBatch batch, size_t next_hop_index);

  const DataflowGraph& graph_;
  const Topology& topology_;
  const ExchangeSizes& sizes_;
  const uint64_t epoch_number_;
  const std::map<int, WatermarkSpan>& spans_;
  std::vector<std::unique_ptr<SinkEncoder>>& encoders_;
  RoutedOutput& output_;
  size_t max_row_bytes_ = 0;
  uint32_t batch_count_ = 0;
};

}  // namespace lockstep
