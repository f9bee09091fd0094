#include "connectors/kafka/sink/message_partitioner.h"

namespace lockstep {
namespace {

// MurmurHash2 with the seed of Kafka's Java client.
uint32_t HashKey(std::string_view key) {
  constexpr uint32_t kMultiplier = 0x5bd1e995;
  uint32_t hash = 0x9747b28c ^ static_cast<uint32_t>(key.size());
  for (; key.size() >= sizeof(uint32_t); key.remove_prefix(sizeof(uint32_t))) {
    const uint32_t word = LoadUnaligned<uint32_t>(key.data()) * kMultiplier;
    hash = hash * kMultiplier ^ (word ^ word >> 24) * kMultiplier;
  }
  if (!key.empty()) {
    uint32_t word = 0;
    std::memcpy(&word, key.data(), key.size());
    hash = (hash ^ word) * kMultiplier;
  }
  hash = (hash ^ hash >> 13) * kMultiplier;
  return hash ^ hash >> 15;
}

}  // namespace

std::optional<uint32_t> HashMessageKey(std::string_view key) {
  return key.data() == nullptr ? std::nullopt : std::optional(HashKey(key) & 0x7fffffff);
}

std::string_view MessagePartitioner::GetFirstRow(std::string_view staged_bytes) const {
  ByteReader reader(staged_bytes);
  ReadStagedMessage(reader);
  return staged_bytes.substr(0, staged_bytes.size() - reader.remaining().size());
}

std::optional<uint32_t> MessagePartitioner::ComputePartitionKey(std::string_view row, int node_index) const {
  if (is_fixed_) return has_one_partition() ? 0 : node_index;
  ByteReader reader(row);
  return HashMessageKey(ReadStagedMessage(reader).GetKey());
}

}  // namespace lockstep
