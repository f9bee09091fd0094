#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "plan/window.h"

// Native operators fire windows by ascending end. Flink's fire times follow that order except around a clock change
// that is not one whole hour at a whole UTC hour, or in a zone that has since abolished daylight-saving time.
namespace lockstep {

// A window whose end is further than this from every such change fires in order.
inline constexpr int64_t kUnorderedFiringRadius = 4 * kMillisPerHour;

// Returns window.GetFireTime(window_end), except that a window within skipped local time fires with the window before
// the gap, if it is a TUMBLE window and the gap would fire out of order. It holds no row.
int64_t GetOrderedFireTime(const WindowSpec& window, int64_t window_end);

// An operator that merges slices also needs different fire times for consecutive windows with rows of their own: Flink
// fires equal timers in heap order. That happens where a zone without a yearly rule skips an hour.
enum class WindowMerging { kNone, kSlicesOrSessions };

// Returns the ascending local times, to within a minute, of the changes from 1970 to 2037 around which windows
// with rows can fire out of order.
std::vector<int64_t> ListUnorderedClockChanges(const WindowSpec& window, WindowMerging merging = WindowMerging::kNone);

// Whether one of those `changes` is within kUnorderedFiringRadius of the local times from `min_time` to `max_time`.
bool HasClockChangeNear(std::span<const int64_t> changes, int64_t min_time, int64_t max_time);

// Whether the zone's current rules repeat such a change every year.
bool FiresOutOfOrderEveryYear(const WindowSpec& window, WindowMerging merging = WindowMerging::kNone);

// Whether windows fire out of order within kUnorderedFiringRadius of `local_time`.
bool IsNearUnorderedClockChange(const WindowSpec& window, int64_t local_time);

// Throws the JobError of an operator that has met `local_time` near such a change.
[[noreturn]] void ThrowUnorderedClockChange(const TimeZone& time_zone, int64_t local_time);

}  // namespace lockstep
