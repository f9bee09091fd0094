#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <functional>
#include <queue>
#include <span>
#include <utility>
#include <vector>

#include "native/row_store.h"

namespace lockstep {

// Timers that carry a 32-bit id. Those of one time fill a list of pooled chunks, so the heap has one entry per distinct
// millisecond, and firing costs one cache miss per chunk instead of one per timer. Not thread-safe.
class TimerQueue {
 public:
  void AddTimer(int64_t time, uint32_t id) {
    const auto [entry, is_new] = last_chunks_.try_emplace(time, kNoRow);
    if (is_new) times_.push(time);
    if (is_new || chunks_[entry->second].id_count == kChunkIdCount) entry->second = AllocateChunk(entry->second);
    Chunk& chunk = chunks_[entry->second];
    chunk.ids[chunk.id_count++] = id;
  }

  bool HasDueTimer(int64_t watermark) const { return !times_.empty() && times_.top() <= watermark; }

  // The queue must not be empty.
  int64_t GetNextTime() const { return times_.top(); }

  // Removes up to `max_count` timers of the next time, in no particular order, and appends their ids.
  void PopTimers(size_t max_count, std::vector<uint32_t>& ids) {
    const auto entry = last_chunks_.find(times_.top());
    for (uint32_t& chunk_index = entry->second; chunk_index != kNoRow;) {
      Chunk& chunk = chunks_[chunk_index];
      for (; chunk.id_count > 0; --max_count) {
        if (max_count == 0) return;
        ids.push_back(chunk.ids[--chunk.id_count]);
      }
      chunk_index = std::exchange(chunk.previous_chunk, std::exchange(free_chunk_, chunk_index));
    }
    last_chunks_.erase(entry);
    times_.pop();
  }

  // Calls `visit(time, id)` for every timer, in no particular order.
  template <typename Visit>
  void VisitTimers(Visit visit) const {
    for (const auto& [time, last_chunk] : last_chunks_) {
      for (uint32_t index = last_chunk; index != kNoRow; index = chunks_[index].previous_chunk) {
        for (const uint32_t id : std::span(chunks_[index].ids).first(chunks_[index].id_count)) visit(time, id);
      }
    }
  }

  // Replaces each timer's id with new_ids[id], except for the id kNoRow.
  void RenumberIds(std::span<const uint32_t> new_ids) {
    for (Chunk& chunk : chunks_) {
      for (uint32_t& id : std::span(chunk.ids).first(chunk.id_count)) id = id == kNoRow ? kNoRow : new_ids[id];
    }
  }

  size_t GetByteSize() const {
    return chunks_.capacity() * sizeof(Chunk) + (last_chunks_.capacity() * 2 + times_.size()) * sizeof(int64_t);
  }

 private:
  static constexpr uint32_t kChunkIdCount = 14;

  struct alignas(64) Chunk {
    uint32_t previous_chunk = kNoRow;
    uint32_t id_count = 0;
    std::array<uint32_t, kChunkIdCount> ids{};
  };

  uint32_t AllocateChunk(uint32_t previous_chunk) {
    if (free_chunk_ == kNoRow) {
      free_chunk_ = static_cast<uint32_t>(chunks_.size());
      chunks_.emplace_back();
    }
    return std::exchange(free_chunk_, std::exchange(chunks_[free_chunk_].previous_chunk, previous_chunk));
  }

  absl::flat_hash_map<int64_t, uint32_t> last_chunks_;  // By time.
  std::priority_queue<int64_t, std::vector<int64_t>, std::greater<>> times_;
  std::vector<Chunk> chunks_;
  uint32_t free_chunk_ = kNoRow;  // Free chunks are linked like the others.
};

}  // namespace lockstep
