#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "types/column.h"

namespace lockstep {

// Each row's rank in the canonical order. A column that the stream does not have is nullptr.
struct RowOrder {
  // BIGINT: the watermark that the consumer has when the row arrives. Absent if no row can be late.
  ColumnPtr watermarks;
  // BIGINT: with `watermarks`, the OrderKey of a source row. Rows that a serial operator emits have partition id -1 and
  // a sequence number as position.
  ColumnPtr partition_ids;
  ColumnPtr positions;
  // BYTES: the rank of a row that a timer emitted, as bytes that compare with memcmp (native/sort_key.h).
  ColumnPtr sort_keys;
  // BIGINT, only for source rows in append order: a number that ascends with the steps of all tables that meet in an
  // operator. It replaces the watermark in the OrderKey, and both are constant over a run of one partition's rows.
  ColumnPtr step_numbers;

  // The first component of the OrderKey.
  const ColumnPtr& GetRanks() const { return step_numbers ? step_numbers : watermarks; }
};

inline constexpr std::array kOrderColumns = {&RowOrder::watermarks, &RowOrder::partition_ids, &RowOrder::positions,
                                             &RowOrder::sort_keys, &RowOrder::step_numbers};

// Rows in columnar form. Copies share the immutable columns. A batch without rows may also be without columns.
struct Batch {
  size_t row_count = 0;
  std::vector<ColumnPtr> columns;
  RowOrder order;

  Row GetRow(size_t row) const;
  size_t ComputeByteSize() const;
};

Batch MakeBatch(std::span<const DataType> types, std::span<const Row> rows);

// Returns the given rows of `source`, with their order columns.
Batch TakeRows(const Batch& source, std::span<const uint32_t> rows);

// The rows from `begin` up to `end` of a batch that outlives the slice.
struct BatchSlice {
  const Batch* batch = nullptr;
  size_t begin = 0;
  size_t end = 0;
};

// Concatenates slices with equal column types. If the permutation `source_rows` is not empty, row i of the result is
// row source_rows[i] of the concatenation. An order column is kept if every slice has it, except that missing
// watermarks become kMinWatermark.
Batch ConcatenateSlices(std::span<const BatchSlice> slices, std::span<const uint32_t> source_rows = {});
Batch ConcatenateBatches(std::span<const Batch> batches);

}  // namespace lockstep
