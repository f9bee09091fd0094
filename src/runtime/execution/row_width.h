#pragma once

#include <algorithm>
#include <cstddef>

#include "types/batch.h"

namespace lockstep {

// Returns the mean bytes of a row, from a sample of the rows. `batch` must have rows.
inline size_t EstimateRowBytes(const Batch& batch) {
  constexpr size_t kSampleCount = 8;
  size_t string_bytes = 0;
  for (const ColumnPtr& column : batch.columns) {
    if (!column || column->storage() != Storage::kString) continue;
    for (size_t index = 0; index < kSampleCount; ++index) {
      string_bytes += column->data<StringRef>()[batch.row_count * index / kSampleCount].size();
    }
  }
  return batch.columns.size() * sizeof(int64_t) + string_bytes / kSampleCount;
}

// The bytes per row of the widest recent batch that a producer's rows have become, by which its batches are sized.
class RowWidth {
 public:
  explicit RowWidth(size_t assumed_bytes) : bytes_(assumed_bytes) {}

  // A task that routed no rows reports 0.
  void Record(size_t row_bytes) {
    if (row_bytes != 0) bytes_ = std::max(row_bytes, bytes_ / 2);
  }

  size_t bytes() const { return bytes_; }

 private:
  size_t bytes_;
};

}  // namespace lockstep
