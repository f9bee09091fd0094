#include "job_change/moved_queries.h"

#include <algorithm>
#include <map>
#include <set>

#include "checkpoint/plan_identity.h"
#include "checkpoint/stored_message.h"
#include "connectors/log_partition.h"
#include "plan/connector_traits.h"

namespace lockstep {
namespace {

using Positions = std::map<uint64_t, int64_t>;  // By partition key.

Positions GetPositions(const proto::TablePositions& table) {
  Positions positions;
  for (int index = 0; index < table.positions_size(); ++index)
    positions[table.partition_keys(index)] = table.positions(index);
  return positions;
}

// Whether `positions` exceeds `others` in some partition. With `has_same_partitions`, an absent one is unread.
bool IsAhead(const Positions& positions, const Positions& others, bool has_same_partitions) {
  return std::ranges::any_of(positions, [&](const auto& entry) {
    const auto other = others.find(entry.first);
    return other != others.end() ? entry.second > other->second : has_same_partitions && entry.second > 0;
  });
}

}  // namespace

TablePositionList ListQueryPositions(const proto::Manifest& checkpoint, const proto::PlanIdentity& identity,
                                     const proto::PlanIdentity::Query& query) {
  TablePositionList tables;
  for (const int table_index : std::set(query.source_indexes().begin(), query.source_indexes().end())) {
    const bool is_ordered = std::ranges::count(query.unordered_source_indexes(), table_index) == 0;
    const std::vector<PartitionInfo> partitions = GetPartitions(checkpoint, table_index);
    std::vector<int64_t> positions(partitions.size());
    for (const proto::PartitionProgress& progress : checkpoint.progress()) {
      if (progress.table_index() != table_index || progress.is_ordered() != is_ordered) continue;
      int64_t& position = positions.at(progress.partition_index());
      position = std::max(position, progress.position());
    }
    proto::TablePositions& table = *tables.Add();
    table.set_table_index(table_index);
    table.set_location_hash(GetTable(identity, table_index).location_hash());
    for (size_t index = 0; index < partitions.size(); ++index) {
      const PartitionInfo& partition = partitions[index];
      const bool is_log = IsLogPartition(partition);
      table.add_partition_keys(ComputeChecksum(is_log ? GetLogKey(partition) : partition.name));
      table.add_positions(std::max(positions[index], is_log ? MakePosition(GetLogRange(partition).start_offset) : 0));
    }
  }
  return tables;
}

void CheckPositionsContinue(const Query& query, const TableDefinition& table, const proto::TablePositions& start,
                            const proto::TablePositions& end, bool replaces) {
  if (!GetConnectorTraits(table).has_location) return;
  const Positions starts = GetPositions(start);
  const Positions ends = GetPositions(end);
  if (std::ranges::none_of(starts, [&](const auto& entry) { return ends.contains(entry.first); })) return;
  const bool has_same_partitions = start.location_hash() == end.location_hash();
  const bool repeats_records = IsAhead(ends, starts, has_same_partitions);
  if (!repeats_records && !(replaces && IsAhead(starts, ends, has_same_partitions))) return;
  throw PlanError(query.location,
                  "this query would {} records in '{}', because table '{}' has other positions than the table from "
                  "which an earlier query has written them. Keep that query's table, give this one a new sink, or "
                  "repeat the edit once both tables have read all input",
                  repeats_records ? "repeat" : "omit", query.sink->name, table.name);
}

}  // namespace lockstep
