// The in-memory table in front of both prototypes, and the sort of flushes and probe batches.
#pragma once

#include <algorithm>
#include <bit>
#include <numeric>
#include <tuple>
#include <vector>

#include "entry_store.h"

namespace state_runs {

// Stable sort by (hash, key): a counting sort on the top hash bits, then an insertion sort.
template <typename T>
void SortByHash(const std::vector<T>& input, std::vector<T>& output) {
  const int bit_count = std::bit_width(input.size() | 1);
  std::vector<uint32_t> offsets((size_t{1} << bit_count) + 1);
  for (const T& item : input) ++offsets[(item.hash >> (64 - bit_count)) + 1];
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  output.resize(input.size());
  for (const T& item : input) output[offsets[item.hash >> (64 - bit_count)]++] = item;
  for (size_t i = 1; i < output.size(); ++i) {
    for (size_t j = i;
         j > 0 && std::tie(output[j].hash, output[j].key) < std::tie(output[j - 1].hash, output[j - 1].key); --j) {
      std::swap(output[j], output[j - 1]);
    }
  }
}

// A chained hash multimap that owns the bytes of the entries since the last flush.
class MutableTable {
 public:
  MutableTable(size_t max_entry_count, size_t max_entry_bytes) : heads_(std::bit_ceil(max_entry_count * 4), kNoEntry) {
    arena_.reserve(max_entry_count * max_entry_bytes);
    entries_.reserve(max_entry_count);
  }

  void AddEntry(const Entry& entry) {
    uint32_t& head = heads_[entry.hash & (heads_.size() - 1)];
    previous_.push_back(head);
    head = entries_.size();
    entries_.push_back({entry.hash, CopyBytes(entry.key), entry.time, CopyBytes(entry.value)});
  }

  // Reports the matches of `probe` in insertion order.
  void FindMatches(const Probe& probe, const MatchCallback& on_match) {
    for (uint32_t i = heads_[probe.hash & (heads_.size() - 1)]; i != kNoEntry; i = previous_[i]) {
      const Entry& entry = entries_[i];
      if (entry.hash == probe.hash && entry.key == probe.key && entry.time >= probe.min_time)
        matches_.push_back(&entry);
    }
    for (; !matches_.empty(); matches_.pop_back())
      on_match(probe.row_index, matches_.back()->time, matches_.back()->value);
  }

  void FlushEntries(EntryStore& store) {
    if (entries_.empty()) return;
    SortByHash(entries_, sorted_entries_);
    store.AddRun(sorted_entries_, entries_.back().time);
    std::ranges::fill(heads_, kNoEntry);
    entries_.clear();
    previous_.clear();
    arena_.clear();
  }

 private:
  static constexpr uint32_t kNoEntry = UINT32_MAX;

  std::string_view CopyBytes(std::string_view bytes) {
    REQUIRE(arena_.size() + bytes.size() <= arena_.capacity(), "arena size " + std::to_string(arena_.size()));
    arena_.append(bytes);
    return std::string_view(arena_).substr(arena_.size() - bytes.size());
  }

  std::vector<uint32_t> heads_;
  std::vector<uint32_t> previous_;
  std::vector<Entry> entries_;
  std::vector<Entry> sorted_entries_;
  std::vector<const Entry*> matches_;
  std::string arena_;
};

}  // namespace state_runs
