#pragma once

#include <cstdint>

#include "common/simd.h"
#include "formats/record_tile.h"
#include "formats/string_store.h"
#include "formats/text/digit_run.h"
#include "formats/text/time_text.h"
#include "types/column.h"

namespace lockstep {

enum class ScalarKind : uint8_t { kInteger, kDouble, kDecimal, kBoolean, kDate, kTimestamp, kString, kOther };

// Calls `function.template operator()<kind>()`.
template <typename Function>
LOCKSTEP_INLINE inline decltype(auto) VisitScalarKind(ScalarKind kind, const Function& function) {
  switch (kind) {
    case ScalarKind::kInteger:
      return function.template operator()<ScalarKind::kInteger>();
    case ScalarKind::kDouble:
      return function.template operator()<ScalarKind::kDouble>();
    case ScalarKind::kDecimal:
      return function.template operator()<ScalarKind::kDecimal>();
    case ScalarKind::kBoolean:
      return function.template operator()<ScalarKind::kBoolean>();
    case ScalarKind::kDate:
      return function.template operator()<ScalarKind::kDate>();
    case ScalarKind::kTimestamp:
      return function.template operator()<ScalarKind::kTimestamp>();
    case ScalarKind::kString:
      return function.template operator()<ScalarKind::kString>();
    case ScalarKind::kOther:
      break;
  }
  return function.template operator()<ScalarKind::kOther>();
}

// Reads the usual spellings of one field, which JSON and CSV share, into a column. Without a column it only validates.
// A loop should work on a copy, whose members then stay in registers.
class ScalarReader {
 public:
  ScalarReader() = default;
  ScalarReader(const DataType& type, bool uses_iso_8601);

  ScalarKind kind() const { return kind_; }
  bool is_wide() const { return is_wide_; }
  Column* column() const { return column_; }

  // `column` may be nullptr. It must not be resized while it is bound.
  void Bind(Column* column) {
    column_ = column;
    elements_ = column == nullptr ? nullptr : column->mutable_data<char>();
  }

  // Makes Read store to an array of the column's element type instead, or only validate if that is nullptr.
  void BindElements(void* elements) { elements_ = elements; }

  // Reads a value of any kind but kString from at most 64 bytes at `text`, and returns its end. Returns nullptr for an
  // unusual or invalid spelling. The caller verifies that the value really ends there.
  template <ScalarKind Kind>
  LOCKSTEP_INLINE const char* Read(const char* text, uint32_t row) {
    if constexpr (Kind == ScalarKind::kInteger) return ReadInteger(text, row);
    if constexpr (Kind == ScalarKind::kDouble || Kind == ScalarKind::kDecimal) return ReadFraction<Kind>(text, row);
    if constexpr (Kind == ScalarKind::kBoolean) return ReadBoolean(text, row);
    if constexpr (Kind == ScalarKind::kDate) return ReadDate(text, row);
    if constexpr (Kind == ScalarKind::kTimestamp) return ReadTimestamp(text, row);
    return nullptr;
  }

  // `text` has Record::kPadding.
  LOCKSTEP_INLINE void StoreString(const char* text, size_t size, uint32_t row) {
    if (elements_ != nullptr) StorePaddedString(text, size, *column_, static_cast<StringRef*>(elements_)[row]);
  }

  // StoreString for each of `rows`.
  void StoreStrings(std::span<const uint32_t> rows, const char* const* texts, const uint32_t* sizes);

  // Read for each cursor of `tile`, several at once. It declines more spellings, and may store anything in their rows.
  // Returns false, without any effect, if it has no code for this kind and processor.
  bool ReadTile(const RecordTile& tile, bool has_quoted_timestamps, RecordTile::Positions& value_ends) const;

 private:
  // lane_parser.inc defines both.
  template <InstructionSet Set>
  class LaneParser;
  template <InstructionSet Set>
  void ReadLanes(const RecordTile& tile, bool has_quoted_timestamps, RecordTile::Positions& value_ends) const;

  static constexpr bool HasLaneParser(ScalarKind kind) {
    return kind <= ScalarKind::kDecimal || kind == ScalarKind::kTimestamp;
  }

