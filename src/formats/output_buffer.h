#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

namespace lockstep {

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
