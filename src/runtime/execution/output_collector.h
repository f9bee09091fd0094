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
  // The partition id and position of each dropped record, with the queries that lose it.
  // One operator's report of a late row.
  struct LateReport {
    std::pair<int64_t, int64_t> record;  // The partition id and the position, unless the row is a result.
    const std::vector<int>* query_indexes = nullptr;
    Lateness lateness = Lateness::kDropped;
  };
  using LateRecords = std::vector<LateReport>;

  OutputCollector(const PhysicalPlan& plan, uint64_t checkpoint_id, size_t max_buffered_bytes, EngineHost& host);

  void AddRows(EncodedRows rows);
  void AddLateRows(const LateRows& rows);
  void AddSkippedResult(const SkippedResult& result, const std::vector<int>& query_indexes);

  // With these a task can write the audit lines of late records. The first returns none unless there are many, and the
  // second is thread-safe. The third must precede Finish.
  LateRecords TakeLateRecords();
  std::string FormatLateRecords(LateRecords records) const;
  void AddAuditLines(std::string lines) { Append(OutputSegment::kAuditIndex, std::move(lines)); }

  // `keeps_every_override` is needed if an operator sees the whole watermark sequence. Otherwise only the last of the
  // advances at one position is kept.
  void AddInputEvents(const TableEpoch& table, bool keeps_every_override);

  // Stages what is left, and moves the overrides and counts to `snapshot`.
  void Finish(NodeSnapshot& snapshot);

 private:
  void Append(int query_index, std::string bytes, std::vector<RepeatedOutputKey> keys = {});
  std::string FormatAuditLine(std::string_view kind, int64_t partition_id, int64_t position,
                              std::string_view details) const;
  void FlushLateRecords() { AddAuditLines(FormatLateRecords(std::exchange(late_records_, {}))); }
  std::string FormatDrops(std::span<const LateReport> reports) const;
  std::string FormatSinkNames(std::vector<int> query_indexes) const;
  void FlushBuffers();

  const PhysicalPlan& plan_;
  const uint64_t checkpoint_id_;
  const size_t max_buffered_bytes_;
  EngineHost& host_;
  std::vector<std::string> quoted_sink_names_;   // By query index.
  std::vector<std::string> quoted_table_names_;  // By table index.
  std::map<int, OutputSegment> buffers_;         // By query index.
  size_t buffered_bytes_ = 0;
  LateRecords late_records_;
  std::vector<WatermarkOverride> overrides_;
  std::map<std::pair<int64_t, uint32_t>, size_t> last_override_indexes_;  // By partition id and scope.
  std::vector<uint64_t> output_row_counts_;
  std::vector<uint64_t> late_row_counts_;
  uint64_t skipped_result_count_ = 0;
  uint64_t partly_late_row_count_ = 0;
};

}  // namespace lockstep
