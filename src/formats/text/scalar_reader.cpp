#include "formats/text/scalar_reader.h"

#include "formats/text/scalar_text.h"
#include "types/calendar.h"
#include "types/number_text.h"

namespace lockstep {

ScalarReader::ScalarReader(const DataType& type, bool uses_iso_8601) {
  if (type.IsInteger()) {
    kind_ = ScalarKind::kInteger;
    max_integer_ = GetMaxInteger(type.kind);
    while (kUint64PowersOfTen[safe_digit_count_ + 1] <= max_integer_) ++safe_digit_count_;
  } else if (type.kind == TypeKind::kDecimal && type.scale <= 18) {
    kind_ = ScalarKind::kDecimal;
    is_wide_ = GetStorage(type) == Storage::kInt128;
    scale_ = type.scale;
    safe_digit_count_ = type.precision - type.scale;
  } else if (type.IsTimestamp()) {
    kind_ = ScalarKind::kTimestamp;
    syntax_ = {uses_iso_8601, type.kind == TypeKind::kTimestampLtz};
    // ParseDate loads 16 bytes.
    date_ = *ParseDate(uses_iso_8601 ? "1970-01-01T00:00" : "1970-01-01 00:00", syntax_);
  } else if (type.kind == TypeKind::kDate) {
    kind_ = ScalarKind::kDate;
  } else if (type.IsFloatingPoint()) {
    kind_ = ScalarKind::kDouble;
    is_float_ = type.kind == TypeKind::kFloat;
  } else if (type.kind == TypeKind::kBoolean) {
    kind_ = ScalarKind::kBoolean;
  } else if (type.kind == TypeKind::kString) {
    kind_ = ScalarKind::kString;
  }
}

double ScalarReader::ConvertLongDouble(const char* begin, const char* end) { return *ParseDouble({begin, end}); }

std::optional<int64_t> ScalarReader::ParseUsualDate(const char* text) {
  constexpr uint64_t kDigitPositions = 0b11'0'11'0'1111;
  constexpr int kFirstYear = 1600;
  if ((ByteBlock<16>(text).FindDigits() & kDigitPositions) != kDigitPositions || text[4] != '-' || text[7] != '-')
    return std::nullopt;
  const auto read_pair = [&](int index) { return (text[index] - '0') * 10 + (text[index + 1] - '0'); };
  const int year = read_pair(0) * 100 + read_pair(2);
  const std::chrono::year_month_day date = std::chrono::year(year) / read_pair(5) / read_pair(8);
  if (year < kFirstYear || !date.ok()) return std::nullopt;
  return ToEpochDays(date);
}

std::optional<ScalarReader::CachedDate> ScalarReader::ParseDate(const char* text, TimestampSyntax syntax) {
  const std::optional<int64_t> days = ParseUsualDate(text);
  if (!days || text[kDateSize - 1] != (syntax.is_iso_8601 ? 'T' : ' ')) return std::nullopt;
  return CachedDate{LoadUnaligned<uint64_t>(text), LoadUnaligned<uint32_t>(text + 7), *days * kMillisPerDay};
}

}  // namespace lockstep
