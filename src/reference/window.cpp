#include "reference/window.h"

#include <utility>

#include "plan/fire_time_order.h"
#include "reference/stateful_operator.h"
#include "types/failing_results.h"

namespace lockstep {

Window MakeWindow(const WindowSpec& spec, int64_t start, int64_t end) {
  return {.fire_time = spec.GetFireTime(end), .end = end, .start = start};
}

int64_t AlignDown(int64_t time, int64_t length, int64_t offset) {
  return FloorDivide(time - offset, length) * length + offset;
}

int64_t GetLocalTime(const WindowSpec& spec, const Value& event_time) {
  if (event_time.IsNull() && !spec.is_legacy) throw JobError("{}", kNullEventTimeMessage);
  const int64_t millis = GetMillisOrZero(event_time);
  return spec.time_zone.IsUtc() ? millis : spec.time_zone.ToLocalTime(millis);
}

MergedWindowClock::MergedWindowClock(WindowSpec spec)
    : spec_(std::move(spec)), unordered_changes_(ListUnorderedClockChanges(spec_, WindowMerging::kSlicesOrSessions)) {}

int64_t MergedWindowClock::ToLocalTime(const Value& event_time) const {
  const int64_t time = GetLocalTime(spec_, event_time);
  if (HasClockChangeNear(unordered_changes_, time, time)) ThrowUnorderedClockChange(spec_.time_zone, time);
  return time;
}

std::vector<Window> AssignWindows(const WindowSpec& spec, int64_t local_time) {
  std::vector<Window> windows;
  if (spec.kind == WindowKind::kCumulate) {
    const int64_t start = AlignDown(local_time, spec.size, spec.offset);
    const int64_t first_end = AlignDown(local_time, spec.step, spec.offset) + spec.step;
    for (int64_t end = first_end; end <= start + spec.size; end += spec.step) {
      windows.push_back(MakeWindow(spec, start, end));
    }
  } else {
    const int64_t first_start = AlignDown(local_time - spec.size, spec.step, spec.offset) + spec.step;
    for (int64_t start = first_start; start <= local_time; start += spec.step) {
      windows.push_back(MakeWindow(spec, start, start + spec.size));
    }
  }
  return windows;
}

Window ReadAttachedWindow(const AttachedWindow& attached, const Row& row) {
  return MakeWindow(attached.spec, GetMillisOrZero(row[attached.start_column]),
                    GetMillisOrZero(row[attached.end_column]));
}

void AppendWindowColumns(const WindowSpec& spec, const Window& window, Row& row) {
  for (const int64_t millis : {window.start, window.end, spec.GetWindowTime(window.end)}) {
    row.push_back({Timestamp{.millis = millis}});
  }
}

void EmitResults(const Window& window, const Row& key, std::vector<Row> rows, RowCollector& collector) {
  Firing firing{.fire_time = window.fire_time, .window_end = window.end, .window_start = window.start, .key = key};
  for (Row& row : rows) {
    collector.Emit(std::move(row), &firing);
    ++firing.sequence;
  }
}

}  // namespace lockstep
