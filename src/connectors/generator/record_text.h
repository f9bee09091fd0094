#pragma once

#include <cstdint>
#include <cstring>

#include "formats/text/number_writer.h"
#include "formats/text/time_text.h"
#include "types/calendar.h"

// The random draws and the JSON text of generated records. Each writer returns the end of its text.
namespace lockstep {

inline uint64_t MixBits(uint64_t value) {
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

inline uint64_t DrawBits(uint64_t& random_state) { return MixBits(random_state += 0x9e3779b97f4a7c15); }
inline double DrawUniform(uint64_t& random_state) {
  return static_cast<double>(DrawBits(random_state) >> 11) * 0x1p-53;
}

// 90% of the events arrive within 200 ms, 9.9% within 3 s, and 0.1% after 4 to 30 s.
inline int64_t DrawDelayMs(uint64_t& random_state) {
  const double quantile = DrawUniform(random_state);
  const double fraction = DrawUniform(random_state);
  if (quantile < 0.9) return static_cast<int64_t>(fraction * 200);
  if (quantile < 0.999) return static_cast<int64_t>(200 + fraction * 2800);
  return static_cast<int64_t>(4000 + fraction * 26000);
}

template <size_t Size>
char* WriteLiteral(const char (&text)[Size], char* output) {
  std::memcpy(output, text, Size - 1);
  return output + Size - 1;
}

// Writes the last `count` hexadecimal digits of `value`, at most 8.
inline char* WriteHex(uint64_t value, int count, char* output) {
  uint64_t nibbles = value & 0xffffffff;
  nibbles = (nibbles | nibbles << 16) & 0x0000ffff0000ffff;
  nibbles = (nibbles | nibbles << 8) & 0x00ff00ff00ff00ff;
  nibbles = (nibbles | nibbles << 4) & 0x0f0f0f0f0f0f0f0f;
  const uint64_t is_letter = (nibbles + 0x0606060606060606) >> 4 & 0x0101010101010101;
  const uint64_t text =
      __builtin_bswap64(nibbles + 0x3030303030303030 + is_letter * ('a' - '0' - 10)) >> (64 - 8 * count);
  std::memcpy(output, &text, sizeof(text));
  return output + count;
}

inline char* WriteUuid(uint64_t high, uint64_t low, char* output) {
  output = WriteHex(high >> 16, 4, WriteLiteral("-", WriteHex(high >> 32, 8, output)));
  output = WriteHex(low >> 48, 4, WriteLiteral("-", WriteHex(high, 4, WriteLiteral("-", output))));
  return WriteHex(low, 8, WriteHex(low >> 32, 4, WriteLiteral("-", output)));
}

// Writes the field event_time and the closing brace.
inline char* FinishRecord(int64_t event_ms, TimestampWriter& timestamp_writer, char* output) {
  const int64_t millis = FloorModulo(event_ms, kMillisPerSecond);
  output = timestamp_writer.Write({event_ms - millis}, WriteLiteral(R"(,"event_time":")", output));
  output = WriteLastDigits(SplitEightDigits(millis), 3, WriteLiteral(".", output));
  return WriteLiteral(R"("})", output);
}

}  // namespace lockstep
