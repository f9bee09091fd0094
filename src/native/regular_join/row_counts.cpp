#include "native/regular_join/row_counts.h"

#include <xxhash.h>

#include "state/key_hash.h"

namespace lockstep {

RowCounts::Key RowCounts::CreateKey(const RunEntry& row) {
  constexpr uint64_t kKeyGroupMask = ~(~uint64_t{0} >> kKeyGroupBits);
  const uint64_t value_hash = XXH3_64bits_withSeed(row.value.data(), row.value.size(), row.hash);
  std::string bytes;
  bytes.reserve(row.key.size() + row.value.size());
  bytes.append(row.key).append(row.value);
  return {((row.hash & kKeyGroupMask) | value_hash >> kKeyGroupBits) & kRunHashMask, std::move(bytes)};
}

RowCounts::Count& RowCounts::FindOrInsertKey(Key key) {
  const auto [entry, is_new] = table_.try_emplace(std::move(key));
  if (is_new) key_bytes_ += entry->first.bytes.capacity();
  return entry->second;
}

RowCounts::Count& RowCounts::FindOrCreateCount(const RunEntry& row) { return FindOrInsertKey(CreateKey(row)); }

void RowCounts::LoadCounts(const EntryBuffer& rows) {
  if (runs_.IsEmpty()) return;
  std::vector<Key> keys;
  rows.VisitEntries([&](const RunEntry& row) {
    if (Key key = CreateKey(row); !table_.contains(key)) keys.push_back(std::move(key));
  });
  std::vector<RunProbe> probes;
  probes.reserve(keys.size());
  for (const Key& key : keys) probes.push_back({key.hash, key.bytes});
  // The newest entry of a key comes last.
  runs_.ProbeKeys(probes, [&](size_t index, const RunEntry& entry) {
    FindOrInsertKey(keys[index]) = {ByteReader(entry.value).Read<int64_t>(), entry.time, entry.expiry_time};
  });
  runs_.ContinueMerges(keys.size());
}

void RowCounts::FlushTable(int64_t clock) {
  EntryBuffer entries;
  for (const auto& [key, count] : std::exchange(table_, Table())) {
    std::string value;
    ByteWriter(value).Write(count.row_count);
    if (count.expiry_time > clock) entries.AddEntry({key.hash, count.time, count.expiry_time, key.bytes, value});
  }
  key_bytes_ = 0;
  runs_.AddRun(entries);
}

}  // namespace lockstep
