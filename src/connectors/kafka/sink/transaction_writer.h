#pragma once

#include <cstdint>
#include <string_view>

#include "connectors/kafka/sink/sink_commit_log.h"
#include "connectors/kafka/sink/transaction_coordinator.h"

namespace lockstep {

// Returns the partition that Kafka's Java client chooses for a key.
int32_t ChoosePartitionForKey(std::string_view key, size_t partition_count);

// Writes the one transaction of a producer epoch. Calls block. After an exception the epoch must not be used again.
// The constructor's references must outlive the writer. Not thread-safe.
class TransactionWriter {
 public:
  TransactionWriter(const KafkaSinkOptions& options, const PublisherOptions& publisher, SinkCommitLog& commit_log,
                    TransactionCoordinator& coordinator, ProducerIdentity producer);

  void AppendStaged(uint64_t checkpoint_id, std::string_view staged_bytes);

  // Commits the messages together with the shard's progress marker.
  void Commit(PublishProgress progress);

 private:
  struct PartitionState {
    RecordBatchBuilder builder;
    int32_t next_sequence = 0;
  };

  // Sends `batches` and every partition's pending records, and returns them with their offsets.
  std::vector<OutgoingBatch> Flush(std::vector<OutgoingBatch> batches);

  const KafkaSinkOptions& options_;
  const PublisherOptions& publisher_;
  const size_t max_batch_size_;
  SinkCommitLog& commit_log_;
  TransactionCoordinator& coordinator_;
  const ProducerIdentity producer_;
  std::vector<PartitionState> partitions_;
  int32_t sticky_partition_;  // For messages without a key.
  size_t pending_size_ = 0;
};

}  // namespace lockstep
