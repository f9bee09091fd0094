#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "common/bytes.h"

namespace lockstep {

// A set of byte strings in order of first insertion. The values lie in one buffer, which is also the serialized form;
// a set of more than a few values has an index too. Not thread-safe.
class ValueSet {
 public:
  static uint32_t HashValue(std::string_view value);

  // `hash` is HashValue(value).
  void Insert(std::string_view value, uint32_t hash);

  // Starts loading what Insert reads first, so that the cache misses of several sets overlap.
  void Prefetch(uint32_t hash) const {
    __builtin_prefetch(index_ ? static_cast<const void*>(&index_[hash & (index_size_ - 1)]) : bytes_.data());
    __builtin_prefetch(bytes_.data() + bytes_.size());
  }

  // Inserts the values of another set's bytes(), in their order.
  void InsertAll(std::string_view serialized_set);

  // The values, each as ByteWriter::WriteString writes it.
  std::string_view bytes() const { return bytes_; }

  size_t GetByteSize() const { return sizeof(*this) + bytes_.capacity() + index_size_ * sizeof(uint32_t); }

 private:
  std::string_view GetValue(size_t offset) const { return ByteReader(bytes().substr(offset)).ReadString(); }
  uint32_t& FindEntry(std::string_view value, uint32_t hash);
  void Append(std::string_view value);
  void RebuildIndex();

  std::string bytes_;
  // Linear probing. An entry is 0, or has a value's offset in `bytes_` plus 1 under `offset_mask_` and hash bits above.
  std::unique_ptr<uint32_t[]> index_;
  uint32_t offset_mask_ = 0;
  uint32_t index_size_ = 0;
  uint32_t size_ = 0;
};

template <typename Function>
void ForEachValue(std::string_view serialized_set, Function function) {
  for (ByteReader reader(serialized_set); !reader.remaining().empty();) function(reader.ReadString());
}

}  // namespace lockstep
