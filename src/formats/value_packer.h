#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/simd.h"
#include "expression/map_order.h"
#include "formats/output_buffer.h"
#include "plan/subfields.h"
#include "types/column.h"
#include "types/packed_value.h"

namespace lockstep {

// The buffer in which a decoder builds the packed form of the nested values of one column, without a Value. The decoder
// keeps the end of the content, `output`, in a register: each method that takes it returns its new value. Not
// thread-safe.
class ValuePacker {
 public:
  // The bytes of a ROW's field, or of a MAP's key and value. They are empty for a missing field.
  struct Member {
    size_t begin = 0;
    size_t end = 0;
    size_t rank = 0;
  };

  // Starts a value. One that is not finished is discarded.
  char* Start() {
    members_.clear();
    return Reserve(GetAddress(rows_.empty() ? 0 : rows_.back().end));
  }
  void Finish(uint32_t row, const char* output) { rows_.push_back({row, GetOffset(output)}); }

  // Moves the finished values to their rows of `column`. Copying each one at once would wait for its stores.
  void StoreValues(Column& column);

  size_t GetOffset(const char* output) const { return output - bytes_.data(); }
  char* GetAddress(size_t offset) { return bytes_.data() + offset; }

  // Makes room for `size` bytes and for the head of any value.
  LOCKSTEP_INLINE char* Reserve(char* output, size_t size = 0) {
    const size_t free_size = bytes_.data() + bytes_.size() - output;
    return __builtin_expect(size + kSpareSize <= free_size, 1) ? output : Grow(output, size);
  }

  // `text` has Record::kPadding.
  LOCKSTEP_INLINE char* PackString(std::string_view text, char* output) {
    return CopyBlocks(text.begin(), text.size(),
                      PackHead(ValueTag::kString, text.size(), Reserve(output, text.size())));
  }

  char* PackValue(const Value& value, char* output);

  // Corrects the head at the offset `head`, which was written with the length 0.
  LOCKSTEP_INLINE char* SetLength(size_t head, size_t length, char* output) {
    if (length >= 0x80) [[unlikely]] {
      return SetLongLength(head, length, output);
    }
    bytes_[head + 1] = static_cast<char>(length);
    return output;
  }

  // A stack for all open containers. The methods below apply to the members from `first` on, which lie at the end of
  // the content without a gap.
  std::vector<Member>& members() { return members_; }

  // Completes the MAP whose head is at the offset `head`, in the order of ApplyHashMapOrder, and pops its entries. With
  // `is_avro`, they first pass through Avro's table. Returns nullptr if a key is repeated or a bucket is large.
  LOCKSTEP_INLINE char* FinishMap(size_t head, size_t first, bool is_avro, char* output) {
    const size_t entry_count = members_.size() - first;
    if (entry_count == 1) members_.pop_back();
    if (entry_count > 1) {
      if (is_avro && !SortEntries(first, JavaKeyClass::kAvroUtf8, entry_count)) return nullptr;
      if (!SortEntries(first)) return nullptr;
      output = ReorderMembers(first, output);
    }
    return SetLength(head, 2 * entry_count, output);
  }

  // Moves the bytes of the members into the order of the stack, with NULL for the missing ones, and pops them.
  char* ReorderMembers(size_t first, char* output);

 private:
  struct FinishedRow {
    uint32_t row;
    size_t end;
  };

  static constexpr size_t kSpareSize = 128;

  char* Grow(const char* output, size_t size);
  char* SetLongLength(size_t head, size_t length, char* output);
  bool SortEntries(size_t first, JavaKeyClass key_class = JavaKeyClass::kStringData, size_t initial_capacity = 16);

  std::vector<char> bytes_ = std::vector<char>(2 * kSpareSize);
  std::vector<FinishedRow> rows_;
  std::vector<Member> members_;
  OutputBuffer reordered_bytes_;
  std::string value_bytes_;
};

// The keys of a MAP whose entries are packed, or std::nullopt for all.
using PackedKeys = std::optional<std::vector<std::string>>;

PackedKeys ListPackedKeys(const Subfields& subfields);

LOCKSTEP_INLINE inline bool IsPackedKey(const PackedKeys& keys, std::string_view key) {
  if (!keys) return true;
  for (const std::string& packed_key : *keys) {
    if (packed_key == key) return true;
  }
  return false;
}

// The unread input and the end of the packed content. `input` is nullptr if the decoder declines the value.
struct PackCursor {
  const char* input = nullptr;
  char* output = nullptr;
};

}  // namespace lockstep
