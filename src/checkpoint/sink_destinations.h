#pragma once

#include <algorithm>
#include <optional>
#include <set>

#include "checkpoint/checkpoint.pb.h"

namespace lockstep {

// Returns the id that the sink's destination reported when the job last claimed it.
inline std::optional<uint64_t> FindDestinationId(const proto::JobRecord& job, int table_index) {
  const auto entry = std::ranges::find(job.destinations(), table_index, &proto::SinkDestination::table_index);
  return entry == job.destinations().end() ? std::nullopt : std::optional(entry->id());
}

// Returns `table_index` and the other sink tables that write its directory or topic, however their options spell it.
inline std::set<int> ListTablesOfDestination(const proto::JobRecord& job, int table_index) {
  const std::optional<uint64_t> id = FindDestinationId(job, table_index);
  std::set<int> table_indexes = {table_index};
  for (const proto::SinkDestination& destination : job.destinations()) {
    if (destination.id() == id) table_indexes.insert(destination.table_index());
  }
  return table_indexes;
}

}  // namespace lockstep
