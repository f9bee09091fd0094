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
    static constexpr auto kInlineMasks = [] {
      std::array<std::array<uint64_t, 2>, kInlineCapacity + 1> masks{};
      for (size_t size = 0; size < masks.size(); ++size) {
        for (size_t index = 4; index < size + 4; ++index) masks[size][index / 8] |= uint64_t{0xff} << index % 8 * 8;
      }
      return masks;
    }();
    const auto& masks = kInlineMasks[std::min(text.size(), kInlineCapacity)];
    const uint64_t prefix = uint64_t{LoadUnaligned<uint32_t>(text.data())} << 32 & masks[0];
    const uint64_t suffix = LoadUnaligned<uint64_t>(text.data() + kPrefixSize) & masks[1];
    // Sizes are unpredictable, and the compiler would turn a conditional expression into a branch.
    const uint64_t pointer_mask = -uint64_t{text.size() > kInlineCapacity};
    const uint64_t tail = suffix ^ ((suffix ^ reinterpret_cast<uintptr_t>(text.data())) & pointer_mask);
    return std::bit_cast<StringRef>(std::array<uint64_t, 2>{prefix | text.size(), tail});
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
