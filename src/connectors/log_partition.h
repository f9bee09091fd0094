#pragma once

#include <map>
#include <vector>

#include "connectors/source.h"

// The partitions of a source with a SourceRetention, which are ranges of a log.
namespace lockstep {

struct LogRange {
  int64_t start_offset = 0;
  int64_t stop_offset = 0;        // Exclusive. It is the greatest int64_t if the partition does not end.
  int64_t truncation_offset = 0;  // The log before it belongs to an earlier partition of the table.
};

LogRange GetLogRange(const PartitionInfo& partition);

// Returns `partition` with other bounds.
PartitionInfo SelectLogRange(const PartitionInfo& partition, int64_t start_offset, int64_t stop_offset);

// Returns what remains of `partition` for another job after a reader has reached `position`. A reader of the result
// fails if the log before that position has been truncated since.
PartitionInfo ContinueLogPartition(const PartitionInfo& partition, const ReadPosition& position);

// Returns a chunk with only the record of `chunk` at `index`. `chunk` must outlive it.
std::unique_ptr<RecordChunk> SelectLogRecord(const RecordChunk& chunk, size_t index);

// Equal for the partitions of one topic, and different for a recreated topic or one of another cluster.
std::string GetTopicKey(const PartitionInfo& partition);

// Likewise for one partition of a topic, between two truncations. Unlike its name, that is the same in every table.
std::string GetLogKey(const PartitionInfo& partition);

// The other functions accept a table of any connector.

bool IsLogPartition(const PartitionInfo& partition);

bool StartsAtGroupOffsets(const TableDefinition& table);

// Returns the offset at which the table's startup options would now start each of `partitions`, or an empty vector if
// they name no fixed start. Blocks.
std::vector<int64_t> ListRequestedStarts(const TableDefinition& table, const Source& source,
                                         const std::vector<PartitionInfo>& partitions);

// Returns those of `positions`, by partition index, that lie in a deleted log or after an accepted truncation. Blocks.
std::map<int, int64_t> SelectLostPositions(const TableDefinition& table, const Source& source,
                                           const std::vector<PartitionInfo>& partitions,
                                           std::map<int, int64_t> positions);

}  // namespace lockstep
