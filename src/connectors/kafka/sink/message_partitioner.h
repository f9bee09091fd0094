#pragma once

#include <atomic>

#include "connectors/kafka/sink/staged_messages.h"
#include "connectors/sink_partitioner.h"

namespace lockstep {

// Returns the hash by which Kafka's Java client chooses the partition, or nothing for a message without a key.
std::optional<uint32_t> HashMessageKey(std::string_view key);

class MessagePartitioner final : public SinkPartitioner {
 public:
  // With `is_fixed`, all messages of a node go to one partition. A key can move to another node, so if the sink
  // `upserts_rows`, all nodes have the first partition.
  MessagePartitioner(bool is_fixed, bool upserts_rows) : is_fixed_(is_fixed), upserts_rows_(upserts_rows) {}

  bool is_fixed() const { return is_fixed_; }
  bool has_one_partition() const { return is_fixed_ && upserts_rows_; }
  void SetPartitionCount(uint32_t partition_count) { partition_count_ = partition_count; }

  uint32_t GetPartitionCount() const override { return partition_count_; }
  std::string_view GetFirstRow(std::string_view staged_bytes) const override;
  std::optional<uint32_t> ComputePartitionKey(std::string_view row, int node_index) const override;

 private:
  const bool is_fixed_;
  const bool upserts_rows_;
  std::atomic<uint32_t> partition_count_ = 0;
};

}  // namespace lockstep
