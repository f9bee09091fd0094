#include "state/value_set.h"

#include <bit>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace lockstep {
namespace {

constexpr uint32_t kMaxUnindexedSize = 8;
constexpr size_t kMaxByteSize = size_t{1} << 31;

bool IsEqualValue(std::string_view left, std::string_view right) {
  if (left.size() != sizeof(uint64_t) || right.size() != sizeof(uint64_t)) return left == right;
  return LoadUnaligned<uint64_t>(left.data()) == LoadUnaligned<uint64_t>(right.data());
}

}  // namespace

void ValueSet::Insert(std::string_view value) {
  if (index_) {
    uint32_t& entry = FindEntry(value);
    if (entry != 0) return;
    entry = bytes_.size() + 1;
  } else {
    for (ByteReader reader(bytes_); !reader.remaining().empty();) {
      if (IsEqualValue(reader.ReadString(), value)) return;
    }
  }
  Append(value);
  if (size_ > std::max(kMaxUnindexedSize, index_size_ / 2)) GrowIndex();
}

void ValueSet::InsertAll(std::string_view serialized_set) {
  if (size_ != 0) return ForEachValue(serialized_set, [&](std::string_view value) { Insert(value); });
  bytes_ = serialized_set;
  ForEachValue(serialized_set, [&](std::string_view) { ++size_; });
  if (size_ > kMaxUnindexedSize) GrowIndex();
}

uint32_t& ValueSet::FindEntry(std::string_view value) {
  for (uint64_t position = XXH3_64bits(value.data(), value.size());; ++position) {
    uint32_t& entry = index_[position & (index_size_ - 1)];
    if (entry == 0 || IsEqualValue(GetValue(entry - 1), value)) return entry;
  }
}

void ValueSet::Append(std::string_view value) {
  if (bytes_.size() + value.size() > kMaxByteSize) {
    throw JobError("the {} DISTINCT values of one group exceed the limit of {} bytes", size_, kMaxByteSize);
  }
  ByteWriter(bytes_).WriteString(value);
  ++size_;
}

void ValueSet::GrowIndex() {
  index_size_ = std::bit_ceil(size_ * 2 + 1);
  index_ = std::make_unique<uint32_t[]>(index_size_);
  for (ByteReader reader(bytes_); !reader.remaining().empty();) {
    const size_t offset = bytes_.size() - reader.remaining().size();
    const std::string_view value = reader.ReadString();
    uint64_t position = XXH3_64bits(value.data(), value.size());
    while (index_[position & (index_size_ - 1)] != 0) ++position;
    index_[position & (index_size_ - 1)] = offset + 1;
  }
}

}  // namespace lockstep
