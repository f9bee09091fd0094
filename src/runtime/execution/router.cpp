#include "runtime/execution/router.h"

#include <algorithm>

#include "runtime/epoch_messages.h"
#include "runtime/exchange/batch_codec.h"
#include "runtime/exchange/batch_order.h"
#include "runtime/exchange/key_group_splitter.h"
#include "runtime/execution/row_width.h"
#include "runtime/row_runs.h"

namespace lockstep {
namespace {

size_t CountFields(const Batch& batch, size_t row_count) {
  return row_count * (batch.columns.size() + kOrderColumns.size());
}

auto GetSortKey(const Delivery& delivery) {
  return std::tuple(delivery.consumer.node_index, delivery.consumer.input_index, delivery.consumer.stream_rank);
}

// `deliveries` are for one input, by stream rank.
Batch MergeInput(const OperatorInput& input, std::span<Delivery> deliveries) {
  std::vector<Batch> runs;
  runs.reserve(deliveries.size());
  for (Delivery& delivery : deliveries) runs.push_back(std::move(delivery.rows));
  if (!input.is_ordered) {
    if (input.streams.size() > 1) FillMissingOffsets(runs);
    return ConcatenateBatches(runs);
  }
  // Within one stream, a partition's rows come from one node.
  return MergeByOrderKey(runs, deliveries.front().consumer.stream_rank != deliveries.back().consumer.stream_rank);
}

// Calls `consume` for each maximal run of `deliveries` that `is_same_group` puts together.
template <typename IsSameGroup, typename Consume>
void ForEachGroup(std::vector<Delivery>& deliveries, IsSameGroup is_same_group, Consume consume) {
  std::ranges::stable_sort(deliveries, {}, GetSortKey);
  for (auto begin = deliveries.begin(); begin != deliveries.end();) {
    const auto end =
        std::find_if_not(begin, deliveries.end(), [&](auto& other) { return is_same_group(*begin, other); });
    consume(std::span(begin, end));
    begin = end;
  }
}

}  // namespace

void Router::Route(StreamId stream, const Batch& rows) {
  if (rows.row_count == 0) return;
  max_row_bytes_ = std::max(max_row_bytes_, EstimateRowBytes(rows));
  for (const DataflowGraph::Consumer& consumer : graph_.GetConsumers(stream)) {
    const auto& step = graph_.plan().nodes[consumer.node_index].step;
    if (const auto* transform = std::get_if<TransformStep>(&step)) {
      Route({consumer.node_index}, transform->transform->Apply(rows));
    } else if (const auto* sink = std::get_if<SinkStep>(&step)) {
      std::unique_ptr<SinkEncoder>& encoder = encoders_[sink->query_index];
      if (!encoder) {
        const int table_index = graph_.plan().logical_plan.queries[sink->query_index].sink->table_index;
        encoder = graph_.plan().connectors.sinks.at(table_index)->CreateEncoder();
      }
      output_.encoded_rows.push_back({sink->query_index, rows.row_count});
      encoder->Encode(rows, output_.encoded_rows.back().staged_bytes);
    } else if (std::get<OperatorStep>(step).distribution == Distribution::kLocal) {
      const DataflowGraph::OperatorLayout& layout = graph_.GetLayout(consumer.node_index);
      const auto shard_offset = static_cast<int>(epoch_number_ % layout.shard_ranges.size());
      output_.shard_deliveries.push_back({consumer, layout.first_shard_index + shard_offset, rows});
    } else {
      Forward(consumer, rows, 0);
    }
  }
}

void Router::ReportLateRows(StreamId stream, const Batch& input, std::span<const uint32_t> rows) {
  if (rows.empty()) return;
  const OperatorStep& step = graph_.GetStep<OperatorStep>(stream.node_index);
  output_.late_rows.push_back(DescribeLateRows(input, rows, step.query_indexes.at(stream.output_index)));
}

std::vector<Batch> Router::Split(const DataflowGraph::Consumer& consumer, const Batch& rows,
                                 std::span<const KeyGroupRange> ranges) const {
  const OperatorStep& step = graph_.GetStep<OperatorStep>(consumer.node_index);
  if (step.distribution == Distribution::kHash) {
    return SplitByKeyGroup(rows, step.inputs[consumer.input_index].key_columns, ranges);
  }
  std::vector<Batch> parts(ranges.size());
  for (size_t index = 0; index < ranges.size(); ++index) {
    if (ranges[index].Contains(graph_.GetLayout(consumer.node_index).single_key_group)) parts[index] = rows;
  }
  return parts;
}

// After the last hop, the rows go to this node's shards.
void Router::Forward(const DataflowGraph::Consumer& consumer, const Batch& rows, size_t hop_index) {
  const DataflowGraph::OperatorLayout& layout = graph_.GetLayout(consumer.node_index);
  const bool is_local = hop_index == topology_.hops.size();
  if (!is_local && graph_.GetStep<OperatorStep>(consumer.node_index).distribution == Distribution::kHash) {
    return SendByKeyGroup(consumer, rows, hop_index);
  }
  const std::span ranges = is_local ? layout.shard_ranges : topology_.hops[hop_index].target_ranges;
  std::vector<Batch> parts = layout.ring && !is_local
                                 ? layout.ring->SplitRows(rows, spans_.at(layout.producer_indexes.front()), ranges)
                                 : Split(consumer, rows, ranges);
  for (int index = 0; index < static_cast<int>(parts.size()); ++index) {
    if (parts[index].row_count == 0) continue;
    if (is_local) {
      output_.shard_deliveries.push_back({consumer, layout.first_shard_index + index, std::move(parts[index])});
    } else if (const int target = topology_.hops[hop_index].target_nodes[index]; target == topology_.node_index) {
      Arrive(consumer, std::move(parts[index]), hop_index + 1);
    } else {
      WriteBatch(parts[index],
                 BeginParcel(consumer, hop_index, target, CountFields(parts[index], parts[index].row_count)));
    }
  }
}

// The rows for other nodes are encoded straight from `rows`.
void Router::SendByKeyGroup(const DataflowGraph::Consumer& consumer, const Batch& rows, size_t hop_index) {
  const Topology::Hop& hop = topology_.hops[hop_index];
  const OperatorInput& input = graph_.GetStep<OperatorStep>(consumer.node_index).inputs[consumer.input_index];
  const KeyGroupSplit split(rows, input.key_columns, hop.target_ranges);
  for (size_t index = 0; index < hop.target_nodes.size(); ++index) {
    const std::span<const uint32_t> part = split.GetRows(index);
    if (part.empty()) continue;
    if (hop.target_nodes[index] == topology_.node_index) {
      Arrive(consumer, TakeRows(rows, part), hop_index + 1);
    } else {
      WriteBatch(rows, part, BeginParcel(consumer, hop_index, hop.target_nodes[index], CountFields(rows, part.size())));
    }
  }
}

std::string& Router::BeginParcel(const DataflowGraph::Consumer& consumer, size_t hop_index, int target_node,
                                 size_t field_count) {
  const HopId hop{graph_.GetLayout(consumer.node_index).stage, static_cast<int>(hop_index)};
  std::string& parcel = output_.parcels[{hop, target_node}];
  // Doubling would copy each byte about once more.
  const size_t expected_size = field_count * sizeof(int64_t);
  if (parcel.capacity() - parcel.size() < expected_size) parcel.reserve(parcel.size() + 2 * expected_size);
  ByteWriter writer(parcel);
  if (parcel.empty()) writer.Write(FrameKind::kData);
  writer.Write(consumer);
  return parcel;
}

void Router::Arrive(const DataflowGraph::Consumer& consumer, Batch rows, size_t next_hop_index) {
  if (next_hop_index < topology_.hops.size()) {
    output_.relay_deliveries.push_back({consumer, 0, std::move(rows)});
  } else {
    Forward(consumer, rows, next_hop_index);
  }
}

void Router::ReceiveParcels(HopId hop, std::string frame) {
  const EncodedBuffer buffer(std::move(frame));
  ByteReader reader(buffer.bytes().substr(sizeof(FrameKind)));
  const std::vector<int>& operator_indexes = graph_.stages()[hop.stage].operator_indexes;
  while (!reader.remaining().empty()) {
    const auto consumer = reader.Read<DataflowGraph::Consumer>();
    if (!std::ranges::binary_search(operator_indexes, consumer.node_index) ||
        static_cast<size_t>(consumer.input_index) >= graph_.GetStep<OperatorStep>(consumer.node_index).inputs.size()) {
      throw JobError("malformed data: stage {} has no input {} of operator {}", hop.stage, consumer.input_index,
                     consumer.node_index);
    }
    Arrive(consumer, buffer.ReadBatch(reader), hop.hop_index + 1);
  }
}

void Router::Relay(std::vector<Delivery> deliveries) {
  const auto is_same_stream = [](const Delivery& left, const Delivery& right) {
    return GetSortKey(left) == GetSortKey(right);
  };
  ForEachGroup(deliveries, is_same_stream, [&](std::span<Delivery> group) {
    const DataflowGraph::Consumer consumer = group.front().consumer;
    Forward(consumer, MergeInput(graph_.GetStep<OperatorStep>(consumer.node_index).inputs[consumer.input_index], group),
            1);
  });
}

std::vector<std::vector<Batch>> MergeDeliveries(const OperatorStep& step, std::vector<Delivery> deliveries) {
  if (step.distribution == Distribution::kLocal) {
    std::vector<std::vector<Batch>> calls;
    const auto count_rows = [](const Delivery& delivery) { return delivery.rows.row_count; };
    ForEachRun(std::span(deliveries), count_rows,
               [&](std::span<Delivery> run) { calls.push_back({MergeInput(step.inputs.at(0), run)}); });
    return calls;
  }
  std::vector<Batch> inputs(step.inputs.size());
  const auto is_same_input = [](const Delivery& left, const Delivery& right) {
    return left.consumer.input_index == right.consumer.input_index;
  };
  ForEachGroup(deliveries, is_same_input, [&](std::span<Delivery> group) {
    const int input_index = group.front().consumer.input_index;
    inputs[input_index] = MergeInput(step.inputs[input_index], group);
  });
  return {inputs};
}

}  // namespace lockstep
