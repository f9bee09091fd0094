// The members of ScalarReader that read one field of a whole tile.
#include "formats/text/lane_reader.h"
#include "formats/text/scalar_reader.h"

namespace lockstep {

#if defined(__x86_64__)
using lanes::Broadcast;
using lanes::IsAtMost;
using lanes::IsEqual;
using lanes::kLaneCount;
using lanes::Lanes;
using lanes::Text;

// Each Parse function accepts a subset of what its counterpart for one value does, with the same result.
class ScalarReader::LaneParser {
 public:
  LaneParser(const ScalarReader& reader, bool is_quoted) : reader_(reader), is_quoted_(is_quoted) {}

  template <ScalarKind Kind>
  LOCKSTEP_AVX512 void ReadTile(const RecordTile& tile, RecordTile::Positions& value_ends) const {
    const size_t size = tile.size();
    alignas(64) int64_t values[RecordTile::kCapacity];
    alignas(64) int64_t nanos[RecordTile::kCapacity];
    const char* last_positions[kLaneCount];
    for (size_t first = 0; first < size; first += kLaneCount) {
      const char* const* positions = &tile.positions()[first];
      if (size - first < kLaneCount) {
        const Lanes filler = Broadcast(reinterpret_cast<uint64_t>(*positions));
        _mm512_storeu_si512(last_positions, _mm512_mask_loadu_epi64(filler, MakeLowMask(size - first), positions));
        positions = last_positions;
      }
      const Result result = Parse<Kind>(Text::Load(positions));
      _mm512_store_si512(&value_ends[first],
                         _mm512_maskz_add_epi64(result.is_valid, _mm512_loadu_si512(positions), result.sizes));
      _mm512_store_si512(&values[first], result.values);
      if constexpr (Kind == ScalarKind::kTimestamp) _mm512_store_si512(&nanos[first], result.nanos);
    }
    if (reader_.elements_ == nullptr) return;
    if constexpr (Kind == ScalarKind::kTimestamp) {
      StoreElements(tile.rows(), static_cast<Timestamp*>(reader_.elements_),
                    [&](size_t index) { return Timestamp{values[index], nanos[index]}; });
    } else if (reader_.is_wide_) {
      StoreElements(tile.rows(), static_cast<Int128*>(reader_.elements_), [&](size_t index) { return values[index]; });
    } else {
      using Element = std::conditional_t<Kind == ScalarKind::kDouble, double, int64_t>;
      StoreElements(tile.rows(), static_cast<Element*>(reader_.elements_),
                    [&](size_t index) { return std::bit_cast<Element>(values[index]); });
    }
  }

 private:
  struct Result {
    __mmask8 is_valid;
    Lanes sizes;
    Lanes values;
    Lanes nanos;
  };

  template <ScalarKind Kind>
  LOCKSTEP_LANES Result Parse(const Text& signed_text) const {
    if constexpr (Kind == ScalarKind::kTimestamp) return ParseTimestamp(signed_text);
    const __mmask8 is_negative = signed_text.StartsWith('-');
    const Lanes sign_sizes = lanes::AddOne(Lanes{}, is_negative);
    const Text text = signed_text.Skip(sign_sizes);
    const Lanes digits = text.FindDigits<Kind == ScalarKind::kInteger ? 3 : 2>();
    const Lanes whole_counts = lanes::CountTrailingOnes(digits);
    Result result = Kind == ScalarKind::kInteger ? ParseInteger(text, whole_counts)
                                                 : ParseFraction<Kind>(text, digits, whole_counts);
    result.is_valid &= ~IsEqual(whole_counts, 0) & (IsEqual(whole_counts, 1) | ~text.StartsWith('0'));
    result.sizes += sign_sizes;
    result.values =
        Kind == ScalarKind::kDouble ? result.values | sign_sizes << 63 : lanes::Negate(result.values, is_negative);
    return result;
  }

  LOCKSTEP_LANES Result ParseInteger(const Text& text, Lanes counts) const {
    const Lanes values = IsAtMost(counts, 16) == 0xff ? text.Convert<2>(counts) : text.Convert<3>(counts);
    return {_kand_mask8(IsAtMost(counts, 19), IsAtMost(values, reader_.max_integer_)), counts, values};
  }

  template <ScalarKind Kind>
  LOCKSTEP_LANES Result ParseFraction(const Text& text, Lanes digits, Lanes whole_counts) const {
    const __mmask8 has_point = IsEqual(text.GetByte(whole_counts), '.');
    const Lanes fraction_starts = lanes::AddOne(whole_counts, has_point);
    const Lanes fraction_counts = lanes::CountTrailingOnes(_mm512_srlv_epi64(digits, fraction_starts));
    Result result{.sizes = fraction_starts + fraction_counts};
    result.is_valid = IsAtMost(result.sizes, 15) & ~(has_point & IsEqual(fraction_counts, 0)) &
                      ~IsEqual(text.GetByte(result.sizes) | 0x20, 'e');
    const Lanes unscaled = text.Erase(whole_counts).Convert<2>(whole_counts + fraction_counts);
    if constexpr (Kind == ScalarKind::kDouble) {
      // Both operands are exact, so the quotient is correctly rounded.
      result.values = _mm512_castpd_si512(_mm512_cvtepi64_pd(unscaled) /
                                          _mm512_cvtepi64_pd(lanes::GetPowersOfTen(fraction_counts)));
      if (reader_.is_float_) {
        result.is_valid &= ~IsEqual(result.values & Broadcast(kBitsBelowFloat), kHalfwayBits);
        result.values = _mm512_castpd_si512(_mm512_cvtps_pd(_mm512_cvtpd_ps(_mm512_castsi512_pd(result.values))));
      }
    } else {
      const Lanes exponents = Broadcast(reader_.scale_) - fraction_counts;
      result.is_valid &=
          IsAtMost(exponents, 15) & IsAtMost(whole_counts, std::min(reader_.safe_digit_count_, 18 - reader_.scale_));
      result.values = _mm512_mullo_epi64(unscaled, lanes::GetPowersOfTen(exponents));
    }
    return result;
  }

