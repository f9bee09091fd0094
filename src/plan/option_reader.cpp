#include "plan/option_reader.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <limits>

#include "common/nearest_name.h"
#include "types/calendar.h"

namespace lockstep {
namespace {

struct DurationUnit {
  int64_t nanos;
  std::array<std::string_view, 5> labels;
};

constexpr std::array<DurationUnit, 7> kDurationUnits = {{
    {kNanosPerMilli, {"ms", "milli", "millis", "millisecond", "milliseconds"}},
    {1, {"ns", "nano", "nanos", "nanosecond", "nanoseconds"}},
    {1000, {"µs", "micro", "micros", "microsecond", "microseconds"}},
    {kNanosPerMilli * kMillisPerSecond, {"s", "sec", "secs", "second", "seconds"}},
    {kNanosPerMilli * kMillisPerMinute, {"m", "min", "minute", "minutes"}},
    {kNanosPerMilli * kMillisPerHour, {"h", "hour", "hours"}},
    {kNanosPerMilli * kMillisPerDay, {"d", "day", "days"}},
}};

}  // namespace

std::optional<int64_t> ParseDurationMs(std::string_view text) {
  const absl::string_view trimmed = absl::StripAsciiWhitespace({text.data(), text.size()});
  const size_t digit_count = std::min(trimmed.find_first_not_of("0123456789"), trimmed.size());
  int64_t count = 0;
  if (!absl::SimpleAtoi(trimmed.substr(0, digit_count), &count)) return std::nullopt;
  const std::string label = absl::AsciiStrToLower(absl::StripAsciiWhitespace(trimmed.substr(digit_count)));
  if (label.empty()) return count;
  for (const DurationUnit& unit : kDurationUnits) {
    if (std::ranges::find(unit.labels, label) == unit.labels.end()) continue;
    const Int128 millis = Int128{count} * unit.nanos / kNanosPerMilli;
    if (millis <= std::numeric_limits<int64_t>::max()) return static_cast<int64_t>(millis);
  }
  return std::nullopt;
}

std::optional<std::string> OptionReader::FindString(const std::string& key) {
  known_keys_.insert(key);
  const auto option = table_.options.find(key);
  if (option == table_.options.end()) return std::nullopt;
  return option->second.value;
}

std::string OptionReader::GetRequiredString(const std::string& key) {
  if (std::optional<std::string> value = FindString(key)) return *value;
  for (const auto& [given_key, option] : table_.options) {
    const std::string suggestion = known_keys_.contains(given_key) ? "" : SuggestNearestName(given_key, {key});
    if (!suggestion.empty()) {
      throw PlanError(option.location, "table '{}' requires the option '{}', and has '{}'{}", table_.name, key,
                      given_key, suggestion);
    }
  }
  throw PlanError(table_.location, "table '{}' requires the option '{}'", table_.name, key);
}

bool OptionReader::GetBool(const std::string& key, bool default_value) {
  return FindString(key) ? GetChoice(key, {"true", "false"}) == "true" : default_value;
}

int64_t OptionReader::GetInteger(const std::string& key, int64_t default_value) {
  const std::optional<std::string> text = FindString(key);
  int64_t value = default_value;
  if (text && !absl::SimpleAtoi(*text, &value)) RefuseOption(key, "expected an integer");
  return value;
}

int64_t OptionReader::GetDurationMs(const std::string& key, int64_t default_value) {
  const std::optional<std::string> text = FindString(key);
  const std::optional<int64_t> value = text ? ParseDurationMs(*text) : default_value;
  if (!value) RefuseOption(key, "expected a duration such as '500 ms', '5 s' or '1 min'");
  return *value;
}

std::string OptionReader::GetChoice(const std::string& key, const std::vector<std::string>& choices) {
  const std::string text = FindString(key).value_or(choices.front());
  for (const std::string& choice : choices) {
    if (absl::EqualsIgnoreCase(choice, text)) return choice;
  }
  RefuseOption(key, fmt::format("expected one of '{}'", fmt::join(choices, "', '")));
}

std::map<std::string, std::string> OptionReader::GetPrefixed(const std::string& prefix) {
  std::map<std::string, std::string> values;
  for (const auto& [key, option] : table_.options) {
    if (!key.starts_with(prefix)) continue;
    known_keys_.insert(key);
    values.emplace(key.substr(prefix.size()), option.value);
  }
  return values;
}

// The message omits the value, which may be a secret.
void OptionReader::RefuseOption(const std::string& key, std::string_view reason) const {
  const auto option = table_.options.find(key);
  throw PlanError(option == table_.options.end() ? table_.location : option->second.location,
                  "option '{}' of table '{}': {}", key, table_.name, reason);
}

void OptionReader::RefuseUnknownOptions() const {
  for (const auto& [key, option] : table_.options) {
    if (known_keys_.contains(key)) continue;
    throw PlanError(option.location, "table '{}' has the unsupported option '{}'{}", table_.name, key,
                    SuggestNearestName(key, {known_keys_.begin(), known_keys_.end()}));
  }
}

std::string FormatDuration(int64_t millis) {
  if (millis % kMillisPerSecond != 0) return fmt::format("{} ms", millis);
  if (millis % kMillisPerMinute != 0) return fmt::format("{} s", millis / kMillisPerSecond);
  if (millis % kMillisPerHour != 0) return fmt::format("{} min", millis / kMillisPerMinute);
  return fmt::format("{} h", millis / kMillisPerHour);
}

}  // namespace lockstep
