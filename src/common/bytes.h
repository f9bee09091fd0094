#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>

#include "common/error.h"

namespace lockstep {

static_assert(std::endian::native == std::endian::little, "stored and transmitted formats are little-endian");

template <typename T>
T LoadUnaligned(const void* address) {
  T value;
  std::memcpy(static_cast<void*>(&value), address, sizeof(T));
  return value;
}

// Appends binary values to a string that outlives it.
class ByteWriter {
 public:
  explicit ByteWriter(std::string& output) : output_(output) {}

  template <typename T>
    requires std::is_trivially_copyable_v<T>
  void Write(const T& value) {
    output_.append(reinterpret_cast<const char*>(&value), sizeof(T));
  }

  void WriteVarint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) output_.push_back(static_cast<char>(value | 0x80));
    output_.push_back(static_cast<char>(value));
  }

  // Writes the length and then the bytes.
  void WriteString(std::string_view text) {
    WriteVarint(text.size());
    output_.append(text);
  }

 private:
  std::string& output_;
};

// Reads what ByteWriter wrote from bytes that outlive it. Throws JobError instead of reading past the end.
class ByteReader {
 public:
  explicit ByteReader(std::string_view input) : input_(input) {}

  template <typename T>
    requires std::is_trivially_copyable_v<T>
  T Read() {
    return LoadUnaligned<T>(ReadBytes(sizeof(T)).data());
  }

  uint64_t ReadVarint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = Read<uint8_t>();
      value |= static_cast<uint64_t>(byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
    throw JobError("malformed data: a varint is longer than 10 bytes");
  }

  std::string_view ReadString() { return ReadBytes(ReadVarint()); }

  std::string_view ReadBytes(size_t size) {
    if (size > input_.size()) [[unlikely]] {
      throw JobError("malformed data: {} bytes expected, {} remain", size, input_.size());
    }
    const std::string_view bytes = input_.substr(0, size);
    input_.remove_prefix(size);
    return bytes;
  }

  std::string_view remaining() const { return input_; }

 private:
  std::string_view input_;
};

}  // namespace lockstep
