#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "connectors/connector.h"

// Decides whether the start offsets of a Kafka table omit records that its results need (plan/lookback.h). A Kafka
// timestamp is no event time, so the records before the start are read. All functions block.
namespace lockstep {

struct OmittedInput {
  std::string cause;
  std::string remedy;       // For a job that has yet to start.
  bool is_expired = false;  // No omitted record was found, but the broker has deleted some that may be needed.
};

// Looks for records before the start of `partitions` with an event time of at least `min_event_time`, which is
// kMinWatermark if every record is needed. It reads back until 1,024 consecutive offsets have only rows that such a
// record would have made late. Returns nothing for another connector, or a table with kTrustStartKey.
std::optional<OmittedInput> FindOmittedInput(const TableDefinition& table, const Source& source,
                                             const std::vector<PartitionInfo>& partitions, int64_t min_event_time);

// Returns by table index the least event time that the queries with `query_indexes` need for the windows after the
// plan's 'lockstep.window-end.after'. It is empty without that setting.
std::map<int, int64_t> FindCutoverEventTimes(const LogicalPlan& plan, const std::vector<int>& query_indexes);

}  // namespace lockstep
