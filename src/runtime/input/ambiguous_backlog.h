#pragma once

#include <cstdint>
#include <string_view>

#include "runtime/input/table_scan_state.h"

namespace lockstep {

// A backlog with producers' timestamps does not show when its records arrived (docs/equality.md). That decides the
// lateness of a record only if it is behind its own partition's watermark, since an active table's is never higher.
// This finds the first such record of one partition in append order. Thread safety is that of PartitionInput.
class AmbiguousBacklogDetector {
 public:
  // `watermark` is the partition's before `first_position`.
  AmbiguousBacklogDetector(int64_t first_position, int64_t watermark)
      : first_position_(first_position), watermark_(watermark) {}

  // Takes each chunk in turn. Logs one warning for `table`, or throws JobError if its options say so.
  void CheckChunk(const DecodedChunk& chunk, std::string_view partition_name, TableScanState& table);

 private:
  const int64_t first_position_;
  int64_t watermark_;  // After the last chunk.
};

}  // namespace lockstep
