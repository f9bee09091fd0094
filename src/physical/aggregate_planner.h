#pragma once

#include <optional>
#include <string>
#include <vector>

#include "native/aggregate/aggregate_settings.h"
#include "physical/physical_plan.h"

namespace lockstep {

// A window aggregate whose input is `filter` and then `projections` over a stream that other aggregates may read too.
struct AggregateRequest {
  LogicalNodePtr node;                     // A WindowAggregateNode.
  ExpressionPtr filter;                    // Over the stream's columns, or nullptr. It cannot fail.
  std::vector<ExpressionPtr> projections;  // The node's input columns over the stream's columns. None can fail.
  std::string signature;                   // ReplacedNode::signature.
  std::vector<int> query_indexes;
  bool needs_sort_keys = false;  // Whether the output must have RowOrder::sort_keys.
  bool counts_last_key = false;  // See AggregateMember::count_layout.
};

struct AggregateInput {
  // The united streams. If a request is order-sensitive and `has_order_keys` is false, it is the only request, its
  // projections are the identity, it has no filter, and the streams have sort keys (see CreateReorderingOperator).
  std::vector<StreamId> streams;
  bool has_order_keys = true;
  std::string signature;  // Identifies the streams' rows, whichever of their columns other queries use.
  // Identifies each column of the streams in the same way. If empty, a column's index does.
  std::vector<std::string> column_signatures;
  // The rows come from keep-first deduplication and can update a slice that has fired, so the only request must be
  // planned like an order-sensitive one without order keys.
  bool needs_reordering = false;
  const SignatureScheme* signature_scheme = &kFingerprintScheme;
  AggregateSettings settings;
};

// Returns why the node's result depends on the order of its input rows, or an empty string.
std::string DescribeOrderSensitivity(const LogicalNode& aggregate_node);

// Appends the native nodes that compute all `requests` with as much shared work as possible. Returns each request's
// output, which has the node's schema.
std::vector<StreamId> PlanAggregates(const AggregateInput& input, const std::vector<AggregateRequest>& requests,
                                     std::vector<PhysicalNode>& nodes, const StateNames& state_names = {});

// Whether the operator that emits the results can be distributed by the window's start in addition to the keys.
bool CanDistributeByWindow(const WindowAggregateNode& aggregate);

}  // namespace lockstep
