#include "formats/lz4_decoder.h"

#include <xxhash.h>

#include <algorithm>
#include <cstdint>

#include "common/bytes.h"
#include "common/simd.h"

// A block is a list of sequences: a token with two 4-bit lengths, literals, a 2-byte offset, and a match that copies
// earlier output. A length of 15 continues in extra bytes. The last sequence ends after its literals.
namespace lockstep {
namespace {

constexpr uint8_t kExtendedLength = 15;
constexpr uint8_t kMinMatchSize = 4;
constexpr size_t kCopySize = 32;

using Bytes __attribute__((vector_size(kCopySize), aligned(1), may_alias)) = uint8_t;

[[noreturn]] void ThrowCorruptData(const char* cause) { throw JobError("corrupt lz4 data: {}", cause); }

// Copies the bytes from `Begin` up to `End`. The areas may overlap.
template <size_t Begin, size_t End>
LOCKSTEP_INLINE inline void CopyVectors(const void* source, char* target) {
  for (size_t index = Begin; index < End; index += kCopySize) {
    *reinterpret_cast<Bytes*>(target + index) =
        *reinterpret_cast<const Bytes*>(static_cast<const char*>(source) + index);
  }
}

// What the sequence at each position of a segment would be if a token were there, and if each of its lengths had at
// most one extra byte. Vector instructions compute it for all positions, so that following the real tokens takes no
// branch. All rows are in one array, so that one pointer to a position reaches each of them.
class SequenceTable {
 public:
  static constexpr size_t kMaxSegmentSize = 1024;
  static constexpr size_t kMaxLiteralSize = 2 * kCopySize;  // A greater size in the table only means "too long".
  // The input row has so many bytes after the segment.
  static constexpr size_t kTailSize = 3 * kCopySize;
  static_assert(kTailSize >= 2 + kExtendedLength + kMaxLiteralSize + 3);

  // The distances from a position to its elements. Begins and ends count from the token.
  static constexpr size_t kRowSize = kMaxSegmentSize + 4 * kCopySize;
  static constexpr size_t kInput = 0;
  static constexpr size_t kSequenceSize = kRowSize;
  static constexpr size_t kLiteralBegin = 2 * kRowSize;
  static constexpr size_t kLiteralSize = 3 * kRowSize;
  static constexpr size_t kMatchSize = 4 * kRowSize;      // Without the extra byte.
  static constexpr size_t kExtraByteMask = 5 * kRowSize;  // All ones if the match has one.

  // Returns the first position.
  LOCKSTEP_INLINE const uint8_t* Fill(const char* segment, size_t size) {
    for (size_t index = 0; index < size; index += kCopySize) {
      __builtin_prefetch(segment + index + kMaxSegmentSize);
      const Bytes tokens = *reinterpret_cast<const Bytes*>(segment + index);
      const Bytes next_bytes = *reinterpret_cast<const Bytes*>(segment + index + 1);
      // A comparison gives -1 for true.
      const auto has_long_literals = static_cast<Bytes>(tokens >> 4 == kExtendedLength);
      const auto has_long_match = static_cast<Bytes>((tokens & 15) == kExtendedLength);
      const Bytes begins = 1 - has_long_literals;
      const Bytes sizes = (tokens >> 4) + (has_long_literals &
                                           __builtin_elementwise_min(next_bytes, Bytes{} + uint8_t{kMaxLiteralSize}));
      uint8_t* position = bytes_ + index;
      *reinterpret_cast<Bytes*>(position + kInput) = tokens;
      *reinterpret_cast<Bytes*>(position + kSequenceSize) = begins + sizes + 2 - has_long_match;
      *reinterpret_cast<Bytes*>(position + kLiteralBegin) = begins;
      *reinterpret_cast<Bytes*>(position + kLiteralSize) = sizes;
      *reinterpret_cast<Bytes*>(position + kMatchSize) = (tokens & 15) + kMinMatchSize;
      *reinterpret_cast<Bytes*>(position + kExtraByteMask) = has_long_match;
    }
    std::memcpy(bytes_ + kInput + size, segment + size, kTailSize);
    return bytes_;
  }

 private:
  alignas(64) uint8_t bytes_[6 * kRowSize];
};

class BlockDecoder {
 public:
  // Matches may start at `history`.
  BlockDecoder(std::string_view block, const char* history, char* output_end)
      : block_(block), history_(history), output_end_(output_end) {}

  // Returns the end of the content, or nullptr if it exceeds the output.
  char* Decode(char* output) const {
    Cursor cursor = RunVectorized([decoder = *this, output]()
                                      LOCKSTEP_INLINE { return BlockDecoder(decoder).DecodeSegments(output); });
    while (cursor.input != nullptr) cursor = DecodeSequence(*this, cursor);
    return cursor.output;
  }

 private:
  // `input` is nullptr after the last sequence, and both are if the output is full.
  struct Cursor {
    const char* input = nullptr;
    char* output = nullptr;
  };

