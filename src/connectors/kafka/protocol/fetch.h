#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "common/buffer_manager.h"
#include "connectors/kafka/protocol/api.h"
#include "connectors/kafka/protocol/fetch_buffer.h"
#include "connectors/kafka/protocol/wire.h"

namespace lockstep {

// Older versions identify topics by name.
inline constexpr int16_t kFirstFetchVersionWithTopicIds = 13;

struct PartitionFetch {
  TopicId topic_id{};
  int32_t partition = 0;
  int32_t leader_epoch = -1;  // From metadata. A broker with another epoch refuses the fetch.
  int64_t offset = 0;
  int32_t last_fetched_epoch = -1;  // Of the record before `offset`. The broker reports if its log differs.
  int32_t max_bytes = 0;
  std::string_view topic_name;
};

struct AbortedTransaction {
  int64_t producer_id = 0;
  int64_t first_offset = 0;
};

// One partition of a Fetch response.
struct FetchedPartition {
  TopicId topic_id{};
  int32_t partition = 0;
  KafkaError error = KafkaError::kNone;
  int64_t high_watermark = -1;
  int64_t last_stable_offset = -1;
  int64_t diverging_offset = -1;  // If not -1, the log has been truncated to this offset.
  std::vector<AbortedTransaction> aborted_transactions;
  FetchBuffer buffer;        // Each partition has its own, so that a paused one retains no other's bytes.
  std::string_view batches;  // In `buffer`. The last may be incomplete.
  // If set, the batches are instead the last `spilled_size` bytes of this.
  PagePtr page;
  size_t spilled_size = 0;
  bool is_split_batch = false;  // The batches are parts of one batch of another fetch.
  bool may_lack_room = false;   // The response has batches of some partition, so the others need not get one.

  size_t GetBatchByteCount() const { return batches.size() + spilled_size; }

  void SpillBatches() {
    page = GetProcessPageAllocator()->CreateSpilledPage(batches);
    spilled_size = std::exchange(batches, {}).size();
    buffer = {};
  }
};

inline constexpr size_t kMaxFetchResponseBytes = 16 << 20;

// Returns a request that the broker answers at once. Each partition may appear once. The first one that has data gets
// at least one batch, whatever its size.
WireWriter WriteFetchRequest(std::span<const PartitionFetch> partitions, bool reads_committed, int16_t version,
                             size_t max_response_bytes = kMaxFetchResponseBytes);

// Reads what follows the throttle time. `partitions` and `version` are those of the request.
std::vector<FetchedPartition> ReadFetchResponse(WireReader& reader, std::span<const PartitionFetch> partitions,
                                                int16_t version);

}  // namespace lockstep
