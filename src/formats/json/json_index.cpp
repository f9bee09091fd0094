#include "formats/json/json_index.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif
#include <simdjson.h>

#include <array>

#include "formats/json/json_syntax.h"

namespace lockstep {
namespace {

constexpr size_t kBlockSize = 64;
constexpr size_t kMaxIndexedRecordSize = 0xffff;
constexpr uint64_t kEvenBits = 0x5555555555555555;

// Where the next delimiter goes. Each array has room for a whole block.
struct DelimiterOutput {
  char* symbols;
  uint16_t* offsets;
};

#if defined(__x86_64__)
LOCKSTEP_AVX2 inline uint64_t MultiplyByAllOnes(uint64_t bits) {
  return _mm_cvtsi128_si64(_mm_clmulepi64_si128(_mm_cvtsi64_si128(static_cast<int64_t>(bits)), _mm_set1_epi8(-1), 0));
}

LOCKSTEP_AVX512 inline void WriteByCompression(const char* payload, size_t start, uint64_t delimiters,
                                               DelimiterOutput output) {
  static constexpr auto kIndexes = [] {
    std::array<uint8_t, kBlockSize> indexes{};
    for (size_t index = 0; index < kBlockSize; ++index) indexes[index] = index;
    return indexes;
  }();
  const __m512i indexes = _mm512_maskz_compress_epi8(delimiters, _mm512_loadu_si512(kIndexes.data()));
  const __m512i starts = _mm512_set1_epi16(static_cast<int16_t>(start));
  _mm512_storeu_si512(output.symbols, _mm512_permutexvar_epi8(indexes, _mm512_loadu_si512(payload + start)));
  _mm512_storeu_si512(output.offsets, _mm512_add_epi16(starts, _mm512_cvtepu8_epi16(_mm512_castsi512_si256(indexes))));
  if (std::popcount(delimiters) <= 32) return;
  _mm512_storeu_si512(output.offsets + 32,
                      _mm512_add_epi16(starts, _mm512_cvtepu8_epi16(_mm512_extracti64x4_epi64(indexes, 1))));
}
#endif

// Sets each bit to the parity of the bits up to and including it.
template <InstructionSet Set>
LOCKSTEP_INLINE inline uint64_t ComputePrefixParity(uint64_t bits) {
#if defined(__x86_64__)
  if constexpr (Set != InstructionSet::kBaseline) return MultiplyByAllOnes(bits);
#endif
  for (int shift = 1; shift < 64; shift *= 2) bits ^= bits << shift;
  return bits;
}

// Writes the bytes of `payload` that `delimiters` selects in the block at the offset `start`, and their offsets.
template <InstructionSet Set>
LOCKSTEP_INLINE inline void WriteDelimiters(const char* payload, size_t start, uint64_t delimiters,
                                            DelimiterOutput output) {
#if defined(__x86_64__)
  if constexpr (Set == InstructionSet::kAvx512) return WriteByCompression(payload, start, delimiters, output);
#endif
  // The count is unpredictable, so groups are written whatever it is.
  constexpr int kGroupSize = 8;
  do {
    for (int index = 0; index < kGroupSize; ++index, delimiters &= delimiters - 1) {
      const size_t offset = start + std::countr_zero(delimiters);
      *output.symbols++ = payload[offset];
      *output.offsets++ = static_cast<uint16_t>(offset);
    }
  } while (delimiters != 0);
}

// Classifies the consecutive blocks of one record with arithmetic on bit masks.
template <InstructionSet Set>
class BlockScanner {
 public:
  bool HasError() const { return errors_ != 0; }
  bool HasNonAscii() const { return non_ascii_ != 0; }

  // Returns the delimiters among the bytes of `block` that `content` selects.
  LOCKSTEP_INLINE uint64_t FindDelimiters(const ByteBlock<kBlockSize>& block, uint64_t content) {
    const uint64_t backslashes = block.FindEqual('\\') & content;
    const uint64_t all_quotes = block.FindEqual('"');
    uint64_t quotes = all_quotes & content;
    // Once a record has an escape, whether the next block has one is unpredictable.
    has_escapes_ |= backslashes != 0;
    if (has_escapes_) quotes &= ~CheckEscapes(block, backslashes, all_quotes);

    // An opening quote counts as inside, and a closing quote as outside.
    const uint64_t inside = ComputePrefixParity<Set>(quotes) ^ inside_carry_;
    inside_carry_ = static_cast<int64_t>(inside) >> 63;
    const uint64_t delimiters = (block.FindAnyOf(',', ':') | block.FoldCase().FindAnyOf('{', '}')) & content & ~inside;

    // A carry runs from each closing quote to the next delimiter or opening quote.
    const uint64_t opening_quotes = quotes & inside;
    const uint64_t stops =
        __builtin_addcll(~(delimiters | opening_quotes), quotes & ~inside, stop_carry_, &stop_carry_);
    errors_ |= (stops & opening_quotes) | (backslashes & ~inside);
    non_ascii_ |= block.FindNonAscii();
    return delimiters;
  }

