#pragma once

#include <nlohmann/json_fwd.hpp>

#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "connectors/kafka/protocol/record_batch.h"
#include "connectors/kafka/sink/staged_messages.h"

namespace lockstep {

// A position in a shard's output: after every earlier unit, `segment_count` segments of this checkpoint's, and
// `byte_count` bytes of the next segment.
struct PublishProgress {
  uint64_t checkpoint_id = 0;
  uint64_t segment_count = 0;
  uint64_t byte_count = 0;

  auto operator<=>(const PublishProgress& other) const = default;
};

// Maps a unit's messages to partitions, whatever the transactions and batches that carry them.
struct PartitionAssignment {
  int32_t partition_count = 1;
  // These apply to units without partition keys: those of format 2, and of commands that write a sink directly.
  int32_t first_partition = 0;
  bool is_fixed = false;     // All messages go to `first_partition`.
  uint64_t sticky_size = 1;  // Messages without a key change their partition after this many staged bytes.

  // `position` is that of the message's start.
  int32_t ChoosePartition(const StagedMessage& message, PublishProgress position) const;
};

// Which messages of a shard are committed.
struct SinkShardState {
  PublishProgress progress;  // All before it.
  // After a partial commit: the partitions that also have their messages up to a later position of the same unit.
  std::map<int32_t, PublishProgress> partition_progress;
  PartitionAssignment assignment;  // It must not change while `partition_progress` has entries.

  // Records that all messages before `position` are committed.
  void AdvanceProgress(PublishProgress position);
};

// Where a transaction has written to one partition.
struct WrittenRange {
  int32_t partition = 0;
  int64_t first_offset = 0;  // The base offset of the first batch.
  int64_t last_offset = 0;   // The base offset of the last batch.
  int32_t record_count = 0;
};

// The value of a transaction's intent and of its progress marker.
struct TransactionRecord {
  SinkShardState start;
  PublishProgress end;
  uint64_t branch_id = 0;
  std::vector<WrittenRange> ranges;
  ProducerIdentity producer;
  // Where the publisher read the marker topic. With the epoch it orders a shard's records.
  int64_t takeover_offset = 0;
  uint64_t generation = 0;  // Counts the shard's takeovers that began a transaction. It selects the key of the intent.
};

nlohmann::json EncodeTransactionRecord(const TransactionRecord& record);

// Returns nothing for a cleared intent, and for a marker of a release up to 0.2.0. Throws nlohmann::json::exception.
std::optional<TransactionRecord> DecodeTransactionRecord(const nlohmann::json& object);

// Returns the end of any progress marker. Throws nlohmann::json::exception.
PublishProgress DecodeProgress(const nlohmann::json& object);

}  // namespace lockstep
