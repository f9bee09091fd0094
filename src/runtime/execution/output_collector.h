#pragma once

#include <map>
#include <vector>

#include "runtime/engine.h"
#include "runtime/execution/router.h"
#include "runtime/input/partition_buffer.h"

namespace lockstep {

// Collects one node's output, audit trail, overrides and counts for one checkpoint, and hands the bytes to the host in
// segments. Not thread-safe.
class OutputCollector {
 public:
  OutputCollector(const PhysicalPlan& plan, uint64_t checkpoint_id, size_t max_buffered_bytes, EngineHost& host);

  void AddRows(EncodedRows rows);
  void AddLateRows(const LateRows& rows);

  // `keeps_every_override` is needed if an operator sees the whole watermark sequence. Otherwise only the last of the
  // advances at one position is kept.
  void AddInputEvents(const TableEpoch& table, bool keeps_every_override);

  // Stages what is left, and moves the overrides and counts to `snapshot`.
  void Finish(NodeSnapshot& snapshot);

 private:
  void Append(int query_index, std::string bytes);
  void AppendAuditLine(std::string_view kind, int64_t partition_id, int64_t position, std::string_view details);
  void FlushLateRecords();
  std::string FormatDrops(std::vector<int> query_indexes) const;
  void FlushBuffers();

  const PhysicalPlan& plan_;
  const uint64_t checkpoint_id_;
  const size_t max_buffered_bytes_;
  EngineHost& host_;
  std::vector<std::string> quoted_sink_names_;  // By query index.
  std::map<int, std::string> buffers_;          // By query index.
  size_t buffered_bytes_ = 0;
  std::vector<std::pair<std::pair<int64_t, int64_t>, const std::vector<int>*>> late_records_;
  std::vector<WatermarkOverride> overrides_;
  std::map<int64_t, size_t> last_override_indexes_;  // By partition id.
  std::vector<uint64_t> output_row_counts_;
  std::vector<uint64_t> late_row_counts_;
};

}  // namespace lockstep
