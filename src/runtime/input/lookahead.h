#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "runtime/input/table_reading.h"
#include "runtime/task_scheduler.h"

namespace lockstep {

// A second reader that scans the rows after a suspect without keeping them. Every method requires the scheduler's
// mutex. Destroy it once it is closed, or without the mutex after the scheduler has stopped.
class Lookahead {
 public:
  // Starts after the suspect of `buffer`. `on_change` runs after each scan, and when another scan could find more.
  Lookahead(const TableReading& table, const PartitionBuffer& buffer, ReaderOpener open_reader,
            TaskScheduler& scheduler, Task on_change);
  Lookahead(const Lookahead&) = delete;
  Lookahead& operator=(const Lookahead&) = delete;

  int64_t last_row_number() const { return evidence_.last_row_number(); }
  Duration last_row_time() const { return last_row_time_; }
  bool is_caught_up() const { return is_caught_up_; }
  bool is_closed() const { return is_closed_; }

  // Whether the broker has confirmed that the partition had no unscanned row at `time`.
  bool WasCaughtUpAt(Duration time) const;

  // Starts a scan if the verdict needs more rows. The order of calls is that of OutlierEvidence::Judge.
  Verdict Judge(const Suspect& suspect);

  // Makes the next Judge scan even if no row has been announced.
  void RefreshStatus() { is_readable_ = true; }

  // `on_change` does not run again, and `is_closed` becomes true later.
  void Close();

 private:
  struct Scan {
    Duration start_time{};
    ReadStatus status = ReadStatus::kData;
    std::vector<int64_t> proposals;
  };

  void StartScan(int64_t row_count);
  void ReadRows(int64_t row_count, int worker_index, Scan& scan);  // Without the mutex.
  void FinishScan(const Scan& scan);

  const TableReading& table_;
  const ReadPosition start_;
  const int64_t first_position_;
  const ReaderOpener open_reader_;
  TaskScheduler& scheduler_;
  const Task on_change_;

  OutlierEvidence evidence_;
  Duration last_row_time_;
  std::optional<Duration> empty_scan_time_;  // The start of the last scan, if it found no row.
  bool is_readable_ = true;
  bool is_running_ = false;
  bool is_caught_up_ = false;
  bool is_closing_ = false;
  bool is_closed_ = false;
  std::unique_ptr<PartitionReader> reader_;
};

}  // namespace lockstep
