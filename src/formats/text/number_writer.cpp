#include "formats/text/number_writer.h"

#include <algorithm>
#include <cmath>

#include "types/decimal.h"
#include "types/number_text.h"

namespace lockstep {
namespace {

template <typename Append>
char* WriteAppended(char* output, const Append& append) {
  thread_local std::string text;
  text.clear();
  append(text);
  return std::ranges::copy(text, output).out;
}

// Returns nullptr if the text needs an exponent. `scale` is at most 6, so the value is not below 1e-6.
char* WriteSmallDecimal(int64_t value, int scale, bool is_plain, char* output) {
  constexpr uint64_t kUnit = 1'000'000;
  static constexpr uint64_t kFactors[] = {1'000'000, 100'000, 10'000, 1000, 100, 10, 1};
  const uint64_t millionths = std::abs(value) * kFactors[scale];
  const uint64_t whole = millionths / kUnit;
  const uint64_t fraction_digits = SplitEightDigits(millionths % kUnit * 100);
  const int fraction_size = is_plain ? scale : 8 - std::countl_zero(fraction_digits) / 8;
  if (!is_plain && fraction_size == 0 && whole != 0 && whole % 10 == 0) return nullptr;
  *output = '-';
  output = WriteUnsigned(whole, output + (value < 0));
  *output = '.';
  WriteLastDigits(fraction_digits, 8, output + 1);
  return output + fraction_size + (fraction_size != 0);
}

// Returns nullptr unless `value` needs no exponent and at most 8 fractional digits. Such text has at most 15 digits,
// and no two of those read as one double, so it is the shortest.
char* WriteShortDouble(double value, char* output) {
  constexpr int64_t kUnit = 100'000'000;
  const double magnitude = std::abs(value);
  if (!(magnitude >= 1e-3 && magnitude < 1e7)) return nullptr;
  const double rounded = std::nearbyint(magnitude * kUnit);
  if (rounded / kUnit != magnitude) return nullptr;
  const auto unit_count = static_cast<int64_t>(rounded);
  const uint64_t fraction_digits = SplitEightDigits(unit_count % kUnit);
  *output = '-';
  output = WriteUnsigned(unit_count / kUnit, output + (value < 0));
  *output = '.';
  return WriteLastDigits(fraction_digits, 8, output + 1) - std::countl_zero(fraction_digits | 1) / 8;
}

}  // namespace

char* WriteDecimal(Int128 value, int scale, bool is_plain, char* output) {
  constexpr int64_t kSmallLimit = 10'000'000'000'000;
  if (scale <= 6 && value > -kSmallLimit && value < kSmallLimit) {
    if (char* end = WriteSmallDecimal(static_cast<int64_t>(value), scale, is_plain, output)) return end;
  }
  return WriteAppended(output, [&](std::string& text) {
    is_plain ? AppendPlainDecimal(value, scale, text) : AppendStrippedDecimal(value, scale, text);
  });
}

char* WriteFloatingPoint(double value, bool is_float, char* output) {
  if (char* end = is_float ? nullptr : WriteShortDouble(value, output)) return end;
  return WriteAppended(output, [&](std::string& text) {
    is_float ? AppendFloat(static_cast<float>(value), text) : AppendDouble(value, text);
  });
}

}  // namespace lockstep
