#pragma once

#include <string>
#include <vector>

#include "physical/operator_replacement.h"
#include "physical/stream_builder.h"

namespace lockstep {

class ChainPlanner;

// Equal for two stateful nodes if and only if they can be one operator.
std::string GetOperatorIdentity(const ReplacedNode& node);

// Whether the node has an operator with one instance that reads the watermarks of its tables.
bool IsSerialOperator(const ReplacedNode& node);

// The streams that a stateful node reads.
struct OperatorStreams {
  std::vector<std::vector<StreamId>> inputs;    // For each input, or for each scan of a reference subtree.
  std::map<int, StreamId> watermarks_by_table;  // For a serial operator.
  bool is_append_order = false;
  ChainPlanner* chain = nullptr;  // For a chained node.
};

// The united SourceStep::kWatermarkOutput of the tables, and their partition counts as CreateSerialOperator defines
// them.
OperatorInput CreateWatermarkInput(const OperatorStreams& streams);
std::map<int, int> CountPartitions(const OperatorStreams& streams, const OperatorContext& context);

// Adds the operators of any stateful node except a native aggregate to `nodes`, and the transforms that precede its
// exchange to `builder`. Returns the one or two streams that have the node's results.
std::vector<StreamId> AddOperatorNodes(const ReplacedNode& node, const OperatorStreams& streams,
                                       std::vector<int> query_indexes, const StateNames& state_names,
                                       StreamBuilder& builder, std::vector<PhysicalNode>& nodes);

}  // namespace lockstep
