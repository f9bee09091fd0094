#pragma once

#include "connectors/kafka/sink/sink_commit_log.h"

// Kafka can commit a transaction in some partitions and abort it in the others (KAFKA-21349). A coordinator that is
// killed and restarts within its session timeout acts on a commit request that it has logged but not replicated, and
// its successor then aborts the transaction. In each partition the first control batch decides.
namespace lockstep {

struct RecoveredShard {
  SinkShardState state;
  // Set if the unit of `state` is committed in part, and is known to lack the messages of this range.
  std::optional<WrittenRange> missing_range;
  // They have records of the last transaction, but not its end. `state` is valid only if there are none.
  std::vector<int32_t> undecided_partitions;
  // If set, `state` assumes a commit that only the unit of this checkpoint can confirm.
  std::optional<uint64_t> unconfirmed_checkpoint_id;
};

// Returns which messages of the shard are committed. It reads the output topic if `markers` dispute the last
// transaction. They must have been read in the caller's current producer epoch. Blocks, and writes nothing.
// `unit` is the one that is to be published, or nullptr.
RecoveredShard RecoverShard(const KafkaSinkOptions& options, const PublisherOptions& publisher,
                            SinkCommitLog& commit_log, const ShardMarkers& markers, const OutputUnit* unit);

}  // namespace lockstep