  // A sequence with up to kCopySize literals that starts so far before the end of the block is not the last.
  static constexpr ptrdiff_t kInputMargin = kCopySize + 8;
  static_assert(kInputMargin + kLz4InputPadding >= SequenceTable::kTailSize);
  static constexpr size_t kMaxMatchSize = 4 * kCopySize;
  static constexpr ptrdiff_t kOutputMargin = SequenceTable::kMaxLiteralSize + kMaxMatchSize;
  // Within those limits, a byte of input yields at most so many of output.
  static constexpr ptrdiff_t kMaxExpansion = kMaxMatchSize / 4;

  // Returns the number of input bytes whose sequences surely fit in the output. It can be negative.
  LOCKSTEP_INLINE ptrdiff_t GetMaxSegmentSize(const char* output) const {
    return (output_end_ - output - kOutputMargin) / kMaxExpansion;
  }

  // Decodes the sequences that are not near the end of the block or of the output.
  LOCKSTEP_INLINE Cursor DecodeSegments(char* output) const {
    Cursor cursor{block_.begin(), output};
    while (cursor.input != nullptr) {
      const ptrdiff_t size = std::min({block_.end() - cursor.input - kInputMargin, GetMaxSegmentSize(cursor.output),
                                       ptrdiff_t{SequenceTable::kMaxSegmentSize}});
      if (size <= 0) break;
      cursor = DecodeSegment(cursor.input, size, cursor.output);
    }
    return cursor;
  }

  // Decodes sequences that start in the `size` bytes at `segment`, at least one.
  LOCKSTEP_INLINE Cursor DecodeSegment(const char* segment, ptrdiff_t size, char* output) const {
    SequenceTable table;
    const uint8_t* first_token = table.Fill(segment, size);
    const uint8_t* token = first_token;
    for (const uint8_t* end = token + size; token < end;) {
      if (TryCopySequence(token, end, output)) [[likely]] {
        continue;
      }
      const Cursor next = DecodeSequence(*this, {segment + (token - first_token), output});
      const ptrdiff_t remaining_size = next.input == nullptr ? 0 : segment + size - next.input;
      if (remaining_size <= 0 || remaining_size > GetMaxSegmentSize(next.output)) return next;
      token = end - remaining_size;
      output = next.output;
    }
    return {segment + (token - first_token), output};
  }

  // Copies whole vectors, and moves `token` and `output`. Returns false for a sequence that cannot be copied so.
  LOCKSTEP_INLINE bool TryCopySequence(const uint8_t*& token, const uint8_t* segment_end, char*& output) const {
    const uint8_t* next_token = token + token[SequenceTable::kSequenceSize];
    // This is the only dependency between sequences. Before the branches, it continues during a misprediction.
    asm volatile("" : "+r"(next_token));
    const uint8_t* literals = token + token[SequenceTable::kLiteralBegin];
    const size_t literal_size = token[SequenceTable::kLiteralSize];
    const size_t offset = LoadUnaligned<uint16_t>(literals + literal_size);
    const size_t match_size =
        token[SequenceTable::kMatchSize] + (literals[literal_size + 2] & token[SequenceTable::kExtraByteMask]);
    CopyVectors<0, kCopySize>(literals, output);
    if (literal_size > kCopySize) [[unlikely]] {
      if (literal_size > SequenceTable::kMaxLiteralSize || next_token >= segment_end + kInputMargin) return false;
      CopyVectors<kCopySize, SequenceTable::kMaxLiteralSize>(literals, output);
    }
    char* match = output + literal_size;
    if (__builtin_expect(reinterpret_cast<uintptr_t>(match) - offset < reinterpret_cast<uintptr_t>(history_), 0))
      return false;
    CopyVectors<0, 2 * kCopySize>(match - offset, match);
    if (match_size > 2 * kCopySize) [[unlikely]] {
      if (match_size > kMaxMatchSize) return false;
      CopyVectors<2 * kCopySize, kMaxMatchSize>(match - offset, match);
    }
    if (__builtin_expect(offset < match_size, 0)) return false;
    token = next_token;
    output = match + match_size;
    return true;
  }

  size_t ReadLength(size_t length, const char*& input) const {
    for (bool continues = length == kExtendedLength; continues; ++input) {
      if (input == block_.end()) ThrowCorruptData("a block ends within a length");
      length += static_cast<uint8_t>(*input);
      continues = static_cast<uint8_t>(*input) == UINT8_MAX;
    }
    return length;
  }

