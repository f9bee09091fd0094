#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <vector>

#include "connectors/source.h"

namespace lockstep {

using ScanDeadline = std::chrono::steady_clock::time_point;

// Receives the chunks of one partition in order, and returns whether to continue with that partition.
using ChunkConsumer = std::function<bool(const RecordChunk& chunk)>;

// Reads `ranges`, which are by partition index, of a Kafka table, wherever the table itself starts and stops. With a
// `thread_count` above 1, calls for different partitions are concurrent. Blocks. Throws what a PartitionReader throws,
// and TransientError if no partition is readable for a minute. Returns false if `deadline` has ended the scan.
bool ScanOffsetRanges(const Source& source, const std::vector<PartitionInfo>& partitions,
                      const std::map<int, OffsetRange>& ranges, int thread_count, const ChunkConsumer& consume,
                      ScanDeadline deadline = ScanDeadline::max());

}  // namespace lockstep
