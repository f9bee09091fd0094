#pragma once

#include <forward_list>
#include <memory>
#include <string_view>
#include <vector>

#include "connectors/chunk_buffer.h"
#include "connectors/kafka/source/kafka_partition.h"
#include "connectors/kafka/source/kafka_skips.h"
#include "connectors/source.h"

namespace lockstep {

// The rest of a message. Like a payload, the key is followed by Record::kPadding readable bytes.
struct MessageDetails {
  std::string_view key;
  std::string_view headers;  // As in BatchRecord.
  int64_t timestamp = -1;
  int32_t leader_epoch = -1;
  bool has_log_append_time = false;
};

// Kafka stores -1 for a message without a timestamp, and its clients refuse other negative values.
constexpr int64_t ToAppendTimestamp(int64_t kafka_timestamp) {
  return kafka_timestamp < 0 ? kNoAppendTimestamp : kafka_timestamp;
}

struct KafkaChunk : RecordChunk {
  std::shared_ptr<const KafkaPartition> partition;
  std::vector<MessageDetails> details;           // One for each record, if ConsumeOptions::keeps_details.
  std::vector<std::shared_ptr<char[]>> buffers;  // Of the fetches that are not compressed.
  std::forward_list<ChunkBuffer> decompressed_buffers;
  std::optional<MalformedRecord> skipped_range;  // Offsets after `records` that are expired or corrupt.
};

struct ConsumeOptions {
  KafkaSkips skips;
  bool reads_committed = true;
  bool keeps_details = false;
  // The least time between two fetches from a broker that has no backlog. It turns a trickle into batches.
  std::chrono::milliseconds fetch_interval{100};
  int64_t max_punctual_delay_ms = 0;  // See GetMaxPunctualDelayMs.
};

}  // namespace lockstep
