#include "connectors/kafka/protocol/wire.h"

namespace lockstep {

TopicId WireReader::ReadTopicId() {
  TopicId id;
  ReadBytes(id.data(), id.size());
  return id;
}

uint32_t WireReader::ReadVarint() {
  uint32_t value = 0;
  for (int shift = 0; shift < 32; shift += 7) {
    const auto byte = static_cast<uint8_t>(ReadInt8());
    value |= static_cast<uint32_t>(byte & 0x7f) << shift;
    if (byte < 0x80) return value;
  }
  throw TransientError("malformed Kafka response: a varint is longer than 5 bytes");
}

size_t WireReader::ReadLength() {
  const size_t length = is_flexible_ ? std::max(ReadVarint(), 1U) - 1 : std::max(ReadInt32(), 0);
  CheckRemainingSize(length);
  return length;
}

std::string WireReader::ReadString() {
  std::string text(is_flexible_ ? ReadLength() : std::max<int16_t>(ReadInt16(), 0), '\0');
  ReadBytes(text.data(), text.size());
  return text;
}

void WireReader::ReadBytes(char* destination, size_t size) {
  CheckRemainingSize(size);
  while (size > 0) {
    size_t copied_size = 0;
    if (buffered_.empty() && size >= buffer_.size()) {
      copied_size = stream_.ReadSome(destination, size);
      unread_size_ -= copied_size;
    } else {
      if (buffered_.empty()) FillBuffer();
      copied_size = buffered_.copy(destination, size);
      buffered_.remove_prefix(copied_size);
    }
    destination += copied_size;
    size -= copied_size;
  }
}

void WireReader::SkipBytes(size_t size) {
  CheckRemainingSize(size);
  while (size > buffered_.size()) {
    size -= buffered_.size();
    FillBuffer();
  }
  buffered_.remove_prefix(size);
}

void WireReader::SkipTaggedFields() {
  if (!is_flexible_) return;
  for (uint32_t count = ReadVarint(); count > 0; --count) {
    ReadVarint();
    SkipBytes(ReadVarint());
  }
}

void WireReader::CheckRemainingSize(size_t size) const {
  if (size > GetRemainingSize()) {
    throw TransientError("malformed Kafka response: {} bytes expected, {} remain", size, GetRemainingSize());
  }
}

void WireReader::FillBuffer() {
  buffered_ = {buffer_.data(), stream_.ReadSome(buffer_.data(), std::min(buffer_.size(), unread_size_))};
  unread_size_ -= buffered_.size();
}

}  // namespace lockstep
