// Parses the text of several values at once, one in each 64-bit lane. It is compiled once for each instruction set, by
// a file that has defined the primitives of lane_parser_avx2.cpp.
namespace lockstep {
namespace {

constexpr size_t kLaneCount = sizeof(Lanes) / sizeof(int64_t);

using Mask = Lanes;  // -1 for true, and 0 for false.
using UnsignedLanes __attribute__((vector_size(sizeof(Lanes)))) = uint64_t;
using LaneBytes __attribute__((vector_size(sizeof(Lanes)))) = uint8_t;
using Floats __attribute__((vector_size(sizeof(Lanes) / 2))) = float;

LOCKSTEP_LANES Lanes Broadcast(uint64_t value) { return Lanes{} + static_cast<int64_t>(value); }
LOCKSTEP_LANES Mask IsEqual(Lanes left, uint64_t right) { return left == Broadcast(right); }
LOCKSTEP_LANES Mask IsAtMost(Lanes left, uint64_t right) { return reinterpret_cast<UnsignedLanes>(left) <= right; }

LOCKSTEP_LANES Mask AreBytesAtMost(Lanes left, uint64_t right) {
  return IsEqual(reinterpret_cast<Lanes>(__builtin_elementwise_sub_sat(reinterpret_cast<LaneBytes>(left),
                                                                       reinterpret_cast<LaneBytes>(Broadcast(right)))),
                 0);
}

LOCKSTEP_LANES Lanes Multiply(Lanes left, Lanes right) {
  return reinterpret_cast<Lanes>(reinterpret_cast<UnsignedLanes>(left) * reinterpret_cast<UnsignedLanes>(right));
}

// Converts the first `counts` bytes of each lane, which are up to 8 digits.
LOCKSTEP_LANES Lanes ConvertDigits(Lanes word, Lanes counts) {
  return CombineDigits(ShiftLeft(word & 0x0f0f0f0f0f0f0f0f, 64 - (counts << 3)));
}

// 32 bytes for each lane.
struct Text {
  Words words;

  LOCKSTEP_LANES Mask StartsWith(char character) const { return IsEqual(words[0] & 0xff, character); }

  // Removes the first `counts` bytes, which are fewer than 8.
  LOCKSTEP_LANES Text Skip(Lanes counts) const {
    const Lanes shift = counts << 3;
    return {{ShiftPairRight(words[0], words[1], shift), ShiftPairRight(words[1], words[2], shift),
             ShiftPairRight(words[2], words[3], shift), ShiftRight(words[3], shift)}};
  }

  // For indexes below 16.
  LOCKSTEP_LANES Lanes GetByte(Lanes indexes) const {
    const Lanes shift = indexes << 3;
    return (ShiftRight(words[0], shift) | ShiftRight(words[1], shift - 64)) & 0xff;
  }

  // Removes one of the first 16 bytes from the first two words.
  LOCKSTEP_LANES Text Erase(Lanes indexes) const {
    Text result = Skip(Broadcast(1));
    for (int word = 0; word < 2; ++word) {
      const Lanes moved =
          ShiftLeft(~Lanes{}, __builtin_elementwise_max((indexes << 3) - Broadcast(64L * word), Lanes{}));
      result.words[word] = (result.words[word] & moved) | (words[word] & ~moved);
    }
    return result;
  }

  // Sets a bit for each digit in the first `WordCount` words.
  template <int WordCount>
  LOCKSTEP_LANES Lanes FindDigits() const {
    Lanes bits{};
    for (int word = 0; word < WordCount; ++word) bits |= FindDigitBytes(words[word]) << (8L * word);
    return bits;
  }

  // Converts the first `counts` bytes, which are digits within the first `WordCount` words.
  template <int WordCount>
  LOCKSTEP_LANES Lanes Convert(Lanes counts) const {
    Lanes values{};
    for (int word = 0; word < WordCount; ++word) {
      const Lanes word_counts = __builtin_elementwise_min(counts, Broadcast(8));
      values = Multiply(values, GetPowersOfTen(word_counts)) + ConvertDigits(words[word], word_counts);
      counts -= word_counts;
    }
    return values;
  }
};

}  // namespace

// Each Parse function accepts a subset of what its counterpart for one value does, with the same result.
template <>
class ScalarReader::LaneParser<kLaneInstructionSet> {
 public:
  LaneParser(const ScalarReader& reader, bool is_quoted) : reader_(reader), is_quoted_(is_quoted) {}

