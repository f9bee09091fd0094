#include "formats/value_packer.h"

#include <array>
#include <span>

namespace lockstep {

void ValuePacker::StoreValues(Column& column) {
  if (rows_.empty()) return;
  char* copy = column.AllocateString(rows_.back().end);
  std::copy_n(bytes_.data(), rows_.back().end, copy);
  size_t begin = 0;
  for (const auto [row, end] : rows_) {
    column.mutable_data<StringRef>()[row] = StringRef::FromPaddedText({copy + begin, copy + end});
    if (GetValueTag(copy + begin) == ValueTag::kNull) column.SetNull(row);
    begin = end;
  }
  rows_.clear();
}

char* ValuePacker::Grow(const char* output, size_t size) {
  const size_t offset = GetOffset(output);
  bytes_.resize(std::max(offset + size + kSpareSize, 2 * bytes_.size()));
  return GetAddress(offset);
}

char* ValuePacker::PackValue(const Value& value, char* output) {
  value_bytes_.clear();
  ByteWriter writer(value_bytes_);
  WriteValue(value, writer);
  return std::ranges::copy(value_bytes_, Reserve(output, value_bytes_.size())).out;
}

char* ValuePacker::SetLongLength(size_t head, size_t length, char* output) {
  output = Reserve(output);
  const size_t added_size = GetPackedHeadSize(length) - GetPackedHeadSize(0);
  std::copy_backward(GetAddress(head), output, output + added_size);
  PackHead(ValueTag::kContainer, length, GetAddress(head));
  return output + added_size;
}

bool ValuePacker::SortEntries(size_t first, JavaKeyClass key_class, size_t initial_capacity) {
  const std::span<Member> entries = std::span(members_).subspan(first);
  const auto get_key = [&](const Member& entry) {
    const char* position = GetAddress(entry.begin);
    return ConsumePackedString(position);
  };
  // With more keys in one of its first 16 buckets, Java's table would have grown early or reordered that bucket.
  constexpr size_t kMaxBucketSize = 8;
  std::array<uint8_t, 16> bucket_sizes{};
  for (size_t count = 0; count < entries.size(); ++count) {
    Member entry = entries[count];
    entry.rank = FindHashMapBucket(get_key(entry), entries.size(), key_class, initial_capacity);
    if (++bucket_sizes[entry.rank % bucket_sizes.size()] > kMaxBucketSize) return false;
    size_t index = count;
    for (; index > 0 && entries[index - 1].rank > entry.rank; --index) entries[index] = entries[index - 1];
    entries[index] = entry;
    for (; index > 0 && entries[index - 1].rank == entry.rank; --index) {
      if (get_key(entries[index - 1]) == get_key(entry)) return false;
    }
  }
  return true;
}

char* ValuePacker::ReorderMembers(size_t first, char* output) {
  const std::span<const Member> members = std::span(members_).subspan(first);
  output = Reserve(output, members.size());
  reordered_bytes_.Clear();
  for (const Member& member : members) {
    if (member.end == 0) reordered_bytes_.Append(static_cast<char>(ValueTag::kNull));
    reordered_bytes_.AppendPadded({GetAddress(member.begin), GetAddress(member.end)});
    output -= member.end - member.begin;
  }
  output = std::ranges::copy(reordered_bytes_.view(), output).out;
  members_.resize(first);
  return output;
}

PackedKeys ListPackedKeys(const Subfields& subfields) {
  if (subfields.is_whole) return std::nullopt;
  std::vector<std::string> keys;
  keys.reserve(subfields.members.size());
  for (const auto& [key, member] : subfields.members) keys.push_back(key);
  return keys;
}

}  // namespace lockstep
