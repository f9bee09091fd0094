#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <vector>

namespace lockstep {

inline constexpr size_t kCopyBlockSize = 32;

// Copies short text faster than memcpy. It reads and writes up to kCopyBlockSize bytes past its end.
inline char* CopyBlocks(const char* source, size_t size, char* output) {
  std::memcpy(output, source, kCopyBlockSize);
  for (size_t index = kCopyBlockSize; index < size; index += kCopyBlockSize) {
    std::memcpy(output + index, source + index, kCopyBlockSize);
    asm("");  // Keeps the loop from becoming a call to memcpy.
  }
  return output + size;
}

// A growing buffer that is written through a raw cursor, so that a writer may store whole words past its text.
class OutputBuffer {
 public:
  // Returns the end of the content, with room for `size` bytes. It invalidates earlier pointers.
  char* Reserve(size_t size) {
    if (size_ + size > bytes_.size()) [[unlikely]] {
      bytes_.resize(std::max(size_ + size, bytes_.size() * 2));
    }
    return bytes_.data() + size_;
  }

  // Makes the content end at `end`.
  void Commit(const char* end) { size_ = end - bytes_.data(); }

  void Append(std::string_view text) { Commit(std::ranges::copy(text, Reserve(text.size())).out); }
  void Append(char character) {
    *Reserve(1) = character;
    ++size_;
  }

  // kCopyBlockSize bytes after `text` must be readable.
  void AppendPadded(std::string_view text) {
    Commit(CopyBlocks(text.data(), text.size(), Reserve(text.size() + kCopyBlockSize)));
  }

  void AppendVarint(uint64_t value) {
    char* position = Reserve(10);
    for (; value >= 0x80; value >>= 7) *position++ = static_cast<char>(value | 0x80);
    *position = static_cast<char>(value);
    Commit(position + 1);
  }

  std::string_view view() const { return {bytes_.data(), size_}; }
  size_t size() const { return size_; }
  void Clear() { size_ = 0; }

 private:
  std::vector<char> bytes_;
  size_t size_ = 0;
};

// Implements Encoder::Encode with `write_row(row)`, which appends one payload to `buffer`.
template <typename WriteRow>
void EncodeRows(size_t row_count, std::string_view terminator, OutputBuffer& buffer, std::string& output,
                std::vector<size_t>& row_ends, const WriteRow& write_row) {
  constexpr size_t kFlushSize = 16 << 10;  // Stays in the L1 cache.
  buffer.Clear();
  for (size_t row = 0; row < row_count; ++row) {
    write_row(row);
    for (const char character : terminator) buffer.Append(character);
    row_ends.push_back(output.size() + buffer.size());
    if (buffer.size() >= kFlushSize || row + 1 == row_count) {
      output.append(buffer.view());
      buffer.Clear();
    }
  }
}

}  // namespace lockstep
