#include "native/aggregate/record_layout.h"

#include <gtest/gtest.h>

#include "native/row_store.h"
#include "types/decimal.h"

namespace lockstep {
namespace {

Int128 ExportSum(const RecordLayout& layout, char* record) {
  std::vector<ColumnPtr> partials;
  layout.Export({&record, 1}, partials);
  return partials[0]->data<Int128>()[0];
}

TEST(RecordLayoutTest, CountExceeds32BitsInThePassOfAnotherAccumulator) {
  const RecordLayout layout({{AccumulatorKind::kCount}, {AccumulatorKind::kSum, {TypeKind::kBigInt}, 0}});
  std::string record = layout.initial_record();
  const std::vector<char*> records(3, record.data());
  const std::vector<ColumnPtr> columns(2, MakeBigIntColumn(std::vector<int64_t>(3, UINT32_MAX - 1)));
  uint64_t heap_bytes = 0;
  layout.Merge(columns, 0, std::span(records).first(1), heap_bytes);
  layout.Update(columns, 0, records, heap_bytes);
  std::vector<ColumnPtr> partials;
  layout.Export(std::span(records).first(1), partials);
  EXPECT_EQ(partials[0]->data<int64_t>()[0], int64_t{UINT32_MAX} + 2);
}

// The sum passes 2^64 upwards, and then -2^64 downwards.
TEST(RecordLayoutTest, SumsOfNarrowDecimalsExceed64Bits) {
  for (const int precision : {12, 13, 18}) {
    SCOPED_TRACE(precision);
    const DataType type{TypeKind::kDecimal, precision, 2};
    const RecordLayout layout({{AccumulatorKind::kSum, type, 0}});
    std::string record = layout.initial_record();
    const std::vector<char*> records(kChunkRowCount, record.data());
    Int128 expected_sum = 0;
    uint64_t heap_bytes = 0;
    for (const int sign : {1, -1}) {
      const Int128 value = sign * (GetPowerOfTen(precision) - 1);
      const Batch batch = MakeBatch({&type, 1}, std::vector<Row>(kChunkRowCount, Row{{value}}));
      for (; expected_sum * sign <= Int128{1} << 64; expected_sum += value * Int128{kChunkRowCount}) {
        layout.Update(batch.columns, 0, records, heap_bytes);
      }
      EXPECT_TRUE(ExportSum(layout, record.data()) == expected_sum);
      std::string merged_record = layout.initial_record();
      for (int count = 0; count < 3; ++count) layout.MergeRecord(record.data(), merged_record.data(), heap_bytes);
      EXPECT_TRUE(ExportSum(layout, merged_record.data()) == 3 * expected_sum);
    }
  }
}

}  // namespace
}  // namespace lockstep
