#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "runtime/input/lookahead.h"

namespace lockstep {

// Decides the suspects of one partition's buffer (docs/equality.md, "Timestamp outliers").
//
// On live input the rows after a suspect may not exist yet. Its watermark is then provisional: cuts may pass the old
// one, and a later rejection returns the partition to just above them. Thread safety is that of PartitionInput.
class OutlierJudge {
 public:
  // `on_change` runs after a scan has changed the buffer or what the methods return.
  OutlierJudge(const TableReading& table, PartitionBuffer& buffer, ReaderOpener open_reader, TaskScheduler& scheduler,
               Environment& environment, Task on_change);

  // The buffer's frontier, or kFirstOrderKey while later rows oppose a provisional watermark.
  OrderKey GetClaimedFrontier() const;

  // The same, but behind a provisional watermark that no later row supports, only as far as has been confirmed: rows
  // that would refute it may be at the broker already, and would be late if the cut followed the other partitions.
  OrderKey GetFrontier() const;

  // Lets cuts pass `watermark` although the partition's own is provisional.
  void ConfirmWatermark(int64_t watermark) { confirmed_watermark_ = std::max(confirmed_watermark_, watermark); }

  // Whether the buffer's suspect can only be decided by records that do not exist yet, or by another cut.
  bool IsCaughtUp() const { return buffer_.is_provisional() || (lookahead_ && lookahead_->is_caught_up()); }

  // Call it after appending to the buffer. `last_data_time` is when the partition last had a record.
  void DecideSuspects(Duration last_data_time);

  // Makes the decisions that must wait until no cut is outstanding. Call it before the buffer consumes `cut`.
  void ApplyCut(const OrderKey& cut, int64_t claimed_watermark);

 private:
  // What the rows after a provisional watermark say about it.
  enum class Support { kSufficient, kMissing, kOpposed };

  // A watermark that the other partitions had reached at `time`.
  struct Confirmation {
    int64_t watermark;
    Duration time;
  };

  void DecideSuspects();
  std::optional<Verdict> JudgeSuspect();
  Support AssessSupport(std::optional<Verdict> verdict) const;
  bool IsAheadOfWallClock(int64_t watermark) const;
  void HandleScan();
  void CloseLookahead();

  const TableReading& table_;
  PartitionBuffer& buffer_;
  const ReaderOpener open_reader_;
  TaskScheduler& scheduler_;
  Environment& environment_;
  const Task on_change_;

  Support support_;
  Duration last_data_time_;
  int64_t confirmed_watermark_ = kMinWatermark;
  std::optional<Confirmation> pending_confirmation_;
  std::unique_ptr<Lookahead> lookahead_;
  std::vector<std::unique_ptr<Lookahead>> closing_lookaheads_;
};

}  // namespace lockstep
