#include "formats/text/number_writer.h"

#include <algorithm>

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
  return WriteAppended(output, [&](std::string& text) {
    is_float ? AppendFloat(static_cast<float>(value), text) : AppendDouble(value, text);
  });
}

}  // namespace lockstep
