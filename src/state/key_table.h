#pragma once

#include <cstdint>
#include <limits>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "state/key_codec.h"
#include "state/row_list.h"
#include "state/slot_array.h"
#include "types/column.h"

namespace lockstep {

// The key columns of a batch.
struct KeyColumns {
  KeyColumns(std::vector<ColumnPtr> columns, size_t row_count) : columns(std::move(columns)), row_count(row_count) {}

  std::vector<ColumnPtr> columns;
  size_t row_count;
};

// Maps keys to the dense slots 0 to size() - 1, in order of first insertion. A key has any number of columns, also
// none, and equality is that of CompareKeys. The first insertion sets the column types; an empty table allocates
// nothing. The table copies the keys that it inserts.
//
// Each key can have a record of the caller's, which lies directly after it, so that one cache miss loads both. Records
// are unaligned, moved with memcpy and never destructed. Their addresses are valid until a call adds or removes keys.
// Not thread-safe.
class KeyTable {
 public:
  static constexpr uint32_t kNoSlot = std::numeric_limits<uint32_t>::max();

  KeyTable() = default;

  // A new record is a copy of `initial_record`, which must outlive the table. A lookup prefetches the first
  // `prefetched_size` bytes of a record.
  explicit KeyTable(std::string_view initial_record, uint32_t prefetched_size = UINT32_MAX)
      : initial_record_(initial_record), prefetched_size_(prefetched_size) {}

  // Sets slots[i] to the slot of the key in row rows[i], and records[i] to its record unless `records` is nullptr. A
  // new key gets the slot size(). If there is `is_selected`, the rows with is_selected[i] == 0, which are not all,
  // insert nothing and get the slot of any key; that is faster than a list if they are few.
  void FindOrInsert(const KeyColumns& keys, RowList rows, uint32_t* slots, char** records = nullptr,
                    const uint8_t* is_selected = nullptr);
  void FindOrInsert(const KeyColumns& keys, std::span<const uint32_t> rows, uint32_t* slots) {
    FindOrInsert(keys, RowList(rows), slots);
  }
  void FindOrInsert(const KeyColumns& keys, uint32_t* slots) { FindOrInsert(keys, RowList(0, keys.row_count), slots); }

  // Like FindOrInsert, but an absent key gets kNoSlot and nullptr.
  void Find(const KeyColumns& keys, RowList rows, uint32_t* slots, char** records = nullptr) const;
  void Find(const KeyColumns& keys, std::span<const uint32_t> rows, uint32_t* slots) const {
    Find(keys, RowList(rows), slots);
  }
  void Find(const KeyColumns& keys, uint32_t* slots) const { Find(keys, RowList(0, keys.row_count), slots); }

  char* GetRecord(uint32_t slot) const { return entries_.GetRecord(slot) + GetKeySize(); }

  // Return keys as columns that stay valid and unchanged whatever happens to the table. An empty table has no columns.
  // Unless `records` is nullptr, records[i] is set to the record of slots[i].
  std::vector<ColumnPtr> ExportKeys(RowList slots, char** records = nullptr) const;
  std::vector<ColumnPtr> ExportKeys(std::span<const uint32_t> slots) const { return ExportKeys(RowList(slots)); }
  std::vector<ColumnPtr> ExportKeyRange(size_t begin_slot, size_t end_slot) const {
    return ExportKeys(RowList(begin_slot, end_slot - begin_slot));
  }

  // Returns a view of the current keys for GetRecord and ExportKeys. Other threads may use it while this table gets
  // more keys and after it is destroyed, but not after Compact. They may read the records that are not written
  // meanwhile.
  std::shared_ptr<const KeyTable> ShareRecords() const;

  // Keeps only the distinct `kept_slots`, of which kept_slots[i] is at least i and becomes slot i, and frees the memory
  // of other keys.
  void Compact(std::span<const uint32_t> kept_slots);

  // Makes the index large enough for `key_count` keys.
  void Reserve(size_t key_count);

  // Frees the index of a table that is unlikely to get more lookups. FindOrInsert builds it again; Find must not be
  // called before that.
  void ReleaseIndex();

  size_t size() const { return entries_.size(); }

  // The allocated bytes, including unused capacity.
  size_t GetByteSize() const {
    return index_.size() * sizeof(uint32_t) + entries_.GetByteSize() + codec_.GetByteSize();
  }

 private:
  struct Chunk;

  size_t GetKeySize() const { return codec_.word_count() * sizeof(uint64_t); }

  // Calls `resolve_miss(chunk, index, word_count)` for the slot of each row whose key is not that of its candidate.
  template <typename ResolveMiss>
  void Probe(const KeyColumns& keys, RowList rows, uint32_t* slots, char** records, const uint8_t* is_selected,
             ResolveMiss resolve_miss) const;
  // Sets each row's slot and record to a candidate that has its hash bits, or else to any, and flags the wrong ones.
  void MatchCandidates(Chunk& chunk) const;
  // The functions that take `word_count` are inlined where it is a constant.
  void FindCandidates(Chunk& chunk, size_t word_count) const;
  void CompareCandidates(Chunk& chunk, size_t word_count) const;
  // Returns the position in `index_` of the entry of the chunk's key `index`, or of the empty entry for it.
  size_t FindPosition(const Chunk& chunk, size_t index, size_t word_count) const;

  uint32_t FindOrInsertKey(const Chunk& chunk, size_t index, size_t word_count);
  void InsertFirstKey(const KeyColumns& keys, RowList rows);
  void RebuildIndex(size_t key_count);

  std::string_view initial_record_;
  uint32_t prefetched_size_ = 0;
  KeyCodec codec_;
  SlotArray entries_;            // The words of a key, then its record.
  std::vector<uint32_t> index_;  // The entries of a KeyIndex.
  size_t index_key_limit_ = 0;
};

}  // namespace lockstep
