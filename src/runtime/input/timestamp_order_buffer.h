#pragma once

#include <vector>

#include "runtime/input/partition_buffer.h"
#include "runtime/input/table_scan_state.h"

namespace lockstep {

// Orders the rows of a stateless query for a sink with ordered partitions. The order changes no row, so nothing of it
// is stored or replayed.
//
// A row's rank in the output is the partition's clock: the greatest timestamp so far that was not in the future. Cuts
// pass all partitions at the same clock, so that a backlog is in order across checkpoints too. They pass a partition
// without unread records up to the time at which that was confirmed.
class TimestampOrderBuffer final : public PartitionBuffer {
 public:
  // `table` must outlive the buffer.
  TimestampOrderBuffer(PartitionState state, const TableScanState& table);

  // Gives each row of `chunk` the timestamp of its record in `records` as its rank. It needs no mutex.
  static void PrepareChunk(const RecordChunk& records, DecodedChunk& chunk);

  // Records that nothing was unread at the monotonic time `caught_up_time`. Returns whether the frontier has moved.
  bool AdvanceFrontier(Duration caught_up_time, Duration now);

  int64_t clock() const { return clock_; }

  // Takes a clock that some partition had before this one's next record was appended. So the rows of a producer whose
  // clock is behind are still ranked by their arrival.
  void RaiseClock(int64_t clock) { clock_ = std::max(clock_, clock); }

  void MarkFinished() override { is_input_finished_ = true; }
  int64_t GetOrderTime() const override { return std::max(clock_, min_cut_rank_); }
  bool NeedsCut() const override;
  OrderKey GetFrontier() const override;
  OrderKey GetHead() const override { return GetRowKey(0); }
  OrderKey GetRowKey(size_t row_index) const override;
  void Consume(const OrderKey& cut, TableEpoch& epoch) override;
  PartitionState GetState() const override { return state_; }

 private:
  struct BufferedChunk {
    std::shared_ptr<DecodedChunk> chunk;
    size_t consumed_end = 0;
    int64_t min_cut_rank = kMinClock;  // Cuts may have passed lower ranks before the chunk arrived.
  };

  void AddChunk(std::shared_ptr<DecodedChunk> chunk, size_t first_row) override;
  OrderKey GetKey(const BufferedChunk& buffered, size_t row) const;

  const TableScanState& table_;
  std::vector<BufferedChunk> chunks_;
  int64_t clock_ = kMinClock;
  int64_t min_cut_rank_ = kMinClock;  // Of the next chunk.
  int64_t next_position_;
  bool is_input_finished_;
};

}  // namespace lockstep
