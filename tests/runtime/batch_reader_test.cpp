#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "runtime/exchange/batch_codec.h"

namespace lockstep {
namespace {

// One column for each storage. The second string column has one size, and the second DOUBLE column has short decimals.
Batch DrawBatch(std::mt19937_64& random, size_t row_count, bool has_nulls) {
  const std::vector<DataType> types = {{TypeKind::kBoolean}, {TypeKind::kBigInt},         {TypeKind::kDouble},
                                       {TypeKind::kDouble},  {TypeKind::kDecimal, 38, 2}, {TypeKind::kTimestamp, 9},
                                       {TypeKind::kString},  {TypeKind::kString}};
  const auto draw = [&](int64_t limit) { return static_cast<int64_t>(random() % limit); };
  std::vector<Row> rows(row_count);
  for (Row& row : rows) {
    const auto letter = static_cast<char>('a' + draw(26));
    row = {Value{draw(2) == 0},
           Value{draw(1 << 20) - 5},
           Value{1.0 / static_cast<double>(3 + draw(100))},
           Value{static_cast<double>(draw(1000)) / 100},
           Value{Int128{draw(INT64_MAX)} * (draw(1000) - 500)},
           Value{Timestamp{draw(1 << 30), draw(1'000'000)}},
           Value{std::string(draw(70), letter)},
           Value{std::string(36, letter)}};
    if (has_nulls) row[draw(std::ssize(row))] = {};
  }
  return MakeBatch(types, rows);
}

std::string PackRow(const Batch& batch, size_t row) {
  std::string bytes;
  ByteWriter writer(bytes);
  WriteValue(Value{batch.GetRow(row)}, writer);
  return bytes;
}

BatchReader EncodeBatch(const Batch& batch) {
  std::string bytes;
  WriteBatch(batch, bytes);
  const EncodedBuffer buffer(std::move(bytes));
  ByteReader reader(buffer.bytes());
  return {buffer, reader};
}

TEST(BatchReaderTest, InterleavesRangesOfEncodedAndDecodedBatches) {
  constexpr size_t kRowCount = 1500;
  std::mt19937_64 random(1);
  const std::array batches = {DrawBatch(random, kRowCount, false), DrawBatch(random, kRowCount, true),
                              DrawBatch(random, kRowCount, true)};
  for (const size_t max_range_size : {1, 20, 1400}) {
    BatchBuilder builder(batches.size() * kRowCount);
    std::vector<std::string> expected_rows;
    std::vector readers = {EncodeBatch(batches[0]), EncodeBatch(batches[1])};
    for (size_t begin = 0, end = 0; begin < kRowCount; begin = end) {
      end = std::min<size_t>(begin + 1 + random() % max_range_size, kRowCount);
      for (BatchReader& reader : readers) reader.ReadRows(end - begin, builder);
      builder.AppendSlice({&batches[2], begin, end});
      for (const Batch& batch : batches) {
        for (size_t row = begin; row < end; ++row) expected_rows.push_back(PackRow(batch, row));
      }
    }
    readers.clear();  // The result must keep the encoded strings alive.
    const Batch actual = std::move(builder).Finish();
    for (size_t row = 0; row < actual.row_count; ++row) ASSERT_EQ(PackRow(actual, row), expected_rows[row]) << row;
  }
}

TEST(BatchReaderTest, RejectsBatchesWithDifferentColumns) {
  std::mt19937_64 random(1);
  const Batch batch = DrawBatch(random, 1, false);
  const std::vector<ColumnPtr>& columns = batch.columns;
  for (const std::vector<ColumnPtr>& other_columns :
       {std::vector{columns[0]}, {columns[0], columns[6]}, {columns[0], columns[1], columns[2]}}) {
    BatchBuilder builder(2);
    EncodeBatch({1, {columns[0], columns[1]}}).ReadRows(1, builder);
    EXPECT_THROW(EncodeBatch({1, other_columns}).ReadRows(1, builder), JobError);
  }
}

}  // namespace
}  // namespace lockstep
