#pragma once

#include "physical/stream_builder.h"

// The rows of a sink with a SinkPartitioner are published by ascending rank (RowOrder::GetRanks). The rank of a source
// row is that of its order key. That of a window's result is its fire time, and that of any other its event time.
// All windows that end in a skipped hour have one fire time, so the results of windows in a local time zone also have
// their end as the integer in RowOrder::sort_keys, which orders equal ranks.
namespace lockstep {

// Returns a stream with the rows of `input`, the output of the stateful `node`, and with their ranks.
StreamId AddResultRanks(const LogicalNode& node, StreamId input, StreamBuilder& builder);

// Returns the last stateful node, or else the scan, of each branch of the sink's queries.
std::vector<const LogicalNode*> ListSinkBranches(const LogicalPlan& plan, int sink_index);

// Whether one watermark fires all rows of the sink, each when it reaches the row's rank. A row can then wait for that
// watermark without waiting for more input.
bool IsFiredInRankOrder(const LogicalPlan& plan, int sink_index);

}  // namespace lockstep
