#pragma once

#include <bit>
#include <cstdint>
#include <string_view>
#include <utility>

#include "common/simd.h"
#include "formats/output_buffer.h"
#include "formats/record_decoder.h"
#include "formats/utf8_validation.h"
#include "types/decimal.h"

// The primitives of Avro's binary encoding.
namespace lockstep {

// Returns the size of the varint that starts with the bytes of `word`, or 9 if it is longer than those.
LOCKSTEP_INLINE inline size_t MeasureShortAvroLong(uint64_t word) {
  return std::countr_zero(~word & 0x8080808080808080) / 8 + 1;
}

// Concatenates the low 7 bits of each byte.
LOCKSTEP_INLINE inline uint64_t CompactVarintBits(uint64_t bits) {
  bits = (bits & 0x007f007f007f007f) | (bits & 0x7f007f007f007f00) >> 1;
  bits = (bits & 0x00003fff00003fff) | (bits & 0x3fff00003fff0000) >> 2;
  return (bits & 0x000000000fffffff) | (bits & 0x0fffffff00000000) >> 4;
}

// Reads a zigzag varint from 10 readable bytes at `input`. Returns its end, or nullptr if it is longer.
LOCKSTEP_INLINE inline const char* ReadAvroLong(const char* input, int64_t& value) {
  const uint64_t word = LoadUnaligned<uint64_t>(input);
  const uint64_t final_bytes = ~word & 0x8080808080808080;
  uint64_t bits = CompactVarintBits(word & (final_bytes ^ (final_bytes - 1)));
  size_t size = MeasureShortAvroLong(word);
  if (final_bytes == 0) {
    const uint64_t ninth = static_cast<uint8_t>(input[8]);
    const uint64_t tenth = static_cast<uint8_t>(input[9]) * (ninth >> 7);
    if (tenth >= 0x80) return nullptr;
    bits |= (ninth & 0x7f) << 56 | tenth << 63;
    size += ninth >> 7;
  }
  value = static_cast<int64_t>(bits >> 1 ^ -(bits & 1));
  return input + size;
}

// Reads a string or bytes at `input`, which is at most a byte past `end`. Returns false if they do not end by then.
LOCKSTEP_INLINE inline bool ReadAvroBytes(const char* input, const char* end, std::string_view& bytes) {
  int64_t size = static_cast<uint8_t>(*input) / 2;
  const char* text = __builtin_expect((*input & 0x81) == 0, 1) ? input + 1 : ReadAvroLong(input, size);
  if (text == nullptr || size < 0 || size > end - text) return false;
  bytes = {text, static_cast<size_t>(size)};
  return true;
}

// Reads a decimal of up to 8 bytes. Returns its end, or nullptr for any other, or if it exceeds `precision`.
LOCKSTEP_INLINE inline const char* ReadShortAvroDecimal(const char* input, int precision, int64_t& value) {
  const size_t size = static_cast<uint8_t>(*input) / 2;
  if ((*input & 1) != 0 || size - 1 >= 8) return nullptr;
  value = static_cast<int64_t>(__builtin_bswap64(LoadUnaligned<uint64_t>(input + 1))) >> (64 - 8 * size);
  return FitsPrecision(value, precision) ? input + 1 + size : nullptr;
}

// The data ends within a value.
class AvroTruncatedError : public MalformedError {
 public:
  AvroTruncatedError() : MalformedError("the Avro data ends within a value") {}
};

// Reads from bytes that have Record::kPadding and outlive it. Throws MalformedError.
class AvroInput {
 public:
  explicit AvroInput(std::string_view bytes)
      : position_(bytes.data()), end_(position_ + bytes.size()), value_budget_(bytes.size() * 4 + (1 << 20)) {}

  const char* position() const { return position_; }
  std::string_view remaining() const { return {position_, end_}; }

  int64_t ReadLong() {
    int64_t value = 0;
    const char* value_end = ReadAvroLong(position_, value);
    if (value_end == nullptr && end_ - position_ >= 10) throw MalformedError("an Avro integer is longer than 10 bytes");
    if (value_end == nullptr || value_end > end_) throw AvroTruncatedError();
    position_ = value_end;
    return value;
  }

  // Reads the index of a union's branch or of an enum's symbol.
  size_t ReadIndex(size_t count) {
    const int64_t index = ReadLong();
    if (static_cast<uint64_t>(index) >= count) throw MalformedError("the Avro index {} is not below {}", index, count);
    return index;
  }

  std::string_view ReadFixed(uint64_t size) {
    if (size > remaining().size()) throw AvroTruncatedError();
    return {std::exchange(position_, position_ + size), size};
  }

  std::string_view ReadBytes() {
    const int64_t size = ReadLong();
    if (size < 0) throw MalformedError("the Avro length {} is negative", size);
    return ReadFixed(size);
  }

  // Calls `read_item()` for each item of an array or a map.
  template <typename ReadItem>
  void ReadBlocks(const ReadItem& read_item) {
    while (const int64_t count = ReadLong()) {
      if (count < 0) ReadLong();
      for (uint64_t left = count < 0 ? -static_cast<uint64_t>(count) : count; left > 0; --left) {
        CountValues();
        read_item();
      }
    }
  }

  // Some values take no bytes, so a few bytes could otherwise stand for any number of them.
  void CountValues(size_t count = 1) {
    if (count > value_budget_)
      throw MalformedError("the Avro data has over a million more values than its size explains");
    value_budget_ -= count;
  }

  // The decimals that have overflowed their declared type.
  NulledValues& nulled_values() { return nulled_values_; }

 private:
  const char* position_;
  const char* end_;
  size_t value_budget_;
  NulledValues nulled_values_;
};

inline void AppendAvroLong(int64_t value, OutputBuffer& output) {
  output.AppendVarint(static_cast<uint64_t>(value) << 1 ^ static_cast<uint64_t>(value >> 63));
}

inline void AppendAvroBytes(std::string_view bytes, OutputBuffer& output) {
  AppendAvroLong(std::ssize(bytes), output);
  output.Append(bytes);
}

template <typename T>
void AppendRawBytes(const T& value, OutputBuffer& output) {
  output.Append({reinterpret_cast<const char*>(&value), sizeof(T)});
}

}  // namespace lockstep