  // The text of the last date with the separator after it, as two overlapping words, and its midnight.
  struct CachedDate {
    uint64_t head = 0;
    uint32_t tail = 0;
    int64_t millis = 0;
  };

  static constexpr size_t kDateSize = 11;
  // A FLOAT is rounded from the nearest double. That can be wrong only if the double lies halfway between two floats.
  static constexpr uint64_t kBitsBelowFloat = (uint64_t{1} << 29) - 1;
  static constexpr uint64_t kHalfwayBits = uint64_t{1} << 28;

  template <typename T>
  LOCKSTEP_INLINE void Store(uint32_t row, const T& value) {
    static_cast<T*>(elements_)[row] = value;
  }

  LOCKSTEP_INLINE static bool HasLeadingZero(const char* digits, size_t count) {
    return (count - 1) * (*digits == '0') != 0;
  }

  LOCKSTEP_INLINE const char* ReadInteger(const char* text, uint32_t row) {
    const bool is_negative = *text == '-';
    text += is_negative;
    const size_t count = std::countr_one(ByteBlock<32>(text).FindDigits());
    if (count - 1 >= 19 || HasLeadingZero(text, count)) [[unlikely]]
      return nullptr;
    if (elements_ == nullptr && count <= safe_digit_count_) return text + count;
    uint64_t value = 0;
    if (count <= kMaxDigitRunSize) {
      value = ConvertDigits(text, count);
    } else {
      const uint64_t high = (text[0] - '0') * 100 + (text[1] - '0') * 10 + (text[2] - '0');
      value = high * kUint64PowersOfTen[count - 3] + ConvertDigits(text + 3, count - 3);
    }
    if (value > max_integer_) return nullptr;
    if (elements_ != nullptr) Store(row, is_negative ? -static_cast<int64_t>(value) : static_cast<int64_t>(value));
    return text + count;
  }

  template <ScalarKind Kind>
  LOCKSTEP_INLINE const char* ReadFraction(const char* start, uint32_t row) {
    const bool is_negative = *start == '-';
    const char* text = start + is_negative;
    const uint64_t digits = ByteBlock<32>(text).FindDigits();
    const size_t whole_count = std::countr_one(digits);
    const bool has_point = text[whole_count] == '.';
    const size_t fraction_count = std::countr_one(digits >> (whole_count + has_point));
    const size_t size = whole_count + has_point + fraction_count;
    if (whole_count == 0 || HasLeadingZero(text, whole_count) || fraction_count < has_point || size >= 32 ||
        (text[size] | 0x20) == 'e') {
      return nullptr;
    }
    const bool needs_rounding = fraction_count > scale_;
    // An overflow is audited even if no query reads the value.
    if (Kind == ScalarKind::kDecimal && whole_count + needs_rounding > safe_digit_count_) return nullptr;
    if (elements_ == nullptr) return text + size;
    const bool is_short = whole_count + fraction_count < kMaxDigitRunSize;
    if constexpr (Kind == ScalarKind::kDouble) {
      // Both operands are exact, so the quotient is correctly rounded.
      double value =
          is_short
              ? static_cast<double>(static_cast<int64_t>(ConvertDigitsAroundPoint(text, whole_count, fraction_count))) /
                    static_cast<double>(static_cast<int64_t>(kUint64PowersOfTen[fraction_count]))
              : ConvertLongDouble(text, text + size);
      if (is_float_) {
        if ((std::bit_cast<uint64_t>(value) & kBitsBelowFloat) == kHalfwayBits) return nullptr;
        value = static_cast<float>(value);
      }
      Store(row, std::bit_cast<double>(std::bit_cast<uint64_t>(value) | uint64_t{is_negative} << 63));
    } else {
      if (!is_short) return nullptr;
      uint64_t magnitude = ConvertDigitsAroundPoint(text, whole_count, fraction_count);
      if (needs_rounding) [[unlikely]] {
        const uint64_t divisor = kUint64PowersOfTen[fraction_count - scale_];
        magnitude = (magnitude + divisor / 2) / divisor;
      }
      const auto value = static_cast<int64_t>(is_negative ? -magnitude : magnitude);
      const auto factor = static_cast<int64_t>(needs_rounding ? 1 : kUint64PowersOfTen[scale_ - fraction_count]);
      is_wide_ ? Store(row, Int128{value} * factor) : Store(row, value * factor);
    }
    return text + size;
  }

