#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "physical/physical_plan.h"

// The rows of one key of an upsert sink must leave one shard, by ascending window end. A shard fires in that order, so
// an operator needs nothing more if the sink's key determines the shard. The others get an ordering operator.
namespace lockstep {

// Returns those of the last stateful nodes of `query` that need an ordering operator, each with the output columns that
// Query::ordered_key_columns determines.
std::map<const LogicalNode*, std::set<int>> FindUnorderedNodes(const Query& query);

// Appends the operator that distributes `input`, the output of `node`, by `key_columns`, and holds each row until all
// shards have emitted the earlier windows. Returns its output. It reuses an equal operator in `nodes`.
StreamId AddOrderingOperator(const LogicalNode& node, StreamId input, const std::set<int>& key_columns, ScanMode mode,
                             std::vector<PhysicalNode>& nodes);

// If `state_id` is that of an ordering operator, returns the StateName::key of the operator whose rows it holds.
std::optional<std::string> FindOrderedStateKey(std::string_view state_id);

// Whether the query can upsert one key from windows with different starts.
bool CanUpsertAcrossWindowStarts(const Query& query);

}  // namespace lockstep
