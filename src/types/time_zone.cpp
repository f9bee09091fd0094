#include "types/time_zone.h"

#include <algorithm>
#include <limits>
#include <regex>

#include "common/error.h"
#include "types/calendar.h"

namespace lockstep {
namespace {

constexpr int64_t kMaxOffsetMillis = 18 * kMillisPerHour;

bool IsInfinite(int64_t millis) {
  return millis == std::numeric_limits<int64_t>::min() || millis == std::numeric_limits<int64_t>::max();
}

std::optional<int64_t> ParseFixedOffset(const std::string& name) {
  if (name == "UTC" || name == "GMT" || name == "UT" || name == "Z") return 0;
  static const std::regex kSyntax(R"((?:UTC|GMT|UT)?([+-])(\d|\d\d(?=:|\d\d|$))(?:(:?)([0-5]\d)(?:\3([0-5]\d))?)?)");
  std::smatch match;
  if (!std::regex_match(name, match, kSyntax) || (match.length(2) == 1 && match[4].matched)) return std::nullopt;
  const auto get_number = [&](int group) { return match[group].matched ? std::stoi(match[group]) : 0; };
  const int64_t offset =
      get_number(2) * kMillisPerHour + get_number(4) * kMillisPerMinute + get_number(5) * kMillisPerSecond;
  if (offset > kMaxOffsetMillis) return std::nullopt;
  return match[1] == "-" ? -offset : offset;
}

// Excludes paths, and the files of the zone directory that are not zones in Java.
bool IsRegionName(const std::string& name) {
  static const std::regex kSyntax(R"((?!(Factory|EST|MST|HST|ROC)$)[A-Z][\w+-]*(/[\w+-]+)*)");
  return std::regex_match(name, kSyntax);
}

}  // namespace

std::optional<TimeZone> TimeZone::Find(const std::string& name) {
  constexpr size_t kMaxNameSize = 64;
  if (name.size() > kMaxNameSize) return std::nullopt;
  TimeZone result;
  result.name_ = name;
  result.fixed_offset_millis_ = ParseFixedOffset(name);
  if (result.fixed_offset_millis_) return result;
  if (!IsRegionName(name) || !absl::LoadTimeZone(name, &result.zone_)) return std::nullopt;

  absl::TimeZone::CivilTransition transition;
  if (!result.zone_.NextTransition(absl::InfinitePast(), &transition)) {
    result.fixed_offset_millis_ = result.zone_.At(absl::UnixEpoch()).offset * kMillisPerSecond;
  }
  // java.util.TimeZone.useDaylightTime is true for a zone whose transitions recur without end.
  const absl::Time far_future = absl::FromCivil(absl::CivilYear(2100), absl::UTCTimeZone());
  result.uses_daylight_time_ = result.zone_.NextTransition(far_future, &transition);
  return result;
}

TimeZone TimeZone::Load(const std::string& name) {
  // Flink requires a name that java.util.TimeZone and java.time.ZoneId both read as the same zone.
  static const std::regex kAcceptedOffset(R"(UTC|GMT|GMT[+-]\d\d:\d\d(:\d\d)?|GMT[+-]0)");
  const std::optional<TimeZone> zone = Find(name);
  if (!zone || (ParseFixedOffset(name) && !std::regex_match(name, kAcceptedOffset))) {
    throw PlanError("invalid time zone '{}': expected 'UTC', an id such as 'America/Los_Angeles', or 'GMT+03:00'",
                    name);
  }
  return *zone;
}

int64_t TimeZone::ToLocalTime(int64_t instant) const {
  if (IsInfinite(instant)) return instant;
  if (fixed_offset_millis_) return AddSaturating(instant, *fixed_offset_millis_);
  const absl::Time time = absl::FromUnixSeconds(FloorDivide(instant, kMillisPerSecond));
  return AddSaturating(instant, zone_.At(time).offset * kMillisPerSecond);
}

int64_t TimeZone::ToLegacyLocalTime(int64_t instant) const {
  if (instant >= ToEpochDays(1900, 1, 1) * kMillisPerDay || IsInfinite(instant)) return ToLocalTime(instant);
  const auto get_future_offset = [&](int month) {
    const int64_t sample = ToEpochDays(2100, month, 1) * kMillisPerDay;
    return ToLocalTime(sample) - sample;
  };
  return AddSaturating(instant, std::min(get_future_offset(1), get_future_offset(7)));
}

int64_t TimeZone::ToInstant(int64_t local_time) const {
  if (IsInfinite(local_time)) return local_time;
  if (fixed_offset_millis_) return AddSaturating(local_time, -*fixed_offset_millis_);
  const int64_t local_seconds = FloorDivide(local_time, kMillisPerSecond);
  const int64_t seconds = absl::ToUnixSeconds(zone_.At(absl::CivilSecond() + local_seconds).pre);
  return AddSaturating(local_time, (seconds - local_seconds) * kMillisPerSecond);
}

int64_t TimeZone::ToLastInstant(int64_t local_time) const {
  const int64_t instant = ToInstant(local_time);
  if (fixed_offset_millis_ || IsInfinite(instant)) return instant;
  const absl::TimeZone::TimeInfo info = zone_.At(absl::CivilSecond() + FloorDivide(local_time, kMillisPerSecond));
  return AddSaturating(instant, std::max<int64_t>(absl::ToInt64Milliseconds(info.post - info.pre), 0));
}

int64_t TimeZone::ToTimerInstant(int64_t local_time) const {
  const int64_t instant = ToInstant(local_time);
  if (!uses_daylight_time_ || IsInfinite(instant)) return instant;
  const int64_t next_hour_distance = ToInstant(AddSaturating(local_time, kMillisPerHour)) - instant;
  if (next_hour_distance == 0) return instant - instant % kMillisPerHour;
  return next_hour_distance > kMillisPerHour ? instant + kMillisPerHour : instant;
}

}  // namespace lockstep
