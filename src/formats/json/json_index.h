#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace lockstep {

// The delimiters of a few JSON records: their brackets, commas and colons outside strings. They are numbered across the
// records. Not thread-safe.
class JsonIndex {
 public:
  // Views of the arrays, by delimiter number. They are valid until the index changes.
  struct Delimiters {
    const char* symbols;
    const uint16_t* offsets;  // In the record.
    const uint16_t* lengths;  // For an opening bracket: the number of delimiters up to and including its partner.
                              // Otherwise 0.

    // Returns the delimiter after the value that follows `delimiter`.
    uint32_t FindValueEnd(uint32_t delimiter) const { return delimiter + 1 + lengths[delimiter + 1]; }
  };

  static constexpr uint32_t kDeclined = ~uint32_t{0};

  uint32_t size() const { return size_; }
  Delimiters GetDelimiters() const { return {symbols_.data(), offsets_.data(), lengths_.data()}; }

  // Indexes `payloads`, which have Record::kPadding, and sets each of `openers` to its record's first delimiter or to
  // kDeclined. An accepted record is a pair of braces, is valid UTF-8, has only valid escapes and none outside
  // strings, and has at most one string between two delimiters. What else lies between them is not checked, nor that
  // inner brackets pair with their own kind.
  void Build(std::span<const std::string_view> payloads, uint32_t* openers);

  // If false, no record has whitespace outside its strings.
  bool has_spacing() const { return has_spacing_; }

 private:
  bool PairBrackets(uint32_t first, uint32_t end);

  std::vector<uint64_t> mask_storage_;
  bool has_spacing_ = false;
  uint32_t size_ = 0;
  std::vector<char> symbols_;
  std::vector<uint16_t> offsets_;
  std::vector<uint16_t> lengths_;
};

}  // namespace lockstep
