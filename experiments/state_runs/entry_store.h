// The interface that both prototypes implement: an expiring multimap from a key to (time, value).
#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstdint>
#include <cstring>
#include <functional>
#include <memory>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>

// Throws unless `condition` holds. `message` is evaluated only on failure.
#define REQUIRE(condition, message) \
  ((condition) ? void() : throw std::runtime_error(std::string(#condition " is false: ") + (message)))

namespace state_runs {

struct Entry {
  uint64_t hash;
  std::string_view key;
  int64_t time;
  std::string_view value;
};

// Requests the entries of `key` whose time is at least `min_time`.
struct Probe {
  uint64_t hash;
  std::string_view key;
  int64_t min_time;
  uint32_t row_index;
};

// Both bounds are inclusive.
struct HashRange {
  uint64_t first = 0;
  uint64_t last = UINT64_MAX;
};

struct StoreOptions {
  std::string directory;
  bool has_unique_keys;  // A key has at most one unexpired entry.
  size_t merge_fan_in;   // This many runs of one tier merge into one run of the next tier.
  size_t max_tier;       // Runs of this tier are not merged; a flush has tier 0.
  size_t filter_bits;    // Per key.
  size_t cache_bytes;
  size_t queue_depth;  // Concurrent page reads. Debian's RocksDB has no io_uring and ignores it.
};

// `value` is valid only during the call.
using MatchCallback = std::function<void(uint32_t row_index, int64_t time, std::string_view value)>;

// Not thread-safe. Data files are read and written with O_DIRECT.
class EntryStore {
 public:
  virtual ~EntryStore() = default;
  // Durably adds non-empty `entries`, sorted by (hash, key, time) and later than all stored entries.
  virtual void AddRun(std::span<const Entry> entries, int64_t max_time) = 0;
  // Permits the deletion of entries before `min_time`.
  virtual void ExpireEntries(int64_t min_time) = 0;
  // Reports the matches of `probes`, which are sorted by (hash, key). A probe's matches arrive in time order.
  virtual void ProbeBatch(std::span<const Probe> probes, const MatchCallback& on_match) = 0;
  // Waits for background merges, and makes the directory readable by a new owner.
  virtual void SaveManifest() = 0;
  // The memory of filters and page indexes.
  virtual size_t GetMetadataBytes() = 0;
};

// Both create a store in an empty directory, or open a saved one for probes within `range`.
std::unique_ptr<EntryStore> OpenRunStore(const StoreOptions& options, HashRange range);
std::unique_ptr<EntryStore> OpenRocksDbStore(const StoreOptions& options, std::string_view design);

inline uint64_t HashBytes(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

template <typename T>
T LoadValue(const char* source) {
  T value;
  std::memcpy(&value, source, sizeof(T));
  return value;
}

template <typename T>
void AppendValue(std::string& output, T value) {
  output.append(reinterpret_cast<const char*>(&value), sizeof(T));
}

// Whether the newest `merge_fan_in` of `runs`, which are ordered oldest first, must be merged.
template <typename Runs>
bool NeedsMerge(const Runs& runs, const StoreOptions& options) {
  return runs.size() >= options.merge_fan_in && runs.back().tier < options.max_tier &&
         runs[runs.size() - options.merge_fan_in].tier == runs.back().tier;
}

}  // namespace state_runs
