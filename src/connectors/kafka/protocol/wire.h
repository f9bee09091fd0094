#pragma once

#include <algorithm>
#include <array>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "common/bytes.h"

// The primitive types of Kafka's protocol. Its "flexible" versions have compact lengths and tagged fields.
namespace lockstep {

using TopicId = std::array<char, 16>;

template <std::integral T>
T SwapBytes(T value) {
  if constexpr (sizeof(T) == 8) return static_cast<T>(__builtin_bswap64(value));
  if constexpr (sizeof(T) == 4) return static_cast<T>(__builtin_bswap32(value));
  if constexpr (sizeof(T) == 2) return static_cast<T>(__builtin_bswap16(value));
  return value;
}

template <std::integral T>
T LoadBigEndian(const char* address) {
  return SwapBytes(LoadUnaligned<T>(address));
}

template <std::integral T>
void StoreBigEndian(T value, char* address) {
  value = SwapBytes(value);
  std::memcpy(address, &value, sizeof(T));
}

constexpr uint64_t EncodeZigzag(int64_t value) { return static_cast<uint64_t>(value) << 1 ^ (value >> 63); }
constexpr int64_t DecodeZigzag(uint64_t value) { return static_cast<int64_t>(value >> 1 ^ -(value & 1)); }

// Builds a message. Each method returns the writer.
class WireWriter {
 public:
  explicit WireWriter(bool is_flexible = true) : is_flexible_(is_flexible) {}

  WireWriter& WriteInt8(int8_t value) { return WriteInteger(value); }
  WireWriter& WriteInt16(int16_t value) { return WriteInteger(value); }
  WireWriter& WriteInt32(int32_t value) { return WriteInteger(value); }
  WireWriter& WriteInt64(int64_t value) { return WriteInteger(value); }
  WireWriter& WriteTopicId(const TopicId& id) { return WriteRaw({id.data(), id.size()}); }
  WireWriter& WriteString(std::string_view text) { return is_flexible_ ? WriteBytes(text) : WriteLegacyString(text); }
  WireWriter& WriteBytes(std::string_view bytes) { return WriteLength(bytes.size()).WriteRaw(bytes); }
  WireWriter& WriteLegacyString(std::string_view text) {
    return WriteInt16(static_cast<int16_t>(text.size())).WriteRaw(text);
  }

  // Begins an array.
  WireWriter& WriteLength(size_t length) {
    if (!is_flexible_) return WriteInt32(static_cast<int32_t>(length));
    ByteWriter(bytes_).WriteVarint(length + 1);
    return *this;
  }
  // Writes a null string, or in a flexible version also a null array.
  WireWriter& WriteNull() { return is_flexible_ ? WriteInt8(0) : WriteInt16(-1); }

  // Ends a structure, which has no tagged fields.
  WireWriter& EndStruct() { return is_flexible_ ? WriteInt8(0) : *this; }

  WireWriter& WriteRaw(std::string_view bytes) {
    bytes_.append(bytes);
    return *this;
  }

  const std::string& bytes() const { return bytes_; }

 private:
  template <std::integral T>
  WireWriter& WriteInteger(T value) {
    ByteWriter(bytes_).Write(SwapBytes(value));
    return *this;
  }

  bool is_flexible_;
  std::string bytes_;
};

// A source of bytes, such as a socket.
class ByteStream {
 public:
  virtual ~ByteStream() = default;

  // Waits for at least one byte, and returns how many it stored. Throws at the end of the stream.
  virtual size_t ReadSome(char* destination, size_t capacity) = 0;
};

// Parses one message as it arrives, so that large fields go from the socket straight into their own buffers.
// Throws TransientError for a malformed message. It never reads past the message.
class WireReader {
 public:
  WireReader(ByteStream& stream, size_t message_size, bool is_flexible = true)
      : stream_(stream), is_flexible_(is_flexible), unread_size_(message_size) {}

  int8_t ReadInt8() { return ReadInteger<int8_t>(); }
  int16_t ReadInt16() { return ReadInteger<int16_t>(); }
  int32_t ReadInt32() { return ReadInteger<int32_t>(); }
  int64_t ReadInt64() { return ReadInteger<int64_t>(); }
  TopicId ReadTopicId();
  uint32_t ReadVarint();

  // Of an array or of bytes. Null counts as empty. The result is at most GetRemainingSize().
  size_t ReadLength();
  std::string ReadString();

  // Calls `read_element` for each structure of an array, and skips the tagged fields after it.
  template <typename Function>
  void ReadStructs(Function&& read_element) {
    for (size_t count = ReadLength(); count > 0; --count) {
      read_element();
      SkipTaggedFields();
    }
  }

  void ReadBytes(char* destination, size_t size);
  void SkipBytes(size_t size);
  void SkipTaggedFields();

  size_t GetRemainingSize() const { return unread_size_ + buffered_.size(); }
  bool IsFullyReceived() const { return unread_size_ == 0; }

 private:
  template <std::integral T>
  T ReadInteger() {
    char bytes[sizeof(T)];
    if (buffered_.size() < sizeof(T)) {
      ReadBytes(bytes, sizeof(T));
    } else {
      std::copy_n(buffered_.begin(), sizeof(T), bytes);
      buffered_.remove_prefix(sizeof(T));
    }
    return LoadBigEndian<T>(bytes);
  }

  void CheckRemainingSize(size_t size) const;
  void FillBuffer();

  ByteStream& stream_;
  const bool is_flexible_;
  size_t unread_size_;  // Of the message, still in the stream.
  std::string_view buffered_;
  std::array<char, 4096> buffer_;
};

}  // namespace lockstep
