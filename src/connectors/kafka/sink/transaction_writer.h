#pragma once

#include <cstdint>
#include <string_view>

#include "connectors/kafka/sink/sink_ledger.h"
#include "connectors/kafka/sink/transaction_coordinator.h"

namespace lockstep {

// Returns the partition that Kafka's Java client chooses for a key.
int32_t ChoosePartitionForKey(std::string_view key, size_t partition_count);

// Writes the one transaction of a producer epoch. Calls block. After an exception the epoch must not be used again.
// The constructor's references must outlive the writer. Not thread-safe.
class TransactionWriter {
 public:
  TransactionWriter(const KafkaSinkOptions& options, int shard_index, SinkLedger& ledger,
                    TransactionCoordinator& coordinator, ProducerIdentity producer);

  void AppendStaged(std::string_view staged_bytes);

  // Commits the messages together with the shard's progress marker.
  void Commit(PublishProgress progress);

 private:
  struct PartitionState {
    RecordBatchBuilder builder;
    int32_t next_sequence = 0;
  };

  // Sends `batches` and every partition's pending records.
  void Flush(std::vector<OutgoingBatch> batches);

  const KafkaSinkOptions& options_;
  const int shard_index_;
  SinkLedger& ledger_;
  TransactionCoordinator& coordinator_;
  const ProducerIdentity producer_;
  std::vector<PartitionState> partitions_;
  int32_t sticky_partition_;  // For messages without a key.
  size_t pending_size_ = 0;
};

}  // namespace lockstep
