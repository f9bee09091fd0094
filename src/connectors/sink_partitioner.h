#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace lockstep {

// Describes the staged rows of a sink whose destination is a set of ordered partitions. Its output is staged in sorted
// runs, and each shard of it is a writer that owns some partitions (docs/architecture.md). No call blocks. Thread-safe.
class SinkPartitioner {
 public:
  virtual ~SinkPartitioner() = default;

  // Returns the count that this process last saw, or 0 if it has seen none.
  virtual uint32_t GetPartitionCount() const = 0;

  // Returns the prefix of `staged_bytes` that is its first row.
  virtual std::string_view GetFirstRow(std::string_view staged_bytes) const = 0;

  // Returns the number whose remainder by the partition count is the partition of `row`, which the node with
  // `node_index` has staged, or nothing if any partition may take it.
  virtual std::optional<uint32_t> ComputePartitionKey(std::string_view row, int node_index) const = 0;
};

}  // namespace lockstep
