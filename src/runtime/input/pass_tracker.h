#pragma once

#include <deque>
#include <map>

#include "connectors/source.h"
#include "physical/physical_plan.h"
#include "runtime/input/clock_history.h"

namespace lockstep {

// Returns how long after a record became readable its tick may end in a partition that has no unread record.
Duration GetSettlingDelay(const WatermarkOptions& options);

// Returns the age of TableClocks::oldest for the tables of one Pipeline::group_id.
Duration GetOldestClockAge(const PhysicalPlan& plan, int group_id);

// On node 0: decides how far the other tables of a group may pass a table (WatermarkOverride::Kind::kPassTable).
//
// The only evidence is a confirmation: at some time, the table's brokers had no record that the job has not read. Once
// the steps of those records have ended, every further punctual record of the table has a later tick than the records
// of other tables that were readable one settling delay before the confirmation. A pass up to that tick therefore
// reorders no punctual record. Without a newer confirmation, the other tables wait. Not thread-safe.
class PassTracker {
 public:
  void AddTable(const PhysicalPlan& plan, int pipeline_index, const Source& source);

  // `report` is that of the whole cluster, and is complete at `now`. The previous plan was sent after `plan_time`.
  void RecordReport(const EpochReport& report, Duration plan_time, Duration now);

  // Returns a delayed step for what follows `cut` in the pipeline's table, or kMinWatermark. Later calls may have a
  // lower `cut`, but not one below that of the last plan, which is `applied_cut`.
  int64_t FindDelayedStep(int pipeline_index, const OrderKey& applied_cut, const OrderKey& cut, bool is_idle);

 private:
  // The table's records that were readable at `time`, and its changes of idleness until then, precede `end_step`.
  struct Confirmation {
    Duration time{};
    int64_t end_step = kMinWatermark;
  };

  struct Table {
    WatermarkOptions options;
    bool can_gain_records = false;
    int64_t latest_clock = TableClocks::kNoClock;
    ClockHistory clocks;                     // Of all nodes.
    std::deque<Confirmation> confirmations;  // Both fields ascend.
  };

  void RecordClocks(Table& table, const TableClocks& clocks, Duration now) const;
  int64_t FindClockAt(const Table& table, Duration time) const;
  int64_t GetStepAfter(int64_t clock) const;

  std::map<int, Table> tables_;  // By pipeline index.
  int64_t tick_interval_ms_ = 1;
  Duration oldest_clock_age_{};
  Duration wall_time_offset_{};  // The nodes' median wall time minus the monotonic time.
};

}  // namespace lockstep