  // Decodes any sequence, with every check. It takes a copy, so that the caller's members can stay in registers.
  [[gnu::noinline]] static Cursor DecodeSequence(BlockDecoder decoder, Cursor cursor) {
    auto [input, output] = cursor;
    const char* input_end = decoder.block_.end();
    if (input == input_end) ThrowCorruptData("a block ends with a match");
    const auto token = static_cast<uint8_t>(*input++);
    const size_t literal_size = decoder.ReadLength(token >> 4, input);
    if (std::cmp_greater(literal_size, input_end - input)) ThrowCorruptData("a block ends within its literals");
    if (std::cmp_greater(literal_size, decoder.output_end_ - output)) return {};
    output = std::copy_n(input, literal_size, output);
    input += literal_size;
    if (input == input_end) return {nullptr, output};

    if (input_end - input < 2) ThrowCorruptData("a block ends within an offset");
    const size_t offset = LoadUnaligned<uint16_t>(input);
    if (offset == 0) ThrowCorruptData("a match has the offset 0");
    if (std::cmp_greater(offset, output - decoder.history_)) ThrowCorruptData("a match starts before the content");
    input += 2;
    const size_t match_size = decoder.ReadLength(token & 15, input) + kMinMatchSize;
    if (std::cmp_greater(match_size, decoder.output_end_ - output)) return {};
    // A match that overlaps its source repeats it, so each copy doubles what the next one can take.
    const char* source = output - offset;
    for (const char* end = output + match_size; output != end;) {
      output = std::copy_n(source, std::min(output - source, end - output), output);
    }
    return {input, output};
  }

  std::string_view block_;
  const char* history_;
  char* output_end_;
};

struct FrameHeader {
  bool has_independent_blocks = false;
  bool has_block_checksums = false;
  bool has_content_checksum = false;
  size_t max_block_size = 0;
  uint64_t content_size = 0;  // 0 if unknown.
};

FrameHeader ReadFrameHeader(ByteReader& reader) {
  const char* begin = reader.remaining().begin();
  const auto flags = reader.Read<uint8_t>();
  const auto block_flags = reader.Read<uint8_t>();
  if ((flags & 0xc2) != 0x40 || (block_flags & 0xcf) != 0x40) ThrowCorruptData("a frame has unknown flags");
  const FrameHeader header{.has_independent_blocks = (flags & 0x20) != 0,
                           .has_block_checksums = (flags & 0x10) != 0,
                           .has_content_checksum = (flags & 0x04) != 0,
                           .max_block_size = size_t{256} << 2 * (block_flags >> 4),
                           .content_size = (flags & 0x08) != 0 ? reader.Read<uint64_t>() : 0};
  if ((flags & 0x01) != 0) reader.Read<uint32_t>();  // A dictionary id. A match in the dictionary is invalid.
  const auto checksum = static_cast<uint8_t>(XXH32(begin, reader.remaining().begin() - begin, 0) >> 8);
  if (reader.Read<uint8_t>() != checksum) ThrowCorruptData("the checksum of a frame's header differs");
  return header;
}

void VerifyChecksum(std::string_view bytes, ByteReader& reader) {
  if (reader.Read<uint32_t>() != XXH32(bytes.data(), bytes.size(), 0)) ThrowCorruptData("a checksum differs");
}

// Reads a frame after its magic number. Returns the end of its content, or nullptr if that exceeds the output.
char* DecodeFrame(ByteReader& reader, char* const begin, char* output_end) {
  constexpr uint32_t kUncompressedFlag = 1U << 31;
  const FrameHeader header = ReadFrameHeader(reader);
  char* output = begin;
  while (const auto size_and_flag = reader.Read<uint32_t>()) {
    const std::string_view block = reader.ReadBytes(size_and_flag & ~kUncompressedFlag);
    if (header.has_block_checksums) VerifyChecksum(block, reader);
    char* end = nullptr;
    if ((size_and_flag & kUncompressedFlag) == 0) {
      end = BlockDecoder(block, header.has_independent_blocks ? output : begin, output_end).Decode(output);
    } else if (std::ssize(block) <= output_end - output) {
      end = std::ranges::copy(block, output).out;
    }
    if (end == nullptr) return nullptr;
    if (std::max<size_t>(block.size(), end - output) > header.max_block_size) ThrowCorruptData("a block is too large");
    output = end;
  }
  const std::string_view content(begin, output);
  if (header.content_size != 0 && header.content_size != content.size())
    ThrowCorruptData("a frame has another size than it declares");
  if (header.has_content_checksum) VerifyChecksum(content, reader);
  return output;
}

}  // namespace

std::optional<size_t> DecompressLz4Frames(std::string_view input, std::span<char> output) {
  constexpr uint32_t kFrameMagic = 0x184d2204;
  constexpr uint32_t kSkippableFrameMagic = 0x184d2a50;  // With any low 4 bits.
  char* end = output.data();
  ByteReader reader(input);
  do {
    if (const auto magic = reader.Read<uint32_t>(); magic == kFrameMagic) {
      end = DecodeFrame(reader, end, output.data() + output.size());
      if (end == nullptr) return std::nullopt;
    } else if ((magic & ~15U) == kSkippableFrameMagic) {
      reader.ReadBytes(reader.Read<uint32_t>());
    } else {
      ThrowCorruptData("a frame has an unknown magic number");
    }
  } while (!reader.remaining().empty());
  return end - output.data();
}

}  // namespace lockstep
