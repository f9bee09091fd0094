#include "runtime/execution/router.h"

#include <numeric>

#include "runtime/exchange/key_group_splitter.h"
#include "runtime/execution/input_merger.h"
#include "runtime/execution/row_width.h"

namespace lockstep {

void Router::Route(StreamId stream, const Batch& rows) {
  if (rows.row_count == 0) return;
  max_row_bytes_ = std::max(max_row_bytes_, EstimateRowBytes(rows));
  for (const DataflowGraph::Consumer& consumer : graph_.GetConsumers(stream)) {
    const auto& step = graph_.plan().nodes[consumer.step_index].step;
    if (const auto* transform = std::get_if<TransformStep>(&step)) {
      Route({consumer.step_index}, transform->transform->Apply(rows));
    } else if (const auto* sink = std::get_if<SinkStep>(&step)) {
      std::unique_ptr<SinkEncoder>& encoder = encoders_[sink->query_index];
      if (!encoder) {
        const int table_index = graph_.plan().logical_plan.queries[sink->query_index].sink->table_index;
        encoder = graph_.plan().connectors.sinks.at(table_index)->CreateEncoder();
      }
      output_.encoded_rows.push_back({sink->query_index, rows.row_count});
      encoder->Encode(rows, output_.encoded_rows.back().staged_bytes);
    } else if (std::get<OperatorStep>(step).distribution == Distribution::kLocal) {
      const DataflowGraph::OperatorLayout& layout = graph_.GetLayout(consumer.step_index);
      const auto shard_offset = static_cast<int>(epoch_number_ % layout.shard_ranges.size());
      output_.shard_batches.emplace_back(layout.first_shard_index + shard_offset,
                                         RoutedBatch(CreateHeader(consumer), rows));
    } else if (topology_.hops.empty()) {
      DispatchBatch({CreateHeader(consumer), rows}, 0);
    } else {
      SendToNodes(consumer, rows, 0);
    }
  }
}

void Router::ReportLateRows(StreamId stream, const Batch& input, std::span<const uint32_t> rows) {
  if (rows.empty()) return;
  const OperatorStep& step = graph_.GetStep<OperatorStep>(stream.node_index);
  output_.late_rows.push_back(DescribeLateRows(input, rows, step.query_indexes.at(stream.output_index)));
}

void Router::SendToNodes(const DataflowGraph::Consumer& consumer, const Batch& batch, size_t hop_index) {
  const Topology::Hop& hop = topology_.hops[hop_index];
  const DataflowGraph::OperatorLayout& layout = graph_.GetLayout(consumer.step_index);
  if (graph_.GetStep<OperatorStep>(consumer.step_index).distribution == Distribution::kHash) {
    PartitionRows(batch, graph_.GetInput(consumer).key_columns, hop.target_ranges, sizes_.batch_row_count,
                  [&](size_t index, std::span<const uint32_t> rows) {
                    SendRows(consumer, batch, rows, hop_index, hop.target_nodes[index]);
                  });
  } else if (layout.ring) {
    const std::vector<Batch> parts =
        layout.ring->SplitRows(batch, spans_.at(layout.producer_indexes.front()), hop.target_ranges);
    for (size_t index = 0; index < parts.size(); ++index) {
      if (parts[index].row_count != 0) SendWholeBatch(consumer, parts[index], hop_index, hop.target_nodes[index]);
    }
  } else {
    const auto range = std::ranges::upper_bound(hop.target_ranges, layout.single_key_group, {}, &KeyGroupRange::end);
    LOCKSTEP_CHECK(range != hop.target_ranges.end() && range->Contains(layout.single_key_group),
                   "hop {} has no target for key group {}", hop_index, layout.single_key_group);
    SendWholeBatch(consumer, batch, hop_index, hop.target_nodes[range - hop.target_ranges.begin()]);
  }
}

void Router::SendWholeBatch(const DataflowGraph::Consumer& consumer, const Batch& batch, size_t hop_index,
                            int target_node) {
  if (target_node == topology_.node_index) return DispatchBatch({CreateHeader(consumer), batch}, hop_index + 1);
  std::vector<uint32_t> rows;
  for (size_t begin = 0; begin < batch.row_count; begin += rows.size()) {
    rows.resize(std::min(sizes_.batch_row_count, batch.row_count - begin));
    std::iota(rows.begin(), rows.end(), static_cast<uint32_t>(begin));
    SendRows(consumer, batch, rows, hop_index, target_node);
  }
}

// The rows for another node are encoded straight from `batch`.
void Router::SendRows(const DataflowGraph::Consumer& consumer, const Batch& batch, std::span<const uint32_t> rows,
                      size_t hop_index, int target_node) {
  if (target_node == topology_.node_index) {
    return DispatchBatch({CreateHeader(consumer), TakeRows(batch, rows)}, hop_index + 1);
  }
  const HopId hop{graph_.GetLayout(consumer.step_index).stage, static_cast<int>(hop_index)};
  std::vector<std::string>& payloads = output_.frame_payloads[{hop, target_node}];
  if (payloads.empty() || payloads.back().size() >= sizes_.max_frame_bytes) {
    ByteWriter(payloads.emplace_back()).Write(FrameKind::kData);
  }
  std::string& payload = payloads.back();
  // Doubling would copy each byte about once more, and blocks of one size are reused by the allocator.
  if (payload.size() >= sizes_.min_frame_bytes && payload.capacity() < sizes_.max_frame_bytes) {
    payload.reserve(sizes_.max_frame_bytes * 4 / 3);
  }
  RoutedBatch::Encode(CreateHeader(consumer), batch, rows, payload);
}

// After the last hop, the rows go to this node's shards.
void Router::DispatchBatch(RoutedBatch batch, size_t next_hop_index) {
  if (next_hop_index < topology_.hops.size()) return output_.relay_batches.push_back(std::move(batch));
  const DataflowGraph::OperatorLayout& layout = graph_.GetLayout(batch.consumer().step_index);
  if (layout.shard_ranges.empty()) {
    throw JobError("malformed data: this node has no shard of operator {}", batch.consumer().step_index);
  }
  if (layout.shard_ranges.size() == 1) {
    output_.shard_batches.emplace_back(layout.first_shard_index, std::move(batch));
    return;
  }
  const Batch rows = batch.ReleaseRows();
  PartitionRows(rows, graph_.GetInput(batch.consumer()).key_columns, layout.shard_ranges, sizes_.call_row_count,
                [&](size_t index, std::span<const uint32_t> part) {
                  output_.shard_batches.emplace_back(layout.first_shard_index + static_cast<int>(index),
                                                     RoutedBatch(batch.header(), TakeRows(rows, part)));
                });
}

void Router::ReceivePayload(HopId hop, std::string payload) {
  const EncodedBuffer buffer(std::move(payload));
  ByteReader reader(buffer.bytes().substr(sizeof(FrameKind)));
  const std::vector<int>& operator_indexes = graph_.stages()[hop.stage].operator_indexes;
  while (!reader.remaining().empty()) {
    RoutedBatch batch = RoutedBatch::Parse(buffer, reader);
    const DataflowGraph::Consumer& consumer = batch.consumer();
    if (!std::ranges::binary_search(operator_indexes, consumer.step_index) ||
        static_cast<size_t>(consumer.input_index) >= graph_.GetStep<OperatorStep>(consumer.step_index).inputs.size()) {
      throw JobError("malformed data: stage {} has no input {} of operator {}", hop.stage, consumer.input_index,
                     consumer.step_index);
    }
    DispatchBatch(std::move(batch), hop.hop_index + 1);
  }
}

void Router::Relay(std::vector<RoutedBatch> batches) {
  for (RoutedBatch& batch : MergeByConsumer(graph_, std::move(batches))) {
    SendToNodes(batch.consumer(), batch.ReleaseRows(), 1);
  }
}

}  // namespace lockstep
