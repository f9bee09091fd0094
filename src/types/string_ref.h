#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "common/bytes.h"

namespace lockstep {

// A 16-byte string. Up to 12 bytes are stored inline and padded with zeros, so short strings compare and hash as two
// words. A longer string keeps its first 4 bytes inline and points to bytes that it does not own.
class alignas(8) StringRef {
 public:
  static constexpr size_t kInlineCapacity = 12;

  StringRef() = default;

  explicit StringRef(std::string_view text) : size_(static_cast<uint32_t>(text.size())) {
    const char* address = text.data();
    if (!IsInline()) {
      std::memcpy(bytes_, address, kPrefixSize);
      std::memcpy(bytes_ + kPrefixSize, static_cast<const void*>(&address), sizeof(address));
    } else if (size_ != 0) {
      std::memcpy(bytes_, address, size_);
    }
  }

  // The same, but faster. The 12 bytes from text.data() must be readable.
  static StringRef FromPaddedText(std::string_view text) {
    const size_t size = text.size();
    const auto get_mask = [](size_t byte_count) { return ((__uint128_t{1} << (8 * byte_count)) - 1); };
    const uint64_t prefix = LoadUnaligned<uint32_t>(text.data()) & get_mask(std::min(size, kPrefixSize));
    const uint64_t suffix = LoadUnaligned<uint64_t>(text.data() + kPrefixSize) &
                            get_mask(std::clamp(size, kPrefixSize, kInlineCapacity) - kPrefixSize);
    const uint64_t tail = size > kInlineCapacity ? reinterpret_cast<uintptr_t>(text.data()) : suffix;
    return std::bit_cast<StringRef>(std::array<uint64_t, 2>{prefix << 32 | size, tail});
  }

  bool IsInline() const { return size_ <= kInlineCapacity; }
  size_t size() const { return size_; }
  const char* data() const { return IsInline() ? bytes_ : LoadUnaligned<const char*>(bytes_ + kPrefixSize); }

  // Starts to load the first and the last byte of a long string.
  void Prefetch() const {
    if (IsInline()) return;
    __builtin_prefetch(data());
    __builtin_prefetch(data() + size_ - 1);
  }

  // The view of an inline string points into this object.
  std::string_view view() const { return {data(), size_}; }

  // The size with the first 4 bytes, and the other 8 inline bytes or the pointer.
  uint64_t head() const { return LoadUnaligned<uint64_t>(this); }
  uint64_t tail() const { return LoadUnaligned<uint64_t>(bytes_ + kPrefixSize); }

  bool operator==(const StringRef& other) const {
    if (head() != other.head()) return false;
    return tail() == other.tail() || (!IsInline() && std::memcmp(data(), other.data(), size_) == 0);
  }

 private:
  static constexpr size_t kPrefixSize = 4;

  uint32_t size_ = 0;
  char bytes_[kInlineCapacity] = {};
};

static_assert(sizeof(StringRef) == 16);

}  // namespace lockstep