  template <ScalarKind Kind>
  LOCKSTEP_LANE_TARGET void ReadTile(const RecordTile& tile, RecordTile::Positions& value_ends) const {
    const size_t size = tile.size();
    alignas(64) int64_t values[RecordTile::kCapacity];
    alignas(64) int64_t nanos[RecordTile::kCapacity];
    const char* last_positions[kLaneCount];
    for (size_t first = 0; first < size; first += kLaneCount) {
      const char* const* positions = &tile.positions()[first];
      if (size - first < kLaneCount) {
        for (size_t lane = 0; lane < kLaneCount; ++lane)
          last_positions[lane] = positions[first + lane < size ? lane : 0];
        positions = last_positions;
      }
      const Result result = Parse<Kind>(Text{LoadWords(positions)});
      Lanes ends;
      std::memcpy(&ends, static_cast<const void*>(positions), sizeof(Lanes));
      ends = (ends + result.sizes) & result.is_valid;
      std::memcpy(static_cast<void*>(&value_ends[first]), &ends, sizeof(Lanes));
      std::memcpy(&values[first], &result.values, sizeof(Lanes));
      if constexpr (Kind == ScalarKind::kTimestamp) std::memcpy(&nanos[first], &result.nanos, sizeof(Lanes));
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
    Mask is_valid;
    Lanes sizes;
    Lanes values;
    Lanes nanos;
  };

  template <ScalarKind Kind>
  LOCKSTEP_LANES Result Parse(const Text& signed_text) const {
    if constexpr (Kind == ScalarKind::kTimestamp) return ParseTimestamp(signed_text);
    const Mask is_negative = signed_text.StartsWith('-');
    const Lanes sign_sizes = is_negative & 1;
    const Text text = AreAllSet(~is_negative) ? signed_text : signed_text.Skip(sign_sizes);
    const Lanes digits = text.FindDigits<Kind == ScalarKind::kInteger ? 3 : 2>();
    const Lanes whole_counts = CountTrailingOnes(digits);
    Result result = Kind == ScalarKind::kInteger ? ParseInteger(text, whole_counts)
                                                 : ParseFraction<Kind>(text, digits, whole_counts);
    result.is_valid &= ~IsEqual(whole_counts, 0) & (IsEqual(whole_counts, 1) | ~text.StartsWith('0'));
    result.sizes += sign_sizes;
    result.values =
        Kind == ScalarKind::kDouble ? result.values | sign_sizes << 63 : (is_negative ? -result.values : result.values);
    return result;
  }

  LOCKSTEP_LANES Result ParseInteger(const Text& text, Lanes counts) const {
    const Lanes values = AreAllSet(counts <= 16) ? text.Convert<2>(counts) : text.Convert<3>(counts);
    return {(counts <= 19) & IsAtMost(values, reader_.max_integer_), counts, values};
  }

  template <ScalarKind Kind>
  LOCKSTEP_LANES Result ParseFraction(const Text& text, Lanes digits, Lanes whole_counts) const {
    const Mask has_point = IsEqual(text.GetByte(whole_counts), '.');
    const Lanes fraction_starts = whole_counts - has_point;
    const Lanes fraction_counts = CountTrailingOnes(ShiftRight(digits, fraction_starts));
    Result result{.sizes = fraction_starts + fraction_counts};
    result.is_valid = IsAtMost(result.sizes, 15) & ~(has_point & IsEqual(fraction_counts, 0)) &
                      ~IsEqual(text.GetByte(result.sizes) | 0x20, 'e');
    const Lanes unscaled = text.Erase(whole_counts).Convert<2>(whole_counts + fraction_counts);
    if constexpr (Kind == ScalarKind::kDouble) {
      // Both operands are exact, so the quotient is correctly rounded.
      const Doubles quotients = ConvertToDoubles(unscaled) / ConvertToDoubles(GetPowersOfTen(fraction_counts));
      result.values = reinterpret_cast<Lanes>(quotients);
      if (reader_.is_float_) {
        result.is_valid &= ~IsEqual(result.values & Broadcast(kBitsBelowFloat), kHalfwayBits);
        result.values =
            reinterpret_cast<Lanes>(__builtin_convertvector(__builtin_convertvector(quotients, Floats), Doubles));
      }
    } else {
      const Lanes exponents = Broadcast(reader_.scale_) - fraction_counts;
      result.is_valid &=
          IsAtMost(exponents, 15) & IsAtMost(whole_counts, std::min(reader_.safe_digit_count_, 18 - reader_.scale_));
      result.values = Multiply(unscaled, GetPowersOfTen(exponents));
    }
    return result;
  }

  // Accepts the cached date, and up to 6 fractional digits.
  LOCKSTEP_LANES Result ParseTimestamp(const Text& quoted_text) const {
    const Text text = quoted_text.Skip(Broadcast(is_quoted_));
    const Text after_year = text.Skip(Broadcast(kDateSize - 8));
    const Lanes time = after_year.words[1] ^ Broadcast(LoadUnaligned<uint64_t>("00:00:00"));
    const Lanes hours = ConvertDigits(time, Broadcast(2));
    Result result{.is_valid = (IsEqual(text.words[0], reader_.date_.head) &
                               IsEqual(text.words[1] & 0xffffff, reader_.date_.tail >> 8) &
                               AreBytesAtMost(time, 0x0905000905000902) & IsAtMost(hours, 23))};
    const Lanes seconds =
        hours * 3600 + ConvertDigits(time >> 24, Broadcast(2)) * 60 + ConvertDigits(time >> 48, Broadcast(2));

    const Text suffix{{after_year.words[2], after_year.words[3]}};
    const Mask has_point = suffix.StartsWith('.');
    const Lanes counts = has_point & CountTrailingOnes(suffix.FindDigits<1>() >> 1);
    const Lanes fraction = suffix.words[0] >> 8 & ~ShiftLeft(~Lanes{}, counts << 3);
    result.values = Broadcast(reader_.date_.millis) + seconds * 1000 + ConvertDigits(fraction, Broadcast(3));
    result.nanos = ConvertDigits(fraction >> 24, Broadcast(3)) * 1000;
    result.is_valid &= IsAtMost(counts, 6);

    Lanes suffix_sizes = counts - has_point;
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

template <>
void ScalarReader::ReadLanes<kLaneInstructionSet>(const RecordTile& tile, bool has_quoted_timestamps,
                                                  RecordTile::Positions& value_ends) const {
  VisitScalarKind(kind_, [&]<ScalarKind Kind>() {
    if constexpr (HasLaneParser(Kind))
      LaneParser<kLaneInstructionSet>(*this, has_quoted_timestamps).ReadTile<Kind>(tile, value_ends);
  });
}

}  // namespace lockstep