  // Accepts the cached date, and up to 6 fractional digits.
  LOCKSTEP_LANES Result ParseTimestamp(const Text& quoted_text) const {
    const Text text = quoted_text.Skip(Broadcast(is_quoted_));
    const Text after_year = text.Skip(Broadcast(kDateSize - 8));
    const Lanes time = after_year.words[1] ^ Broadcast(LoadUnaligned<uint64_t>("00:00:00"));
    const Lanes hours = lanes::ConvertDigits(time, Broadcast(2));
    Result result{.is_valid = static_cast<__mmask8>(IsEqual(text.words[0], reader_.date_.head) &
                                                    IsEqual(text.words[1] & 0xffffff, reader_.date_.tail >> 8) &
                                                    IsEqual(_mm512_subs_epu8(time, Broadcast(0x0905000905000902)), 0) &
                                                    IsAtMost(hours, 23))};
    const Lanes seconds = hours * 3600 + lanes::ConvertDigits(time >> 24, Broadcast(2)) * 60 +
                          lanes::ConvertDigits(time >> 48, Broadcast(2));

    const Text suffix{{after_year.words[2], after_year.words[3]}};
    const __mmask8 has_point = suffix.StartsWith('.');
    const Lanes counts = _mm512_maskz_mov_epi64(has_point, lanes::CountTrailingOnes(suffix.FindDigits<1>() >> 1));
    const Lanes fraction = suffix.words[0] >> 8 & ~_mm512_sllv_epi64(~Lanes{}, counts << 3);
    result.values = Broadcast(reader_.date_.millis) + seconds * 1000 + lanes::ConvertDigits(fraction, Broadcast(3));
    result.nanos = lanes::ConvertDigits(fraction >> 24, Broadcast(3)) * 1000;
    result.is_valid &= IsAtMost(counts, 6);

    Lanes suffix_sizes = lanes::AddOne(counts, has_point);
    if (reader_.syntax_.has_zone) {
      result.is_valid &= IsEqual(suffix.GetByte(suffix_sizes), 'Z');
      suffix_sizes += 1;
    }
    if (is_quoted_) result.is_valid &= quoted_text.StartsWith('"') & IsEqual(suffix.GetByte(suffix_sizes), '"');
    result.sizes = suffix_sizes + Broadcast(kDateSize + 8 + (is_quoted_ ? 2 : 0));
    return result;
  }

  const ScalarReader reader_;
  const bool is_quoted_;
};
#endif

bool ScalarReader::ReadTile([[maybe_unused]] const RecordTile& tile, [[maybe_unused]] bool has_quoted_timestamps,
                            [[maybe_unused]] RecordTile::Positions& value_ends) const {
#if defined(__x86_64__)
  constexpr size_t kMinSize = 4;
  if (GetInstructionSet() != InstructionSet::kAvx512 || tile.size() < kMinSize) return false;
  return VisitScalarKind(kind_, [&]<ScalarKind Kind>() {
    constexpr bool kHasParser = Kind != ScalarKind::kBoolean && Kind != ScalarKind::kDate &&
                                Kind != ScalarKind::kString && Kind != ScalarKind::kOther;
    if constexpr (kHasParser) LaneParser(*this, has_quoted_timestamps).ReadTile<Kind>(tile, value_ends);
    return kHasParser;
  });
#else
  return false;
#endif
}

void ScalarReader::StoreStrings(std::span<const uint32_t> rows, const char* const* texts, const uint32_t* sizes) {
  if (elements_ == nullptr) return;
  RunVectorized([=, column = column_, elements = static_cast<StringRef*>(elements_)]() LOCKSTEP_INLINE {
    size_t byte_size = 0;
    for (size_t index = 0; index < rows.size(); ++index)
      byte_size += sizes[index] > StringRef::kInlineCapacity ? sizes[index] : 0;
    if (byte_size == 0) {
      for (size_t index = 0; index < rows.size(); ++index)
        elements[rows[index]] =
            StringRef::FromPaddedText({texts[index], std::min<size_t>(sizes[index], StringRef::kInlineCapacity)});
      return;
    }
    char* copy = column->AllocateString(byte_size);
    for (size_t index = 0; index < rows.size(); ++index) {
      // Lengths are unpredictable, so short strings are copied too, and then overwritten.
      const size_t size = sizes[index];
      const bool is_inline = size <= StringRef::kInlineCapacity;
      const StringRef prefix = StringRef::FromPaddedText({texts[index], std::min(size, StringRef::kInlineCapacity)});
      CopyPaddedString(texts[index], size, copy);
      const uint64_t words[] = {prefix.head() >> 32 << 32 | size,
                                is_inline ? prefix.tail() : reinterpret_cast<uint64_t>(copy)};
      elements[rows[index]] = std::bit_cast<StringRef>(words);
      copy += is_inline ? 0 : size;
    }
  });
}

}  // namespace lockstep
