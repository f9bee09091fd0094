#pragma once

#include <compare>
#include <cstdint>
#include <vector>

#include "plan/window.h"
#include "reference/row_operator.h"

// Window arithmetic (section 2). Bounds are local times in the zone of the WindowSpec.
namespace lockstep {

// The window [start, end). Windows compare in the order in which they fire.
struct Window {
  int64_t fire_time = 0;
  int64_t end = 0;
  int64_t start = 0;

  bool HasFired(int64_t watermark) const { return watermark >= fire_time; }

  auto operator<=>(const Window& other) const = default;
};

Window MakeWindow(const WindowSpec& spec, int64_t start, int64_t end);

// Returns the greatest offset + k * length that is at most `time`.
int64_t AlignDown(int64_t time, int64_t length, int64_t offset);

// Returns the local time of an event time. NULL is 0 in the legacy syntax, and otherwise throws JobError.
int64_t GetLocalTime(const WindowSpec& spec, const Value& event_time);

// GetLocalTime for an operator that merges slices or sessions.
class MergedWindowClock {
 public:
  explicit MergedWindowClock(WindowSpec spec);

  // Also throws JobError near a clock change at which Flink's result is not repeatable (plan/fire_time_order.h).
  int64_t ToLocalTime(const Value& event_time) const;

 private:
  WindowSpec spec_;
  std::vector<int64_t> unordered_changes_;
};

// Returns the TUMBLE, HOP or CUMULATE windows that contain `local_time`, by ascending end.
std::vector<Window> AssignWindows(const WindowSpec& spec, int64_t local_time);

Window ReadAttachedWindow(const AttachedWindow& attached, const Row& row);

// Appends window_start, window_end and window_time.
void AppendWindowColumns(const WindowSpec& spec, const Window& window, Row& row);

// Emits the results of one window and key.
void EmitResults(const Window& window, const Row& key, std::vector<Row> rows, RowCollector& collector);

}  // namespace lockstep
