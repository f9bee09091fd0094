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

// Arrays with one bit for each byte, and one element for each block of the records. Each has an element before the
// first block. Separate passes over them keep the chains of dependent instructions short, and let the compiler
// vectorize the arithmetic across blocks.
struct BlockMasks {
  static constexpr size_t kArrayCount = 8;

  BlockMasks(std::vector<uint64_t>& storage, size_t block_count) {
    storage.resize(std::max(storage.size(), (block_count + 1) * kArrayCount));
    uint64_t* next = storage.data();
    for (uint64_t** array :
         {&quotes, &backslashes, &delimiters, &spaces, &escape_letters, &letters_u, &hex_digits, &errors}) {
      *next = 0;
      *array = next + 1;
      next += block_count + 1;
    }
  }

  uint64_t* quotes = nullptr;
  uint64_t* backslashes = nullptr;
  uint64_t* delimiters = nullptr;  // Also within strings.
  uint64_t* spaces = nullptr;
  // These three are set only for a record that has a backslash.
  uint64_t* escape_letters = nullptr;
  uint64_t* letters_u = nullptr;
  uint64_t* hex_digits = nullptr;
  uint64_t* errors = nullptr;
};

size_t CountBlocks(std::string_view payload) { return (payload.size() + kBlockSize - 1) / kBlockSize; }

bool IsIndexable(std::string_view payload) {
  return payload.size() <= kMaxIndexedRecordSize && payload.starts_with('{');
}

// Fills the masks from `first` on. Returns false unless `payload` is UTF-8.
LOCKSTEP_INLINE inline bool ClassifyBytes(std::string_view payload, const BlockMasks masks, size_t first) {
  const size_t last = first + CountBlocks(payload) - 1;
  ByteBlock<kBlockSize> all_bits(payload.begin());
  const char* text = payload.begin();
  for (size_t index = first; index <= last; ++index, text += kBlockSize) {
    const ByteBlock<kBlockSize> block(text);
    masks.quotes[index] = block.FindEqual('"');
    masks.backslashes[index] = block.FindEqual('\\');
    masks.delimiters[index] = block.FindAnyOf(',', ':') | block.FoldCase().FindAnyOf('{', '}');
    masks.spaces[index] = block.FindBelowOrAnyOf(' ' + 1);
    all_bits = all_bits | block;
  }
  const uint64_t content = MakeLowMask(payload.size() - (last - first) * kBlockSize);
  masks.quotes[last] &= content;
  masks.backslashes[last] &= content;
  masks.delimiters[last] &= content;
  masks.spaces[last] &= content;

  if (std::any_of(masks.backslashes + first, masks.backslashes + last + 1, std::identity())) {
    text = payload.begin();
    for (size_t index = first; index <= last; ++index, text += kBlockSize) {
      const ByteBlock<kBlockSize> block(text);
      masks.escape_letters[index] = block.FindAnyOf('/', 'b', 'f', 'n', 'r', 't');
      masks.letters_u[index] = block.FindEqual('u');
      masks.hex_digits[index] = block.FindDigits() | block.FoldCase().FindInRange('a', 'f');
    }
  }
  return all_bits.FindNonAscii() == 0 || simdjson::validate_utf8(payload.data(), payload.size());
}

// Adding the first bit of a run of backslashes carries to the byte after the run.
LOCKSTEP_INLINE inline uint64_t SkipRuns(uint64_t backslashes, uint64_t start_positions) {
  return backslashes + (backslashes & ~(backslashes << 1) & start_positions);
}

