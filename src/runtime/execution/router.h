#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "runtime/epoch_messages.h"
#include "runtime/execution/dataflow_graph.h"
#include "runtime/execution/late_rows.h"

namespace lockstep {

// Rows for one input of one operator.
struct Delivery {
  DataflowGraph::Consumer consumer;
  int shard_index = 0;  // Among all shards of the node; unused while the rows wait for another hop.
  Batch rows;
};

struct EncodedRows {
  int query_index = 0;
  size_t row_count = 0;
  std::string staged_bytes;
};

// Everything that one task produced, already in the form that its destination needs.
struct RoutedOutput {
  std::vector<Delivery> shard_deliveries;
  std::vector<Delivery> relay_deliveries;
  // By hop and target node: the start of a data frame, which is its kind and then any number of (consumer, batch).
  std::map<std::pair<HopId, int>, std::string> parcels;
  std::vector<EncodedRows> encoded_rows;
  std::vector<LateRows> late_rows;
};

// Carries rows from their producer through transforms to sinks, local shards and other nodes, within the producer's
// task. One task uses it, without the mutex.
class Router {
 public:
  // `encoders` has an element, possibly null, for each query, and belongs to the task's worker.
  // `spans` is by source index, and is read only for rows that leave the node, so after their epoch has started.
  Router(const DataflowGraph& graph, const Topology& topology, uint64_t epoch_number,
         const std::map<int, WatermarkSpan>& spans, std::vector<std::unique_ptr<SinkEncoder>>& encoders,
         RoutedOutput& output)
      : graph_(graph),
        topology_(topology),
        epoch_number_(epoch_number),
        spans_(spans),
        encoders_(encoders),
        output_(output) {}

  void Route(StreamId stream, const Batch& rows);
  void ReportLateRows(StreamId stream, const Batch& input, std::span<const uint32_t> rows);
  size_t max_row_bytes() const { return max_row_bytes_; }  // Of the batches that were routed.

  // Routes the parcels that another node sent in `hop`. `frame` is a value of RoutedOutput::parcels.
  void ReceiveParcels(HopId hop, std::string frame);

  // Sends on the rows that reached this node in the first of two hops.
  void Relay(std::vector<Delivery> deliveries);

 private:
  void Forward(const DataflowGraph::Consumer& consumer, const Batch& rows, size_t hop_index);
  void SendByKeyGroup(const DataflowGraph::Consumer& consumer, const Batch& rows, size_t hop_index);
  std::string& BeginParcel(const DataflowGraph::Consumer& consumer, size_t hop_index, int target_node,
                           size_t field_count);
  void Arrive(const DataflowGraph::Consumer& consumer, Batch rows, size_t next_hop_index);
  std::vector<Batch> Split(const DataflowGraph::Consumer& consumer, const Batch& rows,
                           std::span<const KeyGroupRange> ranges) const;

  const DataflowGraph& graph_;
  const Topology& topology_;
  const uint64_t epoch_number_;
  const std::map<int, WatermarkSpan>& spans_;
  std::vector<std::unique_ptr<SinkEncoder>>& encoders_;
  RoutedOutput& output_;
  size_t max_row_bytes_ = 0;
};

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

// Returns the inputs of successive calls of Operator::Process for the operator that all `deliveries` are for.
// There is one call unless the operator is local.
std::vector<std::vector<Batch>> MergeDeliveries(const OperatorStep& step, std::vector<Delivery> deliveries);

}  // namespace lockstep
