#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "connectors/connector.h"
#include "types/order_key.h"

// Decides whether the start offsets of a Kafka table omit records that its results need (plan/lookback.h). A Kafka
// timestamp is no event time, so the records before the start are read. All functions block.
namespace lockstep {

struct OmittedInput {
  std::string cause;
  std::string remedy;       // For a job that has yet to start.
  bool is_expired = false;  // No omitted record was found, but the broker has deleted some that may be needed.
};

struct OmittedRows {
  int64_t max_event_time = kMinWatermark;    // kMaxWatermark if the records cannot be read.
  bool is_retained = false;                  // Otherwise the broker has deleted all of them.
  std::string description;                   // Of the latest one.
  std::vector<int> empty_partition_indexes;  // Their logs have no row by which to bound the deleted ones.
};

// False for another connector, and for a table without an event time or with kTrustStartKey.
bool ChecksStartOffsets(const TableDefinition& table, const Source& source);

// Bounds the event times of the records before the start of `partitions`, if there are any. It reads back as
// FindOmittedInput does. The first retained rows and the watermark delay bound the deleted ones.
std::optional<OmittedRows> FindLatestOmittedRows(const TableDefinition& table, const Source& source,
                                                 const std::vector<PartitionInfo>& partitions);

// Looks for records before the start of `partitions` with an event time of at least `min_event_time`, which is
// kMinWatermark if every record is needed. It reads back until 1,024 consecutive offsets have only rows that such a
// record would have made late. Returns nothing unless ChecksStartOffsets.
std::optional<OmittedInput> FindOmittedInput(const TableDefinition& table, const Source& source,
                                             const std::vector<PartitionInfo>& partitions, int64_t min_event_time);

// Returns by table index the least event time that the queries with `query_indexes` need for the windows after the
// plan's 'lockstep.window-end.after'. It is empty without that setting.
std::map<int, int64_t> FindCutoverEventTimes(const LogicalPlan& plan, const std::vector<int>& query_indexes);

}  // namespace lockstep
