#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "state/state_block.h"
#include "types/batch.h"

namespace lockstep {

inline constexpr uint32_t kNoRow = std::numeric_limits<uint32_t>::max();

// Returns the row indexes from `begin` up to `end`.
std::vector<uint32_t> MakeRowRange(size_t begin, size_t end);

std::vector<DataType> GetColumnTypes(const Schema& schema);

template <typename T>
std::vector<T> SelectElements(const std::vector<T>& elements, std::span<const int> indexes) {
  std::vector<T> selection;
  selection.reserve(indexes.size());
  for (const int index : indexes) selection.push_back(elements[index]);
  return selection;
}

// Moves element kept_indexes[i] to index i, and removes the others. `kept_indexes` ascend.
template <typename T>
void KeepElements(std::span<const uint32_t> kept_indexes, std::vector<T>& elements) {
  for (size_t index = 0; index < kept_indexes.size(); ++index)
    elements[index] = std::move(elements[kept_indexes[index]]);
  elements.resize(kept_indexes.size());
}

// Returns, for each of `size` elements, its index in `kept_indexes` or kNoRow.
std::vector<uint32_t> InvertSelection(std::span<const uint32_t> kept_indexes, size_t size);

ColumnPtr MakeBigIntColumn(std::span<const int64_t> values);

// Whether `rows` contains kNoRow.
bool HasMissingRow(std::span<const uint32_t> rows);

// Like TakeRows, but kNoRow gives NULL.
ColumnPtr TakeRowsOrNulls(const Column& source, std::span<const uint32_t> rows);

// Makes `column` own the bytes of its strings from `first_row` on, and returns their size.
size_t CopyStrings(Column& column, size_t first_row);

// Numbers the blocks of one operator instance across its snapshots.
class BlockIdSequence {
 public:
  uint64_t GenerateId() { return next_id_++; }

 private:
  uint64_t next_id_ = 0;
};

// Returns some rows of a snapshot. Any thread may call it, even after their source is destroyed.
using RowReader = std::function<Batch(std::span<const uint32_t> rows)>;

// Append-only columns that own their string bytes. Not thread-safe.
class RowStore {
 public:
  explicit RowStore(std::span<const DataType> types);

  void Append(std::span<const ColumnPtr> columns, std::span<const uint32_t> rows);

  // Makes room for `row_count` rows in all.
  void Reserve(size_t row_count);

  // Keeps only `kept_rows`, of which kept_rows[i] becomes row i, and frees the memory of the others.
  void Compact(std::span<const uint32_t> kept_rows);

  // The same for ascending `kept_rows`, in a store that will grow again: it keeps the capacity unless few rows remain.
  void CompactInPlace(std::span<const uint32_t> kept_rows);

  void PrefetchRows(std::span<const uint32_t> rows) const;

  // Append changes these columns, so they must not leave the operator. Rows taken from them stay valid and unchanged.
  const Batch& rows() const { return rows_; }
  size_t size() const { return rows_.row_count; }

  // The allocated bytes, including unused capacity.
  size_t GetByteSize() const { return capacity_ * row_byte_size_ + string_byte_size_; }

  // Shares the current rows. It copies only their NULL flags.
  RowReader PinRows() const;

  // Writes all rows. Only the blocks that have changed since the previous call are copied, and later.
  void Snapshot(const std::string& header, BlockIdSequence& block_ids, StateWriter& writer);

 private:
  struct WrittenBlock {
    uint64_t block_id = 0;
    size_t row_count = 0;
  };

  std::vector<std::shared_ptr<Column>> columns_;
  Batch rows_;
  size_t capacity_ = 0;
  size_t row_byte_size_ = 0;
  size_t string_byte_size_ = 0;
  std::vector<WrittenBlock> written_blocks_;
};

// Returns the given rows of `columns` with their own string bytes.
Batch CopyRows(std::span<const ColumnPtr> columns, std::span<const uint32_t> rows);

// Writes the given rows of `source` as new blocks.
void WriteBlocks(const std::string& header, const Batch& source, std::span<const uint32_t> rows,
                 BlockIdSequence& block_ids, StateWriter& writer);

// The same, but the writer reads the rows later.
void WriteDeferredBlocks(const std::string& header, const RowReader& read_rows, std::vector<uint32_t> rows,
                         BlockIdSequence& block_ids, StateWriter& writer);

}  // namespace lockstep
