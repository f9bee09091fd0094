#pragma once

#include <cstdint>
#include <string>

#include "types/value.h"

// Prints dates and times as java.time does.
namespace lockstep {

// LocalDate.toString: yyyy-MM-dd. A year below 0 or above 9999 has a sign.
void AppendDate(int64_t epoch_days, std::string& output);

// HH:mm:ss. Requires 0 <= millis_of_day < kMillisPerDay.
void AppendTimeOfDay(int64_t millis_of_day, std::string& output);

// The fraction of a second without trailing zeros, but with at least `min_digit_count` digits, after a point. Appends
// nothing if no digit remains.
void AppendSecondFraction(int64_t nanos_of_second, int min_digit_count, std::string& output);

int64_t GetNanosOfSecond(Timestamp timestamp);

// The date, `separator`, the time of day and the fraction.
void AppendTimestamp(Timestamp timestamp, char separator, int min_fraction_digit_count, std::string& output);

}  // namespace lockstep
