#pragma once

#include <map>
#include <memory>
#include <optional>

#include "runtime/engine.h"
#include "runtime/input/outlier_judge.h"
#include "runtime/task_scheduler.h"

namespace lockstep {

// Reads one partition into its buffer, and decides its idleness. Every method requires the scheduler's mutex. Destroy
// it without the mutex, after the scheduler has stopped.
class PartitionInput {
 public:
  // `on_change` runs after a task or the connector has changed what the methods return.
  PartitionInput(TableReading& table, PartitionInfo info, const PartitionState& state, TaskScheduler& scheduler,
                 Environment& environment, Task on_change);

  const TableReading& table() const { return table_; }
  const PartitionBuffer& buffer() const { return buffer_; }
  int running_read_count() const { return running_read_count_; }
  size_t last_chunk_row_count() const { return last_chunk_row_count_; }
  uint64_t input_byte_count() const { return input_byte_count_; }
  int64_t unread_byte_count() const { return unread_byte_count_; }
  int64_t unread_record_count() const { return unread_record_count_; }
  Duration last_advance_time() const { return last_advance_time_; }
  const OutlierJudge& judge() const { return judge_; }
  OutlierJudge& judge() { return judge_; }

  // Whether the frontier can only move through records that do not exist yet, or through another cut.
  bool IsCaughtUp() const;
  bool WasIdleAtLastRead() const;
  bool IsIdle() const;  // And no read is due or running, so the watermark may be raised.

  // A partition that has caught up is not read again until this call, so that its records form few, large chunks.
  void ResumeReading();

  // Makes the partition read again, so that it stays idle only while the broker keeps confirming that.
  void RefreshStatus();

  // The watermark that idle partitions may follow.
  int64_t GetTrustedWatermark() const;

  // Returns the estimated watermark after the running reads, if another read can start.
  std::optional<int64_t> GetReadPriority() const;
  // While reads are running, returns the estimated watermark after `read_count` of them.
  std::optional<int64_t> EstimateWatermark(int read_count) const;
  void StartRead(size_t max_bytes, uint64_t priority);

  // Moves the rows below `cut` to `epoch`.
  void ApplyCut(const OrderKey& cut, int64_t claimed_watermark, TableEpoch& epoch);

  // Raises the watermark of a partition that is new or idle.
  void AdvanceWatermark(int64_t watermark);

 private:
  void FinishRead(ReadStatus status, int64_t unread_byte_count, int64_t unread_record_count);
  void AppendChunk(uint64_t sequence, std::shared_ptr<DecodedChunk> chunk);
  // `on_readable` runs with the mutex.
  std::unique_ptr<PartitionReader> OpenReader(const ReadPosition& position, Task on_readable);
  void NotifyChange();

  TableReading& table_;
  const PartitionInfo info_;
  const ReadPosition start_;
  TaskScheduler& scheduler_;
  Environment& environment_;
  const Task on_change_;

  PartitionBuffer buffer_;
  bool is_readable_ = true;
  bool is_deferred_ = false;
  bool is_reader_busy_ = false;
  ReadStatus last_status_ = ReadStatus::kPending;
  int running_read_count_ = 0;
  uint64_t next_read_sequence_ = 0;
  uint64_t next_append_sequence_ = 0;
  std::map<uint64_t, std::shared_ptr<DecodedChunk>> early_chunks_;  // Decoded before their predecessors.
  std::optional<int64_t> last_chunk_duration_ms_;
  size_t last_chunk_row_count_ = 0;
  uint64_t input_byte_count_ = 0;
  int64_t unread_byte_count_ = -1;
  int64_t unread_record_count_ = -1;
  Duration last_data_time_;
  Duration last_advance_time_;
  int64_t last_watermark_ = kMinWatermark;

  OutlierJudge judge_;
  std::unique_ptr<PartitionReader> reader_;
};

}  // namespace lockstep
