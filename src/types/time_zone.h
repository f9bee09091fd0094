#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <limits>
#include <optional>
#include <string>

namespace lockstep {

// Returns the least or the greatest int64_t if the sum overflows.
inline int64_t AddSaturating(int64_t millis, int64_t offset) {
  if (int64_t sum = 0; !__builtin_add_overflow(millis, offset, &sum)) return sum;
  return offset < 0 ? std::numeric_limits<int64_t>::min() : std::numeric_limits<int64_t>::max();
}

// A time zone with the conversion rules of java.time. Cheap to copy and thread-safe.
// Local times are milliseconds since 1970, counted as if in UTC.
class TimeZone {
 public:
  // UTC.
  TimeZone() = default;

  // Accepts what 'table.local-time-zone' accepts. Throws PlanError otherwise.
  static TimeZone Load(const std::string& name);

  // Accepts the region ids and offsets of java.time.ZoneId.of, or returns std::nullopt.
  static std::optional<TimeZone> Find(const std::string& name);

  const std::string& name() const { return name_; }
  bool IsUtc() const { return fixed_offset_millis_ == 0; }

  // The conversions return the least and the greatest int64_t unchanged.
  int64_t ToLocalTime(int64_t instant) const;

  // As java.util.TimeZone, which has no history before 1900 and uses the present standard offset there.
  int64_t ToLegacyLocalTime(int64_t instant) const;

  // A repeated local time gives its first occurrence; a skipped one moves forward by the length of the gap.
  int64_t ToInstant(int64_t local_time) const;

  // As ToInstant, but a repeated local time gives its last occurrence.
  int64_t ToLastInstant(int64_t local_time) const;

  // The instant at which Flink fires a window timer for `local_time` (TimeWindowUtil.toEpochMillsForTimer).
  int64_t ToTimerInstant(int64_t local_time) const;

 private:
  std::string name_ = "UTC";
  absl::TimeZone zone_;
  std::optional<int64_t> fixed_offset_millis_ = 0;
  bool uses_daylight_time_ = false;
};

}  // namespace lockstep
