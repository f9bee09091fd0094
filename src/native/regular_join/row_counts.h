#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "state/runs/keyed_runs.h"

namespace lockstep {

// How many identical rows one side of a regular join has. Only a TTL needs that, because each renews the others.
// Not thread-safe.
class RowCounts {
 public:
  // The times are those of the last row's RunEntry.
  struct Count {
    int64_t row_count = 0;
    int64_t time = 0;
    int64_t expiry_time = kMinWatermark;
  };

  explicit RowCounts(std::shared_ptr<PageAllocator> pages) : runs_(std::move(pages)) {}

  // Moves the counts of `rows` from the runs to the table.
  void LoadCounts(const EntryBuffer& rows);

  // LoadCounts has had `row` since the last FlushTable.
  Count& FindOrCreateCount(const RunEntry& row);

  size_t GetTableBytes() const { return table_.capacity() * sizeof(Table::value_type) + key_bytes_; }
  void FlushTable(int64_t clock);

  KeyedRuns& runs() { return runs_; }
  const KeyedRuns& runs() const { return runs_; }

 private:
  // The hash has the key group of the join's key, and the bytes are the row's key and value.
  struct Key {
    uint64_t hash = 0;
    std::string bytes;

    bool operator==(const Key& other) const = default;
  };
  struct KeyHasher {
    size_t operator()(const Key& key) const { return absl::HashOf(key.hash); }
  };
  using Table = absl::flat_hash_map<Key, Count, KeyHasher>;

  static Key CreateKey(const RunEntry& row);
  Count& FindOrInsertKey(Key key);

  Table table_;
  size_t key_bytes_ = 0;
  KeyedRuns runs_;
};

}  // namespace lockstep