  LOCKSTEP_INLINE const char* ReadBoolean(const char* text, uint32_t row) {
    const uint64_t word = LoadUnaligned<uint64_t>(text);
    const bool is_true = static_cast<uint32_t>(word) == LoadUnaligned<uint32_t>("true");
    const bool is_false = word << 24 == LoadUnaligned<uint64_t>("\0\0\0false");
    if (is_true == is_false) return nullptr;
    if (elements_ != nullptr) Store(row, uint8_t{is_true});
    return text + 5 - is_true;
  }

  LOCKSTEP_INLINE const char* ReadDate(const char* text, uint32_t row) {
    const std::optional<int64_t> epoch_days = ParseUsualDate(text);
    if (!epoch_days) return nullptr;
    if (elements_ != nullptr) Store(row, *epoch_days);
    return text + kDateSize - 1;
  }

  LOCKSTEP_INLINE const char* ReadTimestamp(const char* text, uint32_t row) {
    if (LoadUnaligned<uint64_t>(text) != date_.head || LoadUnaligned<uint32_t>(text + 7) != date_.tail) [[unlikely]] {
      const std::optional<CachedDate> date = ParseDate(text, syntax_);
      if (!date) return nullptr;
      date_ = *date;
    }
    // Adding 0x7f minus a byte's greatest valid value sets its top bit if it is invalid.
    constexpr uint64_t kTopBits = 0x8080808080808080;
    const uint64_t time = LoadUnaligned<uint64_t>(text + kDateSize) ^ LoadUnaligned<uint64_t>("00:00:00");
    const uint64_t pairs = time * 10 + (time >> 8);
    if ((((time + 0x767a7f767a7f767d) | time) & kTopBits) != 0 || (pairs & 0xff) > 23) return nullptr;
    const uint64_t seconds = (pairs & 0xff) * 3600 + (pairs >> 24 & 0xff) * 60 + (pairs >> 48 & 0xff);
    Timestamp value{date_.millis + static_cast<int64_t>(seconds) * 1000};

    text += kDateSize + 8;
    if (*text == '.') {
      const size_t count = std::countr_one(ByteBlock<16>(++text).FindDigits());
      if (count <= 3) {
        const uint32_t digits = LoadUnaligned<uint32_t>(text) & 0x0f0f0f & ((1U << count * 8) - 1);
        value.millis += (digits & 0xff) * 100 + (digits >> 8 & 0xff) * 10 + (digits >> 16);
      } else {
        if (count > 9) return nullptr;
        const uint64_t nanos = ConvertDigits(text, count) * kUint64PowersOfTen[9 - count];
        value = {value.millis + static_cast<int64_t>(nanos / 1'000'000), static_cast<int64_t>(nanos % 1'000'000)};
      }
      text += count;
    }
    if (syntax_.has_zone && *text++ != 'Z') return nullptr;
    if (elements_ != nullptr) Store(row, value);
    return text;
  }

  static double ConvertLongDouble(const char* begin, const char* end);
  // Accepts the valid dates from 1600 to 9999, on which the calendars of all formats agree.
  static std::optional<int64_t> ParseUsualDate(const char* text);
  static std::optional<CachedDate> ParseDate(const char* text, TimestampSyntax syntax);

  Column* column_ = nullptr;
  void* elements_ = nullptr;
  ScalarKind kind_ = ScalarKind::kOther;
  bool is_wide_ = false;
  bool is_float_ = false;
  TimestampSyntax syntax_;
  uint32_t scale_ = 0;
  uint32_t safe_digit_count_ = 0;  // So many digits before the point cannot overflow.
  uint64_t max_integer_ = 0;
  CachedDate date_;
};

template <>
void ScalarReader::ReadLanes<InstructionSet::kAvx2>(const RecordTile& tile, bool has_quoted_timestamps,
                                                    RecordTile::Positions& value_ends) const;
template <>
void ScalarReader::ReadLanes<InstructionSet::kAvx512>(const RecordTile& tile, bool has_quoted_timestamps,
                                                      RecordTile::Positions& value_ends) const;

}  // namespace lockstep
