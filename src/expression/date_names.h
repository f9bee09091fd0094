#pragma once

#include <array>
#include <string_view>

// The names in date patterns, as in Java's locale en-US.
namespace lockstep {

inline constexpr std::array<std::string_view, 12> kMonthNames = {"January",   "February", "March",    "April",
                                                                 "May",       "June",     "July",     "August",
                                                                 "September", "October",  "November", "December"};
inline constexpr std::array<std::string_view, 7> kDayNames = {"Monday", "Tuesday",  "Wednesday", "Thursday",
                                                              "Friday", "Saturday", "Sunday"};
inline constexpr std::array<std::string_view, 2> kHalfDayNames = {"AM", "PM"};

// Repetitions of a pattern letter.
inline constexpr size_t kShortNameCount = 3;
inline constexpr size_t kFullNameCount = 4;
inline constexpr size_t kNarrowNameCount = 5;

constexpr std::string_view AbbreviateName(std::string_view name, size_t letter_count) {
  return letter_count == kFullNameCount ? name : name.substr(0, letter_count == kNarrowNameCount ? 1 : 3);
}

}  // namespace lockstep