// Removes the escaped quotes, and sets `errors` for the invalid escapes. An escape that a record leaves unfinished can
// only add errors to the next one, whose first byte is a brace.
LOCKSTEP_INLINE inline void ResolveEscapes(const BlockMasks masks, ptrdiff_t block_count) {
  for (ptrdiff_t index = 0; index < block_count; ++index) {
    // The carry does not depend on earlier blocks unless the previous one has only backslashes, which is declined.
    const uint64_t previous = masks.backslashes[index - 1];
    const uint64_t carry = SkipRuns(previous, ~kEvenBits) < previous;
    const uint64_t backslashes = masks.backslashes[index];
    const uint64_t runs = backslashes & ~carry;
    // The byte after a run is escaped if its index has the other parity than the run's start.
    const uint64_t escaped =
        ((SkipRuns(runs, kEvenBits) & ~kEvenBits) | (SkipRuns(runs, ~kEvenBits) & kEvenBits) | carry) & ~backslashes;
    masks.errors[index] = (escaped & ~(masks.escape_letters[index] | masks.letters_u[index] | masks.quotes[index])) |
                          uint64_t{backslashes == ~uint64_t{0}};
    masks.letters_u[index] &= escaped;
    masks.quotes[index] &= ~escaped;
  }
  for (ptrdiff_t index = 0; index < block_count; ++index) {
    uint64_t digit_positions = 0;
    for (int distance = 1; distance <= 4; ++distance) {
      digit_positions |= masks.letters_u[index] << distance | masks.letters_u[index - 1] >> (64 - distance);
    }
    masks.errors[index] |= digit_positions & ~masks.hex_digits[index];
  }
}

// Writes the delimiters of the record whose blocks start at `first`. Returns their number, or 0 if it is invalid.
template <InstructionSet Set>
LOCKSTEP_INLINE inline uint32_t FindDelimiters(std::string_view payload, const BlockMasks masks, size_t first,
                                               DelimiterOutput output, uint64_t& spacing) {
  uint32_t count = 0;
  uint64_t errors = 0;
  uint64_t inside = 0;
  unsigned long long carry = 0;  // NOLINT(google-runtime-int): the type of __builtin_addcll.
  for (size_t start = 0, index = first; start < payload.size(); start += kBlockSize, ++index) {
    // An opening quote counts as inside, and a closing quote as outside.
    const uint64_t quotes = masks.quotes[index];
    inside = ComputePrefixParity<Set>(quotes) ^ static_cast<int64_t>(inside) >> 63;
    const uint64_t delimiters = masks.delimiters[index] & ~inside;
    // A carry runs from each closing quote to the next delimiter or opening quote.
    const uint64_t opening_quotes = quotes & inside;
    const uint64_t stops = __builtin_addcll(~(delimiters | opening_quotes), quotes & ~inside, carry, &carry);
    errors |= masks.errors[index] | (stops & opening_quotes) | (masks.backslashes[index] & ~inside);
    spacing |= masks.spaces[index] & ~inside;
    WriteDelimiters<Set>(payload.begin(), start, delimiters, {output.symbols + count, output.offsets + count});
    count += std::popcount(delimiters);
  }
  return errors == 0 ? count : 0;
}

}  // namespace

void JsonIndex::Build(std::span<const std::string_view> payloads, uint32_t* openers) {
  size_t block_count = 0;
  for (const std::string_view payload : payloads) block_count += IsIndexable(payload) ? CountBlocks(payload) : 0;
  if (const size_t capacity = (block_count + 2) * kBlockSize; symbols_.size() < capacity) {
    symbols_.resize(capacity);
    offsets_.resize(capacity);
    lengths_.resize(capacity);
  }
  const BlockMasks masks(mask_storage_, block_count);
  size_ = 0;
  RunVectorized([=]() LOCKSTEP_INLINE {
    for (size_t index = 0, first = 0; index < payloads.size(); ++index) {
      openers[index] = kDeclined;
      if (!IsIndexable(payloads[index])) continue;
      if (ClassifyBytes(payloads[index], masks, first)) openers[index] = first;
      first += CountBlocks(payloads[index]);
    }
    ResolveEscapes(masks, static_cast<ptrdiff_t>(block_count));
  });
  RunVectorized([&, masks]<InstructionSet Set>() LOCKSTEP_INLINE {
    uint64_t spacing = 0;
    for (size_t index = 0; index < payloads.size(); ++index) {
      const uint32_t first_block = std::exchange(openers[index], kDeclined);
      if (first_block == kDeclined) continue;
      const uint32_t count =
          FindDelimiters<Set>(payloads[index], masks, first_block, {&symbols_[size_], &offsets_[size_]}, spacing);
      if (!PairBrackets(size_, size_ + count)) continue;
      const uint32_t closer = size_ + lengths_[size_] - 1;
      const char* end = payloads[index].end();
      if (symbols_[closer] != '}' || SkipJsonWhitespace(&payloads[index][offsets_[closer]] + 1, end) != end) continue;
      openers[index] = std::exchange(size_, size_ + lengths_[size_]);
    }
    has_spacing_ = spacing != 0;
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
