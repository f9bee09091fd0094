#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "state/row_list.h"
#include "types/column.h"

namespace lockstep {

// The capacity of an array indexed by slot that has to hold `size` elements. A large array leaves at most 20% unused.
constexpr size_t GetGrownCapacity(size_t size) { return size + (size < 4096 ? size + 2 : size / 4); }

// Packs the keys of one KeyTable into a fixed number of 64-bit words, so that a key of any types is hashed and compared
// in one loop and stored in one cache line. Equal keys have equal words. What the words cannot hold is the key's
// remainder, which this object stores by slot: NULL flags, and the strings that are too long for their field, whose
// words have only a hash. Not thread-safe.
class KeyCodec {
 public:
  using Columns = std::span<const ColumnPtr>;

  static constexpr size_t kMaxRowCount = 512;

  KeyCodec() = default;

  // Takes the types of `columns`, and chooses the width of each string field from the strings in `sample_rows`.
  KeyCodec(Columns columns, RowList sample_rows);

  size_t word_count() const { return word_count_; }

  struct EncodedKeys {
    const uint64_t* words = nullptr;  // word_count() for each row.
    bool has_remainders = false;      // If false, the words alone decide equality with the stored keys.
  };

  // The result points to `words`, which has room for it, or into `columns`. There are 1 to kMaxRowCount `rows`.
  EncodedKeys Encode(Columns columns, RowList rows, uint64_t* words) const;

  // Sets is_different[i] to 1 if the remainder of row rows[i] differs from that of slots[i]. Unless is_different[i] is
  // 1 already, their words must be equal.
  void CompareRemainders(Columns columns, RowList rows, const uint32_t* slots, uint8_t* is_different) const;

  // Required if the row was encoded with `has_remainders`. `slot` is above all earlier slots.
  void StoreRemainder(Columns columns, size_t row, uint32_t slot);

  // Returns the keys of `slots`, whose words are at `addresses`, as columns that do not depend on this object.
  std::vector<ColumnPtr> Decode(RowList slots, std::span<char* const> addresses) const;

  // Keeps only the remainders of `kept_slots`, of which kept_slots[i] becomes slot i.
  void Compact(std::span<const uint32_t> kept_slots);

  // Returns a codec for Decode alone, which other threads may use while this one changes.
  KeyCodec ShareRemainders() const;

  size_t GetByteSize() const { return byte_size_; }

 private:
  struct KeyField {
    DataType type;
    size_t first_word = 0;
    size_t word_count = 0;
    // By slot, up to the last slot that has a NULL or a long string.
    std::vector<uint8_t> nulls;
    std::vector<StringRef> long_strings;

    bool IsNull(size_t slot) const { return slot < nulls.size() && nulls[slot] != 0; }
  };

  // Writes the field of each row `stride` words after that of the previous one.
  static EncodedKeys EncodeField(const KeyField& field, const Column& column, RowList rows, uint64_t* words,
                                 size_t stride);
  template <typename T>
  void AppendElement(std::vector<T>& elements, size_t slot, const T& element);
  void AppendLongString(KeyField& field, size_t slot, const StringRef& text);
  void DecodeStrings(const KeyField& field, RowList slots, std::span<char* const> addresses, Column& column) const;

  std::vector<KeyField> fields_;
  size_t word_count_ = 0;
  std::unique_ptr<Column> string_arena_;
  size_t byte_size_ = 0;
};

}  // namespace lockstep
