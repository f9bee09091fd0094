#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "native/aggregate/input_prefetch.h"
#include "native/aggregate/row_chunk.h"
#include "plan/order_sensitivity.h"
#include "types/column.h"

namespace lockstep {

// The primitives from which aggregate functions are computed. All skip NULL arguments.
enum class AccumulatorKind {
  kCount,
  kShortCount,  // A kCount in half the memory, for an owner that keeps it below 2^32.
  kSum,         // NULL without values. Integers wrap in 64 bits; the value after a DECIMAL overflow restarts it.
  kDecimalSum,  // Starts at 0, and is kDecimalOverflow for good after an overflow.
  kMin,
  kMax,
  kFirstValue,
  kLastValue,
  kListAgg,
  kDistinctValues,  // The bytes of a ValueSet of the arguments' elements.
};

inline constexpr Int128 kDecimalOverflow = static_cast<Int128>(UInt128{1} << 127);

// Of kDistinctValues partials. The precision tells them from the BYTES values of other accumulators.
inline DataType GetValueSetType() { return {.kind = TypeKind::kBytes, .precision = 1}; }

struct AccumulatorSpec {
  AccumulatorKind kind = AccumulatorKind::kCount;
  DataType argument_type;
  int argument_column = -1;  // -1 for COUNT(*).
  int filter_column = -1;    // A BOOLEAN column, or -1.
  std::string delimiter;     // kListAgg only.

  bool operator==(const AccumulatorSpec& other) const = default;
};

inline constexpr size_t kMaxFusedCountCount = 2;

// Consecutive rows of one column, each with the record of its group.
struct AccumulatorInput {
  const Column* column = nullptr;  // nullptr for COUNT(*).
  size_t first_row = 0;
  std::span<char* const> records;             // A row whose record is nullptr is skipped.
  const ChunkSelection* selection = nullptr;  // The rows to use, none of which is NULL; nullptr for all rows.
  size_t offset = 0;                          // Of the accumulator's state in each record.
  // Of up to kMaxFusedCountCount counts that Update increments for the same rows. Only for accumulators that own no
  // heap memory.
  std::span<const size_t> count_offsets;
  // All rows of `selection` have one record, so Update may keep the state in registers. There is no count offset.
  bool has_single_record = false;
  const InputPrefetch* prefetch = nullptr;  // Used if there is no `selection`.

  // Calls `function(state, row)` in row order.
  template <typename Function>
  [[gnu::always_inline]] void ForEachRow(Function function) const {
    const auto visit = [function, records = records, offset = offset, first_row = first_row](size_t index) {
      if (records[index] != nullptr) function(records[index] + offset, first_row + index);
    };
    if (selection != nullptr) {
      for (const uint16_t index : selection->rows()) visit(index);
    } else if (prefetch != nullptr) {
      prefetch->ForEachIndex(visit);
    } else {
#pragma clang loop unroll_count(4)
      for (size_t index = 0, count = records.size(); index < count; ++index) visit(index);
    }
  }
};

// The operations on one accumulator's state, which is unaligned and can be moved with memcpy. A partial is a state as
// a column value. Merging a partial into an initial state reproduces its state, and merging the partial of one row
// equals updating with that row. `heap_bytes` tracks the memory that states own. Immutable.
class ColumnAccumulator {
 public:
  virtual ~ColumnAccumulator() = default;

  virtual std::string GetInitialState() const = 0;
  virtual DataType GetPartialType() const = 0;

  virtual void Update(const AccumulatorInput& arguments, uint64_t& heap_bytes) const = 0;
  virtual void Merge(const AccumulatorInput& partials, uint64_t& heap_bytes) const = 0;
  virtual void MergeState(const char* source, char* target, uint64_t& heap_bytes) const = 0;

  // Writes the partial of each record to the rows of `partials` from `first_row` on.
  virtual void Export(std::span<char* const> records, size_t offset, Column& partials, size_t first_row) const = 0;

  virtual bool OwnsHeapMemory() const { return false; }
  virtual void Destroy(char* /*state*/, uint64_t& /*heap_bytes*/) const {}
};

std::unique_ptr<ColumnAccumulator> CreateAccumulator(const AccumulatorSpec& spec);

// The part of CreateAccumulator for states of variable size: distinct values, and everything over strings.
std::unique_ptr<ColumnAccumulator> CreateHeapAccumulator(const AccumulatorSpec& spec);

// Returns a column of `type` with the values of one kDistinctValues partial.
ColumnPtr DecodeDistinctValues(std::string_view partial, const DataType& type);

}  // namespace lockstep
