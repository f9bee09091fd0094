#pragma once

#include <cstdint>
#include <limits>
#include <memory>
#include <span>
#include <vector>

#include "types/column.h"

namespace lockstep {

// The capacity of an array indexed by slot that has to hold `size` elements. A large array leaves at most 20% unused.
constexpr size_t GetGrownCapacity(size_t size) { return size + (size < 4096 ? size + 2 : size / 4); }

// The key columns of a batch.
struct KeyColumns {
  KeyColumns(std::vector<ColumnPtr> columns, size_t row_count) : columns(std::move(columns)), row_count(row_count) {}

  std::vector<ColumnPtr> columns;
  size_t row_count;
};

// Maps keys to the dense slots 0 to size() - 1, in order of first insertion. A key has any number of columns, also
// none, and equality is that of CompareKeys. The first insertion sets the column types; an empty table allocates
// nothing. The table copies the keys that it inserts. Not thread-safe.
class KeyTable {
 public:
  static constexpr uint32_t kNoSlot = std::numeric_limits<uint32_t>::max();

  // Sets slots[i] to the slot of the key in row rows[i]. A new key gets the slot size().
  void FindOrInsert(const KeyColumns& keys, std::span<const uint32_t> rows, uint32_t* slots);
  // Sets slots[row] for every row.
  void FindOrInsert(const KeyColumns& keys, uint32_t* slots);

  // Like FindOrInsert, but an absent key gets kNoSlot.
  void Find(const KeyColumns& keys, std::span<const uint32_t> rows, uint32_t* slots) const;
  void Find(const KeyColumns& keys, uint32_t* slots) const;

  // Return keys as columns that stay valid and unchanged whatever happens to the table. An empty table has no columns.
  std::vector<ColumnPtr> ExportKeys(std::span<const uint32_t> slots) const;
  std::vector<ColumnPtr> ExportKeyRange(size_t begin_slot, size_t end_slot) const;

  // Keeps only the distinct `kept_slots`, of which kept_slots[i] becomes slot i, and frees the memory of other keys.
  void Compact(std::span<const uint32_t> kept_slots);

  // Makes the index large enough for `key_count` keys.
  void Reserve(size_t key_count);

  size_t size() const { return size_; }

  // The allocated bytes, including unused capacity.
  size_t GetByteSize() const {
    return index_.size() * sizeof(uint32_t) + capacity_ * key_byte_size_ + string_byte_size_;
  }

 private:
  // Calls `resolve_miss(row, hash)` for the slot of each row whose key is not the candidate in its home bucket.
  template <typename Rows, typename ResolveMiss>
  void Probe(const KeyColumns& keys, Rows rows, size_t row_count, uint32_t* slots, ResolveMiss resolve_miss) const;
  template <typename Rows>
  void FindOrInsertRows(const KeyColumns& keys, Rows rows, size_t row_count, uint32_t* slots);
  template <typename Rows>
  void FindRows(const KeyColumns& keys, Rows rows, size_t row_count, uint32_t* slots) const;
  // Returns the position in `index_` of the entry whose slot satisfies `is_equal`, or of the empty entry for `hash`.
  template <typename IsEqual>
  size_t FindPosition(uint32_t hash, IsEqual is_equal) const;

  bool HasPlainIntegerKey(const KeyColumns& keys) const;
  bool IsEqualKey(const KeyColumns& keys, size_t row, uint32_t slot) const;
  void StoreKey(const KeyColumns& keys, size_t row);
  void GrowColumns(const KeyColumns& keys);
  void RebuildIndex(size_t key_count);
  StringRef CopyString(const StringRef& text);

  // Linear probing from a bucket of four entries. An entry is 0 or holds slot + 1 in the bits that address `index_`,
  // and hash bits in the others.
  std::vector<uint32_t> index_;
  std::vector<std::shared_ptr<Column>> columns_;  // Each has `capacity_` rows.
  std::unique_ptr<Column> string_arena_;
  size_t size_ = 0;
  size_t capacity_ = 0;
  size_t index_key_limit_ = 0;
  size_t key_byte_size_ = 0;
  size_t string_byte_size_ = 0;
};

}  // namespace lockstep
