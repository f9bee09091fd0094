#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "formats/text/scalar_reader.h"
#include "plan/table_definition.h"

namespace lockstep {

// What the fast paths know about a declared field, an element, or the whole record.
class JsonField {
 public:
  // Describes the field at `path`. `type` outlives it. `decoded_fields` is sorted, and none contains another.
  JsonField(std::string name, const DataType& type, const FieldPath& path, std::span<const FieldPath> decoded_fields,
            bool uses_iso_8601);

  // Binds this field and those below it to the decoder's columns.
  void Bind(std::span<Column> columns);

  // Returns the field of this ROW whose name is the `size` padded bytes at `name`, or nullptr.
  LOCKSTEP_INLINE JsonField* FindChild(const char* text, size_t size) {
    const uint64_t head = LoadHead(text, size);
    const uint64_t tail = LoadTail(text, size);
    for (size_t index = HashName(head, tail, size);; index = (index + 1) & (slots_.size() - 1)) {
      if (slots_[index] == 0) return nullptr;
      JsonField& child = children[slots_[index] - 1];
      if (child.name_head_ == head && child.name_tail_ == tail && child.name.size() == size &&
          (size <= 16 || std::memcmp(child.name.data(), text, size) == 0)) [[likely]] {
        return &child;
      }
    }
  }

  std::string name;
  const DataType* type;
  ScalarReader reader;  // It has a column if the field is decoded as a whole.
  std::vector<JsonField> children;
  // The columns of this field and of those below it.
  size_t first_column = 0;
  size_t column_count = 0;
  uint64_t last_object_id = 0;  // Of the last object that had this field.

 private:
  LOCKSTEP_INLINE static uint64_t LoadHead(const char* text, size_t size) {
    return LoadUnaligned<uint64_t>(text) & MakeLowMask(size * 8);
  }
  LOCKSTEP_INLINE static uint64_t LoadTail(const char* text, size_t size) {
    return LoadUnaligned<uint64_t>(text + std::max<size_t>(size, 8) - 8) & MakeLowMask(size * 8);
  }
  LOCKSTEP_INLINE size_t HashName(uint64_t head, uint64_t tail, size_t size) const {
    return (head + std::rotl(tail, 29) + size) * multiplier_ >> shift_;
  }

  size_t FillSlots();

  bool is_decoded_whole_ = false;
  uint64_t name_head_ = 0;
  uint64_t name_tail_ = 0;
  uint64_t multiplier_ = 0x9e3779b97f4a7c15;
  int shift_ = 0;
  std::vector<uint32_t> slots_;  // The index of a child plus one, or zero.
};

}  // namespace lockstep
