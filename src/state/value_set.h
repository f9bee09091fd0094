#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <memory>
#include <string_view>

#include "common/bytes.h"

namespace lockstep {

// Removes the first value from the bytes of a ValueSet, and returns it.
inline std::string_view TakeFirstValue(std::string_view& serialized_set) {
  const auto size = static_cast<uint8_t>(serialized_set.front());
  if (size < 0x80 && size < serialized_set.size()) [[likely]] {  // The length is a varint of one byte.
    const std::string_view value(serialized_set.data() + 1, size);
    serialized_set.remove_prefix(size + 1);
    return value;
  }
  ByteReader reader(serialized_set);
  const std::string_view value = reader.ReadString();
  serialized_set = reader.remaining();
  return value;
}

template <typename Function>
void ForEachValue(std::string_view serialized_set, Function function) {
  while (!serialized_set.empty()) function(TakeFirstValue(serialized_set));
}

// A set of byte strings in order of first insertion. The values lie in one buffer, which is also the serialized form. A
// set of a few short values allocates nothing, and a large one has an index too. Not thread-safe.
class ValueSet {
 public:
  static constexpr size_t kLargeByteSize = size_t{256} << 20;  // An eighth of the maximum.

  static uint32_t HashValue(std::string_view value);

  // Returns how often the calling thread has grown the buffer of any set beyond twice kLargeByteSize.
  static uint64_t GetLargeGrowthCount();

  // `hash` is HashValue(value).
  void Insert(std::string_view value, uint32_t hash);

  // Starts loading what Insert reads first, so that the cache misses of several sets overlap.
  void Prefetch(uint32_t hash) const {
    if (index_) __builtin_prefetch(&index_[hash & (index_size_ - 1)]);
    __builtin_prefetch(bytes().data() + byte_size_);
  }

  // Inserts the values of another set's bytes(), in their order.
  void InsertAll(std::string_view serialized_set);

  // The values, each as ByteWriter::WriteString writes it.
  std::string_view bytes() const { return {heap_bytes_ ? heap_bytes_.get() : inline_bytes_.data(), byte_size_}; }

  // If the set is large and `padding` bytes after bytes() are readable, returns an owner that keeps bytes() valid and
  // unchanged whatever happens to the set. Otherwise returns nullptr. Insertions write to the padding, so other
  // threads must not read it.
  std::shared_ptr<const void> ShareBytes(size_t padding) const {
    return byte_size_ >= kMinSharedSize && byte_size_ + padding <= GetCapacity(byte_size_) ? heap_bytes_ : nullptr;
  }

  size_t GetByteSize() const {
    return sizeof(*this) + (heap_bytes_ ? GetCapacity(byte_size_) : 0) + index_size_ * sizeof(uint32_t);
  }

 private:
  static constexpr size_t kInlineSize = 72;  // The object then has the size of two cache lines.
  static constexpr size_t kMaxUnindexedSize = 16;
  static constexpr size_t kMinSharedSize = 1024;

  // With its reference counts, a buffer on the heap fills a size class of the allocator.
  static size_t GetCapacity(size_t byte_size) {
    constexpr size_t kMinAllocationSize = 256;
    constexpr size_t kHeaderSize = 32;
    if (byte_size <= kInlineSize) return kInlineSize;
    return std::max(std::bit_ceil(byte_size + kHeaderSize), kMinAllocationSize) - kHeaderSize;
  }

  bool HasUnindexedValue(std::string_view value, uint32_t hash) const;
  uint32_t& FindEntry(std::string_view value, uint32_t hash);
  void Append(std::string_view value);
  // Returns `size` further bytes for the caller to fill.
  char* ExtendBytes(size_t size);
  void RebuildIndex();

  std::array<char, kMaxUnindexedSize> tags_{};  // Until there is an index: one byte of each value's hash.
  // Linear probing. An entry is 0, or has a value's offset in bytes() plus 1 under `offset_mask_` and hash bits above.
  std::unique_ptr<uint32_t[]> index_;
  std::shared_ptr<char[]> heap_bytes_;
  uint32_t offset_mask_ = 0;
  uint32_t index_size_ = 0;
  uint32_t size_ = 0;
  uint32_t byte_size_ = 0;
  std::array<char, kInlineSize> inline_bytes_;
};

}  // namespace lockstep
