#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "state/runs/segment_cursor.h"

namespace lockstep {

// The entries of a segment with a hash from `first_hash` to `last_hash`. The others belong to other shards, or have
// been merged into another run.
struct RunSlice {
  SegmentPtr segment;
  uint64_t first_hash = 0;
  uint64_t last_hash = 0;
};

// Slices by ascending hash. Adjacent ones may share a hash.
using HashRun = std::vector<RunSlice>;

// Reads several runs by (hash, time), and equal entries in the order in which their runs were added. Not thread-safe.
class RunMergeCursor {
 public:
  // With `downloads_segments` it first downloads each segment that it reads.
  RunMergeCursor(size_t max_read_size, bool downloads_segments)
      : max_read_size_(max_read_size), downloads_segments_(downloads_segments) {}

  // Adds the entries of `slices` from (`hash`, `time`) on. `slices` must outlive the cursor.
  void AddRun(std::span<const RunSlice> slices, uint64_t hash = 0, int64_t time = kMinWatermark);

  // Returns nullptr at the end. The entry is valid until the next call.
  const RunEntry* ReadEntry();

  // Whether a later run has an entry with the key and the time of the last result. A hash collision can hide one.
  bool IsEntryReplaced() const;

 private:
  struct Input {
    Input(size_t max_read_size, std::span<const RunSlice> slices) : cursor(max_read_size), slices(slices) {}

    SegmentCursor cursor;
    std::span<const RunSlice> slices;  // The cursor is in the first.
  };

  // Returns false if `input` has no such entry.
  bool SeekEntry(Input& input, uint64_t hash, int64_t time) const;

  const size_t max_read_size_;
  const bool downloads_segments_;
  std::vector<std::unique_ptr<Input>> inputs_;
  std::vector<UInt128> orders_;  // Of each input's entry.
  ptrdiff_t last_index_ = -1;    // Of the input that gave the last result.
};

}  // namespace lockstep
