#include "native/row_block.h"

#include <gtest/gtest.h>

#include "native/row_store.h"
#include "physical/random_rows.h"

namespace lockstep {
namespace {

class StoredRowsTest : public testing::Test {
 protected:
  StoredRowsTest() {
    RandomSource random(1);
    std::vector<Row> values;
    while (values.size() < RowBlock::kMaxRowCount) {
      for (const TestRow& row : GenerateRows(1, random)) values.push_back(row.values);
    }
    rows_ = MakeBatch(types_, std::span(values).first(RowBlock::kMaxRowCount));
  }

  void ExpectRows(const Batch& actual, std::span<const uint32_t> expected_rows) const {
    ASSERT_EQ(actual.row_count, expected_rows.size());
    for (size_t index = 0; index < actual.row_count; ++index)
      ASSERT_EQ(FormatRow(actual.GetRow(index)), FormatRow(rows_.GetRow(expected_rows[index])));
  }

  const std::vector<DataType> types_ = GetColumnTypes(CreateTestScan()->schema);
  Batch rows_;
};

TEST_F(StoredRowsTest, ASpilledBlockKeepsItsRows) {
  RowBlock block(types_);
  block.Append(rows_.columns, RowList(0, rows_.row_count), /*shares_strings=*/false);
  const std::shared_ptr<const RowBlock> paged = block.CopyToPage(*CreatePageAllocator(0));
  ExpectRows(RowBlock::Load(paged)->GetRows(), MakeRowRange(0, rows_.row_count));
}

TEST_F(StoredRowsTest, PinnedRowsOutliveGrowthAndCompaction) {
  auto store = std::make_unique<RowStore>(types_);
  store->Append(rows_.columns, MakeRowRange(0, 100));
  const RowReader read_rows = store->PinRows();
  store->Append(rows_.columns, MakeRowRange(100, rows_.row_count));
  store->Compact(MakeRowRange(200, 300));
  store.reset();
  ExpectRows(read_rows(MakeRowRange(0, 100)), MakeRowRange(0, 100));
}

}  // namespace
}  // namespace lockstep