 private:
  // Returns the bytes that are escaped, other than backslashes.
  LOCKSTEP_INLINE uint64_t CheckEscapes(const ByteBlock<kBlockSize>& block, uint64_t backslashes, uint64_t quotes) {
    // Adding a run's first bit carries to the byte after it, which is escaped if its index has the other parity.
    const uint64_t runs = backslashes & ~escape_carry_;
    const uint64_t starts = runs & ~(runs << 1);
    const uint64_t after_even_starts = runs + (starts & kEvenBits);
    const uint64_t after_odd_starts = runs + (starts & ~kEvenBits);
    const uint64_t escaped =
        ((after_even_starts & ~kEvenBits) | (after_odd_starts & kEvenBits) | escape_carry_) & ~backslashes;
    escape_carry_ = after_odd_starts < runs;

    const uint64_t unicode_escapes = escaped & block.FindEqual('u');
    const UInt128 digit_positions = UInt128{unicode_escapes} * 0b11110 | digit_carry_;
    digit_carry_ = digit_positions >> 64;
    errors_ |= static_cast<uint64_t>(digit_positions) & ~(block.FindDigits() | block.FoldCase().FindInRange('a', 'f'));
    errors_ |= escaped & ~(unicode_escapes | quotes | block.FindAnyOf('/', 'b', 'f', 'n', 'r', 't'));
    return escaped;
  }

  bool has_escapes_ = false;
  uint64_t escape_carry_ = 0;
  uint64_t digit_carry_ = 0;
  uint64_t inside_carry_ = 0;
  unsigned long long stop_carry_ = 0;  // NOLINT(google-runtime-int): the type of __builtin_addcll.
  uint64_t non_ascii_ = 0;
  uint64_t errors_ = 0;
};

// Returns the number of delimiters, or 0 if the record is invalid.
template <InstructionSet Set>
LOCKSTEP_INLINE inline uint32_t ScanRecord(std::string_view payload, DelimiterOutput output) {
  BlockScanner<Set> scanner;
  uint32_t count = 0;
  for (size_t start = 0; start < payload.size(); start += kBlockSize) {
    const uint64_t delimiters =
        scanner.FindDelimiters(ByteBlock<kBlockSize>(payload.data() + start), MakeLowMask(payload.size() - start));
    WriteDelimiters<Set>(payload.begin(), start, delimiters, {output.symbols + count, output.offsets + count});
    count += std::popcount(delimiters);
  }
  if (scanner.HasError()) return 0;
  return !scanner.HasNonAscii() || simdjson::validate_utf8(payload.data(), payload.size()) ? count : 0;
}

}  // namespace

bool JsonIndex::AddRecord(std::string_view payload) {
  if (payload.size() > kMaxIndexedRecordSize || !payload.starts_with('{')) return false;
  if (const size_t capacity = size_ + payload.size() + 2 * kBlockSize; symbols_.size() < capacity) {
    symbols_.resize(capacity * 2);
    offsets_.resize(capacity * 2);
    lengths_.resize(capacity * 2);
  }
  return RunVectorized([&]<InstructionSet Set>() LOCKSTEP_INLINE {
    const uint32_t end = size_ + ScanRecord<Set>(payload, {&symbols_[size_], &offsets_[size_]});
    if (!PairBrackets(size_, end) || symbols_[size_ + lengths_[size_] - 1] != '}') return false;
    size_ += lengths_[size_];
    return true;
  });
}

// Sets `lengths_` up to the partner of the bracket `first`. Returns false if it has none, or if the nesting is deep.
LOCKSTEP_INLINE inline bool JsonIndex::PairBrackets(uint32_t first, uint32_t end) {
  const char* symbols = symbols_.data();
  uint16_t* lengths = lengths_.data();
  std::array<uint32_t, kMaxSkippedJsonDepth + 1> openers;
  openers[0] = first;
  size_t top = 0;
  for (uint32_t start = first + 1; start < end; start += kBlockSize) {
    std::fill_n(lengths + start, kBlockSize, 0);
    uint64_t brackets = ByteBlock<kBlockSize>(symbols + start).FindInRange('[', '}') & MakeLowMask(end - start);
    for (; brackets != 0; brackets &= brackets - 1) {
      // Each bracket is treated both as an opener and as a closer; the wrong one is overwritten later.
      const uint32_t bracket = start + std::countr_zero(brackets);
      lengths[openers[top]] = static_cast<uint16_t>(bracket + 1 - openers[top]);
      openers[top + 1] = bracket;
      top += (symbols[bracket] & 2) - 1;  // Only the opening brackets have bit 1.
      if (top >= kMaxSkippedJsonDepth) return top != kMaxSkippedJsonDepth;
    }
  }
  return false;
}

}  // namespace lockstep
