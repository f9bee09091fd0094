#pragma once

#include <set>
#include <span>

#include "connectors/kafka/sink/sink_commit_log.h"

namespace lockstep {

// Returns the partitions of those `ranges` of `transaction` that were aborted. Compaction has removed both their
// records and their control batches. It removes a committed value only if a later record has its key, and a committed
// tombstone only after the earlier records of its key, so the keys in the log decide. A range that is consistent with a
// commit is not returned. `unit` has the transaction's messages. Blocks while it reads these partitions whole.
std::set<int32_t> FindAbortedPartitions(const KafkaSinkOptions& options, SinkCommitLog& commit_log,
                                        const TransactionRecord& transaction, std::span<const WrittenRange> ranges,
                                        const OutputUnit& unit);

}  // namespace lockstep
